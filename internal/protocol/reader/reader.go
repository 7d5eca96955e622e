// Package reader serves applied records to any goroutine, as the API
// shows them, without touching the validator's loop.
package reader

import (
	"errors"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// Reader reads what the loop has published as applied.
type Reader struct {
	log     *logstore.Log
	batches *batches.Store
	state   *state.State
	index   atomic.Pointer[ids.Index]
	times   *timeindex.Index
	lasts   lastRecords
	watches watches

	ration
	applied atomic.Pointer[progress]
	// archive is set for a backup, which still holds records that the cluster has trimmed.
	archive bool
	// lacksStart is set while the log may have lost untrimmed records at its start.
	lacksStart atomic.Bool
}

type progress struct {
	record.Mark
	shown uint64
	more  chan struct{}
}

// New returns a Reader to which nothing is applied yet. It keeps up to cacheBytes
// of batches in memory.
func New(log *logstore.Log, s *state.State, cacheBytes int) *Reader {
	r := &Reader{log: log, batches: batches.New(log, cacheBytes), state: s}
	r.watches.begun, r.watches.kept = make(chan struct{}, 1), keptPositions
	r.applied.Store(&progress{more: make(chan struct{})})
	return r
}

// NewArchive returns a Reader of all that a backup holds.
func NewArchive(log *logstore.Log, s *state.State) *Reader {
	r := New(log, s, batches.DefaultCacheBytes)
	r.archive = true
	r.Publish(log.Last())
	return r
}

// IndexTimes enables reads by time, with an index in a folder. It must come before the first of them.
func (r *Reader) IndexTimes(folder disk.FS, block int) {
	r.times = timeindex.New(folder, r.batches, block)
}

// TimeIndex is for whoever fills it.
func (r *Reader) TimeIndex() *timeindex.Index { return r.times }

// SetIndex enables Lookup.
func (r *Reader) SetIndex(index *ids.Index) { r.index.Store(index) }

// FindCopy returns the position of the committed record that a verified write repeats. Zero proves nothing.
func (r *Reader) FindCopy(write *record.Record) (position uint64) {
	if index := r.index.Load(); index != nil {
		if match, err := index.FindCopy(write); err == nil && match.SamePayload {
			return match.Position
		}
	}
	return 0
}

// AreNew is the ID index's. Until that is set, none is known to be new.
func (r *Reader) AreNew(heads []record.Head, isNew []bool) {
	if index := r.index.Load(); index != nil {
		index.AreNew(heads, isNew)
	} else {
		clear(isNew)
	}
}

// OpenNext opens an entry that is about to be applied. The ID index may read it at once.
func (r *Reader) OpenNext(e *raftpb.Entry) (*record.Batch, error) {
	batch, err := r.batches.OpenNext(e)
	if err == nil {
		r.records.Add(uint64(batch.Count))
		r.bytes.Add(uint64(batch.StoredBytes))
		r.lasts.add(batch)
	}
	return batch, err
}

// Rewind follows a reset of the log to a base.
func (r *Reader) Rewind(base uint64) { r.batches.Rewind(base) }

// Publish makes the log readable through a mark, and wakes those who wait.
func (r *Reader) Publish(applied record.Mark) { r.PublishPart(applied, applied.Position) }

// PublishPart is Publish, but clients see no record after the position shown.
func (r *Reader) PublishPart(applied record.Mark, shown uint64) {
	old := r.applied.Load()
	if applied == old.Mark && shown == old.shown {
		return
	}
	r.batches.SetReadable(applied.Index)
	if shown == old.shown {
		r.applied.Store(&progress{applied, shown, old.more})
		return
	}
	r.applied.Store(&progress{applied, shown, make(chan struct{})})
	close(old.more)
}

// Applied is service.Service's.
func (r *Reader) Applied() (last uint64, more <-chan struct{}) {
	p := r.applied.Load()
	return p.shown, p.more
}

// Committed is the last applied position, whether or not clients may see it yet.
func (r *Reader) Committed() uint64 { return r.applied.Load().Position }

// First is the oldest position that may be read.
func (r *Reader) First() uint64 {
	if r.archive {
		return r.log.Base().Position + 1
	}
	return max(r.state.Cluster().GetTrim().GetPosition(), r.log.Base().Position) + 1
}

// SetLacksStart keeps a lost start from being reported as a trim.
func (r *Reader) SetLacksStart(lacks bool) { r.lacksStart.Store(lacks) }

// checkStart fails if a read from a position, or from the oldest if that is zero, would meet lost records.
func (r *Reader) checkStart(from uint64) error {
	if r.lacksStart.Load() && from < r.First() {
		return r.explain(logstore.ErrTrimmed)
	}
	return nil
}

// Source is the log as the ID index reads it.
func (r *Reader) Source() ids.Source { return source{r} }

type source struct{ *Reader }

func (s source) Scan(from, through uint64, visit func(uint64, *record.Record)) error {
	return s.batches.Scan(from, through, func(position uint64, stored *record.Record) bool {
		visit(position, stored)
		return true
	})
}

func (s source) ScanHeads(from, through uint64, visit func(uint64, *record.Head, int64)) error {
	return s.batches.Skim(from, through, func(batch *record.Batch) (uint64, error) {
		for position := max(from, batch.First); position < batch.First+uint64(batch.Count); position++ {
			if visit(position, &batch.Heads[position-batch.First], batch.Date.UnixMilli); position == through {
				return position, nil
			}
		}
		return batches.GoOn, nil
	})
}

// Lookup finds a write among those applied here. Only the caller knows whether
// its absence means anything.
func (r *Reader) Lookup(gateway string, id api.ID) (found api.Record, ok bool, err error) {
	g, index := r.state.Gateways.ByName(gateway), r.index.Load()
	if g == nil || index == nil {
		return api.Record{}, false, nil
	}
	key := record.Key{Gateway: g.Number, ID: id}
	match, err := r.locate(index, key)
	if err != nil {
		return api.Record{}, false, err
	}
	if err := r.state.LookupOfLost(key); match.Position == 0 && match.Forgotten == 0 && err != nil {
		return api.Record{}, false, err
	}
	if match.Forgotten != 0 {
		failure := api.Errorf(api.TooOld, "the log has forgotten this gateway's IDs of that age; if the write committed, it was before position %d, and may be in the backup", match.Forgotten+1)
		failure.FirstPosition = match.Forgotten + 1
		return api.Record{}, false, failure
	}
	if match.Position == 0 || match.Position > r.applied.Load().shown {
		return api.Record{}, false, nil
	}
	_, err = r.Scan(match.Position, 1, api.Filter{}, func(stored *api.Record) { found, ok = *stored, true })
	if api.ReasonOf(err) == api.Trimmed {
		return api.Record{Position: match.Position, Gateway: gateway, ID: id, Void: match.Void, Trimmed: true}, true, nil
	}
	return found, ok, err
}

func (r *Reader) locate(index *ids.Index, key record.Key) (ids.Match, error) {
	match, err := index.Locate(key)
	switch {
	case err == nil:
		return match, nil
	case errors.Is(err, ids.ErrDiskTaken):
		return match, hint.Errorf(api.LookupsBusy, hint.Election, "%v", err)
	case errors.Is(err, logstore.ErrTrimmed): // which is no answer to a lookup
		err = errors.New("it lacks old records, and has yet to fetch their IDs")
	}
	return match, r.explain(err)
}

func (r *Reader) explain(err error) error {
	if errors.Is(err, logstore.ErrTrimmed) && r.lacksStart.Load() {
		err = errors.New("it lacks old records that no known trim has reached, and will fetch them if another voter holds them")
	}
	if first := r.First(); errors.Is(err, logstore.ErrTrimmed) {
		failure := api.Errorf(api.Trimmed, "the log has been trimmed, and now starts at position %d", first)
		failure.FirstPosition = first
		return failure
	}
	return hint.Errorf(api.Repairing, hint.CatchUp, "this validator cannot read that part of its log just now; ask another: %v", err)
}
