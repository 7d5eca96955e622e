package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// A copy of IDs asks maxPassedOver times for the rest of a file, and then starts over with another.
const (
	maxPassedOver = 100
	maxRestarts   = 3
)

// ErrGone says that the cluster no longer holds what a backup needs.
var ErrGone = errors.New("the cluster has trimmed it")

// gapError reports that no validator in reach holds what the backup needs next.
type gapError struct {
	// Next is that entry. Oldest is the place after which some validator holds the log.
	Next   uint64
	Oldest *wire.Mark
}

func (e *gapError) Unwrap() error { return ErrGone }

func (e *gapError) Error() string {
	return fmt.Sprintf("the cluster has trimmed entry %d, and the validators in reach hold records only from position %d", e.Next, e.Oldest.Position+1)
}

// source is the cluster as it is now.
func (r *run) source(ctx context.Context) (archive.Source, error) {
	r.asOf = r.cluster.Now().UTC().Truncate(time.Second)
	applied, err := r.fetchSnapshot(ctx)
	if err != nil {
		return archive.Source{}, err
	}
	base := r.cluster.base.Value()
	if end, _ := r.end(); r.finished() && end.Index < base.Index { // another validator may hold more
		_, err := r.cluster.Entries(ctx, end.Index+1)
		if base = r.cluster.base.Value(); err != nil {
			return archive.Source{}, err
		}
	}
	log := &archive.FetchedLog{Start: base, Last: applied.Index, Fetch: func(from uint64) ([]*raftpb.Entry, error) {
		entries, err := r.cluster.Entries(ctx, from)
		r.showProgress(entries, applied)
		return entries, err
	}}
	now := r.snapshot.Checkpoint.Cluster
	source := archive.Source{
		Log: log, State: r.snapshot, Applied: applied, Commanded: applied.Index, Start: base, Trim: base, AsOf: r.asOf,
		Index:        &clusterIDs{ctx: ctx, run: r, sealed: max(base.Position, now.Trim.GetPosition())},
		TimesThrough: func(position uint64) ([]byte, error) { return timesThrough(position, log, r.snapshot), nil },
	}
	if r.old != nil && r.held == nil {
		return r.withOld(source)
	}
	return source, nil
}

func (r *run) showProgress(entries []*raftpb.Entry, end record.Mark) {
	for _, e := range entries {
		if d, err := record.Describe(e); err == nil && d.Count > 0 {
			r.progress.Set("copying records", d.First, end.Position)
			return
		}
	}
}

// fetchSnapshot returns the place in the log that the snapshot is of.
func (r *run) fetchSnapshot(ctx context.Context) (applied record.Mark, err error) {
	r.progress.Set("copying gateways and settings", 0, 0)
	var assembly state.Assembly
	for request := assembly.Next(); request != nil; request = assembly.Next() {
		answer, err := r.cluster.fetch(ctx, request)
		if err == nil && request.Piece == wire.Fetch_CHECKPOINT {
			assembly.OnCheckpoint(answer.Checkpoint, r.snapshot.Pages)
			applied = answer.Applied.Value()
		} else if err == nil {
			err = assembly.OnPage(int(request.At), answer.Page)
		}
		if err != nil {
			return applied, err
		}
	}
	r.snapshot = assembly.Take()
	r.progress.Set("checking the backup", 0, 0)
	return applied, nil
}

// timesThrough summarizes the records before a log's start. Unless the state does just that, it gives only bounds.
func timesThrough(position uint64, log *archive.FetchedLog, snapshot state.Snapshot) []byte {
	checkpoint := snapshot.Checkpoint
	if checkpoint.TrimmedTimes.GetThrough() == position {
		return checkpoint.TrimmedTimes.Summary
	}
	latest := int64(math.MaxInt64)
	if checkpoint.DateUnixMilli != 0 {
		latest = checkpoint.DateUnixMilli
	}
	for index := log.Start.Index + 1; index <= log.Last; index++ {
		entries, err := log.Entries(index, index+1, 0)
		if err != nil {
			break
		}
		if d, err := record.Describe(entries[0]); err != nil || d.Count > 0 {
			if d.Date.Known {
				latest = d.Date.UnixMilli
			}
			break
		}
	}
	times := timeindex.Unknown(max(latest, checkpoint.DateDisorder.GetHighest()))
	if trimmed, err := timeindex.ParseSummary(checkpoint.TrimmedTimes.GetSummary()); err == nil && checkpoint.TrimmedTimes.Through > position {
		times.Within(&trimmed)
	}
	return times.Append(nil)
}

// clusterIDs is an archive.Index over the network, for the length of one run.
type clusterIDs struct {
	ctx context.Context //nolint:containedctx // the methods of an index take none
	*run
	sealed, forgotten uint64
	restarts          int
}

func (x *clusterIDs) Sealed() uint64    { return x.sealed }
func (x *clusterIDs) Forgotten() uint64 { return x.forgotten }

func (x *clusterIDs) Export(at ids.Export) (piece []byte, next ids.Export, err error) {
	x.progress.Set("copying IDs", 0, 0)
	serve := func(request []byte) ([]byte, error) { return x.cluster.IDs(x.ctx, request) }
	// A tombstone must come from one validator, and behind a proxy each answer may be another's.
	for range maxPassedOver {
		if piece, next, err = ids.ExportFrom([32]byte(x.snapshot.Checkpoint.Cluster.IndexKey), serve, at); !errors.Is(err, ids.ErrRunReplaced) {
			break
		}
	}
	if errors.Is(err, ids.ErrRunReplaced) {
		if x.restarts++; x.restarts > maxRestarts {
			err = fmt.Errorf("the IDs through position %d keep coming from different validators; name one with --endpoint", at.Last())
		}
	} else if err == nil && next.Done { // the limits in it are from behind the horizon, which may have moved meanwhile
		var now *wire.Cluster
		now, err = x.clusterNow(x.ctx)
		x.restarts, x.forgotten = 0, max(x.forgotten, now.GetHorizon().GetPosition())
	}
	return piece, next, err
}
