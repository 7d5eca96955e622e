package server

import (
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/protocol/leader"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/packedtail"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	readWait = 3 * time.Second
	// refreshWait is short, as a write is waiting to hear that its gateway is unknown.
	refreshWait = 500 * time.Millisecond
)

var errTooFewCopies = hint.Errorf(api.CatchingUp, hint.CatchUp,
	"this validator cannot confirm that a majority of all validators hold the newest records, since some have not rejoined after a recovery; ask another")

var errBypassed = hint.Errorf(api.CatchingUp, hint.CatchUp, "the log takes writes in another epoch than this validator's; ask another")

func (l *loop) barrier(ctx context.Context, wait time.Duration) bool {
	current, _ := ask(ctx, l, func(answer func(bool)) { l.node.Barrier(wait, answer) })
	return current
}

func (l *loop) refresh() bool {
	return l.node.Current() && l.barrier(context.Background(), refreshWait)
}

func (v *validator) Await(ctx context.Context, minPosition uint64) error {
	v.awaitRecall(ctx)
	if err := v.mayRead(); err != nil {
		return err
	}
	if minPosition == 0 {
		if err := v.awaitCurrent(ctx); err != nil {
			return err
		}
		if state.AloneAfterRecovery(v.node.State.Cluster()) {
			return errAlone
		}
		minPosition = v.Committed() // any of that may have been acknowledged
	}
	if last, _ := v.Applied(); last >= minPosition {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	for {
		last, more := v.Applied()
		if last >= minPosition {
			return nil
		}
		select {
		case <-more:
		case <-ctx.Done():
			if v.Committed() >= minPosition {
				return errTooFewCopies
			}
			return hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator has applied only through position %d", last)
		}
	}
}

func (v *validator) awaitCurrent(ctx context.Context) error {
	if v.barrier(ctx, readWait) {
		return nil
	}
	if v.Ready() {
		return hint.Errorf(api.CatchingUp, hint.CatchUp, "this validator is behind the cluster; ask another")
	}
	return hint.Errorf(api.NoLeader, hint.CatchUp,
		"this validator cannot confirm with a leader that it is current; ask another, or name a min_position")
}

func (v *validator) lookupInLog(ctx context.Context, gateway string, id api.ID, minPosition uint64) (api.Record, error) {
	if minPosition != 0 {
		if err := v.Await(ctx, minPosition); err != nil {
			return api.Record{}, err
		}
		// Like not_found, too_old says where the write is not, which takes current knowledge.
		found, ok, err := v.find(ctx, gateway, id)
		if failure, failed := errors.AsType[*api.Error](err); ok || failed && failure.Reason != api.TooOld {
			return found, err
		}
	}
	if err := v.Await(ctx, 0); err != nil {
		return api.Record{}, err
	}
	return v.lookupCurrent(ctx, gateway, id, func() {})
}

// lookupCurrent is for a caller that has passed a read barrier. It calls hasRead once it needs the disk no more.
func (v *validator) lookupCurrent(ctx context.Context, gateway string, id api.ID, hasRead func()) (api.Record, error) {
	found, ok, err := v.find(ctx, gateway, id)
	hasRead()
	if api.ReasonOf(err) == api.TooOld {
		if err = v.bar(ctx, record.Key{Gateway: v.node.State.Gateways.ByName(gateway).Number, ID: id}); err == nil {
			found, ok, err = v.find(ctx, gateway, id)
		}
	}
	switch {
	case ok || err != nil:
		return found, err
	case v.node.State.Gateways.ByName(gateway) == nil:
		return found, reader.ErrUnknownGateway
	}
	return found, api.Errorf(api.NotFound, "no write with this gateway and ID has committed so far; an attempt whose "+
		"outcome was unknown still may, so send it again under this ID for a final answer")
}

// bar makes too_old final. The leader's index may still know the ID to be new, or it may have just committed.
func (v *validator) bar(ctx context.Context, key record.Key) error {
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	if v.finding.bars.Acquire(ctx, 1) != nil {
		return errLookupsBusy
	}
	defer v.finding.bars.Release(1)
	if err, ok := ask(ctx, v.loop, func(answer func(error)) { v.node.Bar(key, answer) }); api.ReasonOf(err) == api.LookupsBusy {
		return err
	} else if !ok || err != nil {
		return leader.ErrNotBarred
	}
	return v.Await(ctx, 0)
}

// End reads the position first, so that the term and the epoch are no older than its record.
func (v *validator) End() api.Cursor {
	last, _ := v.Applied()
	term, info := v.node.CommittedBy(), v.Info()
	return api.Cursor{Log: info.LogID, Epoch: info.Epoch, Term: term, Position: last}
}

func (v *validator) Tolerates(what api.Outdated) bool { return v.node.State.Tolerates(what, "") }

// Scan checks before each piece, since a tail may take days over the history.
func (v *validator) Scan(from uint64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error) {
	if err := v.mayRead(); err != nil {
		return api.Page{}, err
	}
	return v.Reader.Scan(from, limit, filter, visit)
}

func (v *validator) ScanPacked(from uint64, form packedtail.Form, take func(*reader.Packed) bool) uint64 {
	if v.mayRead() != nil {
		return 0
	}
	return v.Reader.ScanPacked(from, form, take)
}
