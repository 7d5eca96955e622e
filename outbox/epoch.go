package outbox

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// lookupsAtOnce bounds the questions that an outbox has open after a recovery.
const lookupsAtOnce = 16

// followEpoch brings the store to the latest epoch that the client has seen. It
// runs between passes, when nothing is claimed.
func (s *sender) followEpoch(ctx context.Context) error {
	for {
		info, err := s.client.Identity(ctx)
		if risen, ok := errors.AsType[*client.EpochError](err); ok {
			s.client.AcceptEpoch(risen.Now)
			continue
		}
		held, epoch := s.store.summary(), s.client.Epoch()
		s.client.AcceptEpoch(epoch) // the store has the one to compare it with
		switch {
		case err != nil:
			return err
		case held.LogID != info.LogID:
			return s.store.do(func(t *tx) { t.LogID, t.Epoch = info.LogID, epoch; t.Lineage.keepThrough(0) })
		case held.Epoch == epoch:
			return nil
		}
		r := recovery{sender: s, epoch: epoch, kept: map[uint64]uint64{}}
		if err := r.run(ctx); err != nil && !errors.As(err, new(*client.EpochError)) {
			return err
		}
	}
}

// recovery makes the store agree with a log that has been restored or recovered.
type recovery struct {
	*sender
	epoch uint64
	// kept is the last position that is unchanged since each earlier epoch.
	kept map[uint64]uint64
}

// run stores the new epoch last, so that a crash on the way only means doing this again.
func (r *recovery) run(ctx context.Context) error {
	kept, err := r.keptSince(ctx, r.store.summary().Epoch)
	if err != nil {
		return err
	}
	if err := r.store.do(func(t *tx) { t.noteResent(kept) }); err != nil {
		return err
	}
	if err := r.findRenewalsInDoubt(ctx); err != nil {
		return err
	}
	if err := r.revise(ctx, (*tx).undoneRows, asSent); err != nil { // this log may be from another backup
		return err
	}
	if err := r.revise(ctx, func(t *tx, after api.ID) []row { return t.committedPast(kept, after, stepRows) }, r.judge); err != nil {
		return err
	}
	for _, state := range []State{Lost, TooOld} { // this log may hold them, or remember more
		if err := r.revise(ctx, func(t *tx, after api.ID) []row { return t.inState(state, after, stepRows) }, r.judge); err != nil {
			return err
		}
	}
	if err := r.revise(ctx, (*tx).rowsWithTwoIDs, r.withFirstIDs); err != nil {
		return err
	}
	if err := r.store.do(func(t *tx) { t.Epoch = r.epoch; t.Lineage.keepThrough(kept) }); err != nil {
		return err
	}
	held := r.store.summary()
	r.cfg.Log.Warn("the log has been restored or recovered", "epoch", r.epoch, "kept_through", kept, "waiting", held.Waiting, "lost", held.Lost)
	return nil
}

func (t *tx) undoneRows(after api.ID) []row {
	rows := t.search(after, stepRows, func(b *book) bool { return b.Waiting+b.Lost > 0 }, func(r record) bool { return r.exposure() == undone })
	for i := range rows {
		rows[i].exposure = undone // as it is stored, even if it is in doubt
	}
	return rows
}

func asSent(_ context.Context, old []row) ([]row, error) {
	next := slices.Clone(old)
	for i := range next {
		next[i].exposure = sent
	}
	return next, nil
}

func (r *recovery) keptSince(ctx context.Context, epoch uint64) (kept uint64, err error) {
	kept, asked := r.kept[epoch]
	if !asked {
		if kept, err = r.client.KeptThrough(ctx, epoch); err == nil {
			r.kept[epoch] = kept
		}
	}
	return kept, err
}

// revise replaces rows with what judge makes of them. It runs between passes.
func (s *sender) revise(ctx context.Context, source func(t *tx, after api.ID) []row, judge func(context.Context, []row) ([]row, error)) error {
	for after := (api.ID{}); ; {
		var old []row
		if err := s.store.do(func(t *tx) { old = source(t, after) }); err != nil || len(old) == 0 {
			return err
		}
		after = old[len(old)-1].ID
		next, err := judge(ctx, old)
		if err != nil {
			return err
		}
		err = s.store.do(func(t *tx) {
			for i := range old {
				// A caller may have put it again, withdrawn it or pruned it meanwhile, and its payload may have moved.
				if now, _ := t.find(old[i].Reference); next[i] != old[i] && now.ID == old[i].ID && now.State == old[i].State {
					next[i].withdrawn, next[i].payloadAt = now.withdrawn, now.payloadAt
					t.replace(now, next[i])
				}
			}
		})
		if err != nil {
			return err
		}
	}
}

// judge sends again what may be gone. What it cannot send, it calls lost only on a
// validator's word: the log may hold much that it cannot prove to be unchanged.
func (r *recovery) judge(ctx context.Context, old []row) ([]row, error) {
	info, err := r.client.Identity(ctx)
	if err != nil {
		return nil, err
	}
	next, held := make([]row, len(old)), r.store.summary()
	for i := range old {
		next[i] = old[i].in(Lost)
		if old[i].payloadBytes > 0 && !old[i].barredByAge() {
			next[i].State = Waiting
		}
		if old[i].State != Committed {
			continue
		}
		if kept, err := r.keptSince(ctx, old[i].Epoch); err != nil {
			return nil, err
		} else if old[i].Position <= kept {
			next[i] = old[i]
		} else if next[i].State == Waiting && info.Epoch == r.epoch && info.CutSince(max(held.Epoch, old[i].Epoch)) &&
			(later(old[i].ID, held.Lineage.DoubtThrough) || held.Lineage.DoubtEpoch < held.Epoch) { // or a copy's original may have sent it again
			next[i].exposure = undone // so that it may get a new ID, if the log forgets a later one
		}
	}
	return next, askEach(ctx, len(next), func(ctx context.Context, i int) error {
		if next[i].State != Lost {
			return nil
		}
		return r.lookUp(ctx, old[i], &next[i])
	})
}

// askEach asks so many questions, lookupsAtOnce at a time. The first error cancels the rest.
func askEach(ctx context.Context, count int, ask func(ctx context.Context, i int) error) error {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupsAtOnce)
	for i := range count {
		lookups.Go(func() error { return ask(ctx, i) })
	}
	return lookups.Wait()
}

// lookUp leaves next lost unless the log holds the transfer.
func (r *recovery) lookUp(ctx context.Context, old row, next *row) error {
	record, err := r.gateway.Lookup(ctx, old.logID())
	switch {
	case client.HasReason(err, api.NotFound):
		if old.barredByAge() {
			*next = old.in(TooOld)
		} else if old.exposure != unsent {
			next.exposure = undone
		}
	case client.HasReason(err, api.TooOld):
		if old.State != Lost {
			next.State = TooOld
		}
	case err != nil:
		return err
	case !record.Trimmed && digestOf(record.Payload) != old.digest: // somebody has used its ID since
	case record.Position == old.Position:
		*next = old
	default:
		next.State, next.Position, next.Epoch, next.CommittedAt = Committed, record.Position, r.epoch, time.Now().UTC()
		next.exposure, next.wasTooOld = sent, old.barredByAge()
	}
	return nil
}

// barredByAge reports that a row must never be sent again, since the merchant may have put it under a new reference.
func (r *row) barredByAge() bool { return r.State == TooOld || r.wasTooOld }

// horizonIn reports whether a lookup has ended in api.TooOld, and if so the last position
// at which the write may have committed.
func horizonIn(err error) (position uint64, forgotten bool) {
	answer, ok := errors.AsType[*api.Error](err)
	if !ok || answer.Reason != api.TooOld {
		return 0, false
	}
	return max(answer.FirstPosition, 1) - 1, true
}
