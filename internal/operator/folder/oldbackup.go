package folder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// OldBackup reads a backup of release 0.4.0 or earlier, with the code that a validator reads its own log with.
type OldBackup struct {
	*Folder
	records *reader.Reader
}

// OpenOldBackup opens one, and changes nothing in it.
func OpenOldBackup(ctx context.Context, dir disk.FS) (*OldBackup, error) {
	f, err := Inspect(dir)
	if err != nil {
		return nil, err
	}
	s, err := f.lastState(ctx)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &OldBackup{Folder: f, records: f.readerOf(s)}, nil
}

func (f *Folder) readerOf(s *state.State) *reader.Reader {
	records := reader.NewArchive(f.Log, s)
	records.IndexTimes(f.dir, timeindex.DefaultBlock)
	records.SetIndex(f.index)
	return records
}

// lastState knows the gateways that a backup copied after its checkpoint, too.
func (f *Folder) lastState(ctx context.Context) (*state.State, error) {
	if f.Label.Kind != Backup {
		// A validator's log may end in records that never committed.
		return nil, errors.New("the folder is no backup; `weir backup` makes one")
	}
	if err := f.checkState(); err != nil {
		return nil, err
	}
	s := &state.State{}
	s.Restore(f.Snapshot)
	return s, f.walk(ctx, s.Index()+1, func(entries []*raftpb.Entry) error { return applyAll(s, entries) }, func(index uint64) error {
		return fmt.Errorf("%w: %s fails its checksum", ErrDamaged, f.describeEntry(index))
	})
}

// Info describes the log that the backup holds.
func (a *OldBackup) Info() api.Info { return state.InfoOf(a.cluster()) }

// Span is the positions that it holds. Unless whole, it once reached further.
func (a *OldBackup) Span() (first, last uint64, whole bool) {
	return a.Log.Base().Position + 1, a.Log.Last().Position, a.Broken() == nil
}

// Collect returns the page of a scan of a backup, with the records that it visited.
func Collect(log api.Info, scan func(visit func(*api.Record)) (api.Page, error)) (api.Page, error) {
	var records []api.Record
	page, err := scan(func(r *api.Record) {
		kept := archive.Keep(r)
		kept.Cursor, kept.Epoch = api.Cursor{Log: log.LogID, Epoch: log.Epoch, Position: r.Position}, log.Epoch
		records = append(records, kept)
	})
	page.Records = records
	return page, err
}

// ErrAbsent answers a lookup in a backup that ends at a position.
func ErrAbsent(last uint64) *api.Error {
	return api.Errorf(api.NotFound, "the backup, which ends at position %d, holds no write with this gateway and ID", last)
}

// Read returns a page of up to limit records, as a validator would.
func (a *OldBackup) Read(_ context.Context, from uint64, limit int, filter api.Filter) (page api.Page, err error) {
	if !filter.IsZero() || a.LostStart() != nil { // a read from the start would pass over the loss
		if from, err = a.records.Seek(from, filter); err != nil {
			return api.Page{}, a.explain(err)
		}
	}
	if last := a.Log.Last().Position; from > last && a.Broken() != nil {
		return api.Page{}, fmt.Errorf("%w: %w", ErrDamaged, a.Broken())
	}
	page, err = Collect(a.Info(), func(visit func(*api.Record)) (api.Page, error) { return a.records.Scan(from, limit, filter, visit) })
	if a.Broken() != nil {
		// A reader must come to the error above, and not to what looks like the end.
		page.Last++
	}
	return page, a.explain(err)
}

// Lookup finds a write by its ID.
func (a *OldBackup) Lookup(ctx context.Context, gateway string, id api.ID) (api.Record, error) {
	found, ok, err := a.records.Lookup(gateway, id)
	if found.Trimmed && a.LostStart() != nil {
		return api.Record{}, fmt.Errorf("%w: the write is at position %d, but %w", ErrDamaged, found.Position, a.LostStart())
	}
	// The newest IDs are in no index until a validator starts on a restored folder.
	from, absent := max(a.index.Covered()+1, a.records.First()), ErrAbsent(a.Log.Last().Position)
	if api.ReasonOf(err) == api.TooOld {
		// A write most likely committed soon after the time in its ID.
		likely := api.Filter{Gateway: gateway, Since: time.Unix(id.Time().UnixTime()).Add(-time.Minute)}
		if from = a.records.First(); from > 1 {
			absent = api.Errorf(api.TooOld, "the backup holds no write with this gateway and ID; it may be in an older one, before position %d", from)
		}
		found, ok, err = a.search(ctx, from, likely, id)
	}
	if !ok && err == nil {
		found, ok, err = a.search(ctx, from, api.Filter{Gateway: gateway}, id)
	}
	if ok || err != nil {
		return found, a.explain(err)
	}
	if err = a.checkSealed(); err == nil && absent.Reason == api.TooOld {
		err = a.LostStart()
	}
	if err != nil {
		return api.Record{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return api.Record{}, absent
}

// search reads from a position to the end, for a record that passes a filter and has an ID.
func (a *OldBackup) search(ctx context.Context, from uint64, filter api.Filter, id api.ID) (found api.Record, ok bool, err error) {
	for ctx.Err() == nil {
		page, err := a.Read(ctx, from, api.MaxPageRecords, filter)
		if at := slices.IndexFunc(page.Records, func(r api.Record) bool { return r.ID == id }); at >= 0 {
			return page.Records[at], true, nil
		}
		if from = page.Next; err != nil || from > page.Last {
			return api.Record{}, false, err
		}
	}
	return api.Record{}, false, ctx.Err()
}

// explain replaces the advice to ask another validator, and lets no loss pass for a trim.
func (a *OldBackup) explain(err error) error {
	switch failure, ok := errors.AsType[*api.Error](err); {
	case ok && failure.Reason == api.Repairing:
		return fmt.Errorf("%w: a part of it cannot be read; `weir verify` says which, and `weir backup` mends it", ErrDamaged)
	case ok && failure.Reason == api.Trimmed && a.LostStart() != nil:
		return fmt.Errorf("%w: %w; --from %d reads the rest", ErrDamaged, a.LostStart(), failure.FirstPosition)
	}
	return err
}
