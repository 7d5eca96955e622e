package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/storage/record"
)

// VerifyArchive reads every object that an archive lists, and checks every position and
// signature, those of undone records included. An error means that the check could not be made.
// The verdict begins with any problems that are known already.
func VerifyArchive(ctx context.Context, a *archive.Archive, progress *Progress, known ...error) (Verdict, error) {
	v := &verifier{verdict: Verdict{Summary: SummaryOf(a), Problems: []string{}}}
	v.note(errors.Join(append(known, a.CheckCopies(ctx))...))
	progress.Set("checking IDs", 0, 0)
	for _, saved := range []*archive.SavedIDs{a.FirstIDs, a.IDs} {
		for _, err := range a.IDPieces(ctx, saved) {
			if err := v.noteDamage(err); err != nil {
				return v.verdict, err
			}
		}
	}
	err := v.checkArchived(ctx, a, 0, progress)
	for _, e := range a.Earlier {
		if err != nil || e.KeptThrough == e.Last {
			continue
		}
		var earlier *archive.Archive
		if earlier, err = a.OpenEarlier(ctx, e); err == nil {
			err = v.checkArchived(ctx, earlier, e.KeptThrough+1, progress)
		} else {
			err = v.noteDamage(fmt.Errorf("epoch %d: %w", e.Epoch, err))
		}
	}
	v.verdict.Signatures = v.signatures.Load()
	return v.verdict, err
}

// noteDamage returns any other error.
func (v *verifier) noteDamage(err error) error {
	if archive.ReasonOf(err) != api.ArchiveDamaged {
		return err
	}
	v.note(err)
	return nil
}

// checkArchived begins with the object that holds a position.
func (v *verifier) checkArchived(ctx context.Context, a *archive.Archive, from uint64, progress *Progress) (err error) {
	v.Folder = &Folder{Snapshot: a.Snapshot}
	v.state.Restore(a.Snapshot)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for part := range a.Read(ctx, func(r *archive.Ref) bool { return r.Through.Position >= from }) {
		progress.Set("checking records", part.After.Position, a.End.Position)
		if err = applyAll(&v.state, part.Entries); part.Err != nil {
			err = v.noteDamage(part.Failure())
		}
		if err != nil {
			break
		}
		v.verdict.LogBytes += int64(part.Bytes)
		for _, e := range part.Entries {
			workers.Go(func() error { v.note(v.checkArchivedEntry(e)); return nil })
		}
	}
	return cmp.Or(workers.Wait(), err)
}

func (v *verifier) checkArchivedEntry(e *raftpb.Entry) error {
	batch, records, err := openRecords(e)
	if err == nil {
		v.checkSignatures(batch, records)
	}
	return err
}

func openRecords(e *raftpb.Entry) (*record.Batch, record.Records, error) {
	batch, err := record.Open(e)
	if err != nil {
		return nil, record.Records{}, err
	}
	records, err := batch.Records()
	return batch, records, err
}

func eachRecord(e *raftpb.Entry, visit func(position uint64, r *record.Record) error) error {
	_, records, err := openRecords(e)
	if err != nil {
		return err
	}
	for position, r := range records.From(0) {
		if err := visit(position, r); err != nil {
			return err
		}
	}
	return nil
}
