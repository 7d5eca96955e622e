package validator

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/frontend/feed"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/validator/spare"
)

const (
	searchedObjects  = 8
	lookAtLinksEvery = 100 * time.Millisecond
)

var errStillFetching = hint.Errorf(api.OverCapacity, hint.Election, "those records are still on their way from the archive, which gets only what writes leave; ask again")

var errKeyElsewhere = hint.Errorf(api.Repairing, hint.Moment, "those records are in the archive, and this validator has no archive_identity; ask one that has, which may be a member that is out of reach")

// readHistory gives downloads a ration of their own, by the disk's rules.
func (v *Service) readHistory(ctx context.Context) {
	var downloaded atomic.Int64
	ration := spare.NewDisk(v.usage, downloaded.Load)
	v.history = archive.NewHistory(ctx, archive.HistoryOptions{
		State: v.node.State, Identities: v.Identities,
		Manifest: func() string { return v.node.State.Cluster().GetArchive().GetProgress().GetManifest() },
		Bucket: func() (bucket.Bucket, error) {
			return v.OpenBucket(v.node.State.Cluster().GetArchive().GetLocation())
		},
		Last: func() uint64 { last, _ := v.Applied(); return last },
		Busy: func() bool { return v.usage().Rush },
		Pace: func(ctx context.Context, bytes int) error {
			for v.usage().LinksFull {
				if !pause.For(ctx, lookAtLinksEvery) {
					return ctx.Err()
				}
			}
			if ration.Wait(ctx, 0) {
				downloaded.Add(int64(bytes))
			}
			return ctx.Err()
		},
	})
}

// archiveBegun reports whether the log has an archive that holds something, or soon will.
func (v *Service) archiveBegun() bool {
	a := v.node.State.Cluster().GetArchive()
	return a != nil && (a.Progress != nil || a.Problem == nil || a.Problem.Reason == string(api.ArchiveUnavailable))
}

// readsArchive reports whether this validator can decrypt such an archive.
func (v *Service) readsArchive() bool {
	return v.archiveBegun() && (len(v.node.State.Cluster().GetArchive().GetRecipients()) == 0 || len(v.Identities) > 0)
}

// archiveServed is false only if no validator readsArchive.
func (v *Service) archiveServed() bool {
	if v.readsArchive() || !v.archiveBegun() {
		return v.readsArchive()
	}
	return v.othersKeys().Held
}

func (v *Service) othersKeys() node.ArchiveKeys {
	keys, told := call.Get(context.Background(), v.gate.Loop, v.node.ArchiveKeys)
	keys.Held, keys.HeldByBroker = keys.Held || !told, keys.HeldByBroker || !told // so that one which is stopping calls nothing gone
	return keys
}

// FetchArchived is feed.Archived's.
func (v *Service) FetchArchived(ctx context.Context, from uint64, filter api.Filter, trimmed error) (feed.Scanner, error) {
	if !v.readsArchive() {
		return nil, v.explainKeyless(trimmed)
	}
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	place, err := v.history.Seek(ctx, from, filter)
	return place, explainFetch(ctx, err)
}

// explainKeyless answers a read of trimmed records at a validator that reads no archive. It calls none gone that another serves.
func (v *Service) explainKeyless(trimmed error) error {
	if v.archiveServed() {
		return errKeyElsewhere
	}
	if failure, ok := errors.AsType[*api.Error](trimmed); ok && v.node.State.Cluster().GetArchive().GetProgress() != nil {
		failure.Message += "; this validator has no archive_identity, with which it would read on in the archive"
	}
	return trimmed
}

// Lookup goes on in the archive. LookupOwn does not, so that no payment waits for a bucket.
func (v *Service) Lookup(ctx context.Context, gateway string, id api.ID, minPosition uint64) (api.Record, error) {
	found, err := v.lookupInLog(ctx, gateway, id, minPosition)
	forgotten, _ := errors.AsType[*api.Error](err)
	if !found.Trimmed && api.ReasonOf(err) != api.TooOld || !v.archiveServed() {
		return found, err
	} else if !v.readsArchive() {
		if oldest, unknown := state.OldestServed(v.node.State.Cluster(), true); found.Trimmed && unknown == nil && found.Position < oldest {
			return found, nil // no key would give more
		}
		return api.Record{}, errKeyElsewhere
	}
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	var whole api.Record
	if busy := v.findingArchived.inTurn(ctx, func() {
		if found.Trimmed {
			whole, err = v.history.At(ctx, found.Position)
		} else {
			whole, err = v.history.Search(ctx, gateway, id, forgotten.FirstPosition, searchedObjects)
		}
	}); busy != nil {
		return api.Record{}, busy
	}
	switch {
	case found.Trimmed && whole.Position == 0 && (err == nil || api.ReasonOf(err) == api.Trimmed):
		return found, nil
	case err == nil && whole.Position == 0:
		return whole, api.Errorf(api.NotFound, "no write with this gateway and ID is in the log or its archive, and the ID is now too old to commit")
	}
	return whole, explainFetch(ctx, err)
}

// explainFetch lets no failure of the bucket pass for a trim, after which a reader might skip the records.
func explainFetch(ctx context.Context, err error) error {
	switch {
	case err == nil || errors.As(err, new(*api.Error)):
		return err
	case ctx.Err() != nil:
		return errStillFetching
	}
	return hint.Errorf(api.Repairing, hint.CatchUp, "this validator cannot read that part of the archive just now; ask another: %v", err)
}
