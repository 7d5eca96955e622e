package outbox

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// After a restore, each ID goes to whoever writes it first. So a gateway's outboxes take turns, in which the
// answers that callers have had are made good before anything that could overturn them. Validators state the turn.

const (
	// turnSteps is how often an outbox checks in during a turn.
	turnSteps = 8
	// noticeTurns is how long the others wait for an outbox that falls silent meanwhile, as in a restart.
	noticeTurns = 4
)

var errOthersResend = errors.New("another outbox of this gateway is still sending again what a restore has undone, and the writes that could overtake it wait here")

// turnLength is the log's. With validators of release 0.6.0, which state none, it follows from Config.CheckEvery.
func (s *sender) turnLength() time.Duration {
	return cmp.Or(time.Duration(s.heard().TurnMS)*time.Millisecond, min(s.cfg.CheckEvery, api.TurnLength))
}

// awaitTurns is for the start of a recovery, and for the first contact with a log that has had one.
func (t *tx) awaitTurns() {
	t.HoldsVoids, t.Yielding = true, t.nextKey(time.UnixMilli(0))
	unpaid := func(r record) bool { return r.state() == Waiting && !r.repays() }
	for _, r := range t.search(rowKey{}, 1, func(c *chunk) bool { return c.Waiting > 0 }, unpaid) {
		t.Yielding = r.key
	}
}

// repays reports whether a waiting row has been paid before. An inherited one waits for no other reason.
func (r record) repays() bool { return r.key().inherited() || r.has(wasPaidBit) }

func (r record) adopted() bool { return !r.key().inherited() && r.has(adoptedBit) }

// holdsVoid reports whether a row's void must wait, since another outbox may have paid the transfer.
func (f *facts) holdsVoid(r record) bool {
	return f.HoldsVoids && !r.key().inherited() && !r.has(wasCancelledBit)
}

// holdsTransfer reports whether a waiting row's turn has yet to come.
func (s *sender) holdsTransfer(f *facts, r record) bool {
	return !r.adopted() && f.Yielding != rowKey{} && !later(f.Yielding, r.key()) && !r.repays()
}

// setsAside reports whether a waiting row is adopted, and its turn has yet to come. It holds up no other row,
// or this outbox's own payments would wait for the very turn in which others may send them out of order.
func (s *sender) setsAside(f *facts, r record) bool {
	return r.adopted() && s.beforeFoundTurn(f)
}

func (s *sender) beforeFoundTurn(f *facts) bool {
	return f.HoldsVoids && s.foundTurnIn.Load() != f.Epoch
}

// passes reports whether a waiting row may be sent although an earlier one is held. A void could win while a payment
// waited with an unpaid transfer, and settleEarlier has made sure that it was before that one in the log too.
func (s *sender) passes(f *facts, r record) bool {
	return r.repays() && !s.setsAside(f, r)
}

// turns tells the validators what this outbox must send again, and lets go what they say it may.
// It runs apart from the senders, since a long recovery or a rush may hold those up.
type turns struct {
	*sender
	// told is what the validators may still hold.
	told api.Resending
	// takesFrom means that the last check-in was answered by a validator that knows api.CheckIn.ResendingFrom.
	takesFrom bool
	// nonePass is when the backlog last had no row that passes, so that it is not searched again and again.
	nonePass [2]uint64
	own      ownTurn
	// rest is the last pause, while a claimed payment is held.
	rest time.Duration
}

func (s *sender) takeTurns(ctx context.Context) {
	for w := (turns{sender: s}); ctx.Err() == nil; {
		if held := s.store.summary(); held.RecoverFrom == 0 && !held.awaitsTurn() && held.ResendThrough == (rowKey{}) && w.told == api.ResendingNothing && s.claims.held.Load() == nil {
			await(ctx, s.newTurns)
		} else if advanced, err := w.step(ctx); err != nil {
			return
		} else if advanced {
			w.rest = 0
		} else {
			rest := s.turnLength() / turnSteps
			if s.claims.held.Load() != nil { // two outboxes may each wait for the other many times
				rest = min(rest, max(2*w.rest, firstRest))
				w.rest = rest
			}
			select {
			case <-time.After(rest):
			case <-s.newTurns:
			case <-ctx.Done():
			}
		}
	}
}

func (f *facts) awaitsTurn() bool { return f.HoldsVoids || f.Yielding != rowKey{} }

// step fails only if the store does.
func (w *turns) step(ctx context.Context) (advanced bool, err error) {
	left, from, err := w.leftToResend()
	if err != nil {
		return false, err
	}
	if !w.takesFrom {
		from = 0
	}
	w.gateway.SayResending(left, from, noticeTurns*w.turnLength())
	brief, giveUp := context.WithTimeout(ctx, w.turnLength()+askLogFor)
	defer giveUp()
	end, failed := w.hear(brief)
	if w.takesFrom = failed == nil && end.ResendBelow != 0; failed == nil {
		w.claims.limit.Store(&resendLimit{end.Epoch, cmp.Or(end.ResendBelow, api.ResendAll)})
	}
	if failed == nil || left != api.ResendingNothing {
		w.told = left
	}
	if endsEpoch(failed) {
		pause.Wake(w.newEpoch)
	}
	turn := w.own.follow(end, failed, w.turnLength())
	err = w.store.do(func(t *tx) {
		if t.Epoch == end.Epoch && t.RecoverFrom == 0 {
			advanced = w.enter(t, turn)
		}
		w.awaitsOthers.Store(t.HoldsVoids && end.OthersResending == api.ResendingPayments || t.awaitsTurn() && !t.HoldsVoids && end.OthersResending != api.ResendingNothing)
	})
	if err != nil {
		return false, err
	} else if advanced = failed == nil && w.releaseClaim(brief) || advanced; advanced {
		w.revive()
		pause.Wake(w.newVoid)
	}
	return advanced, nil
}

// enter never goes back to an earlier turn.
func (w *turns) enter(t *tx, turn api.Turn) (advanced bool) {
	if turn >= api.TurnFound {
		advanced = w.foundTurnIn.Swap(t.Epoch) != t.Epoch
	}
	if turn >= api.TurnVoids && t.HoldsVoids {
		t.HoldsVoids, advanced = false, true
	}
	if turn >= api.TurnAll && t.Yielding != (rowKey{}) {
		t.Yielding, advanced = rowKey{}, true
	}
	return advanced
}

// leftToResend leaves out the payments that wait for their turn, so no two outboxes wait for each other.
// It also returns the former position of the next payment.
func (w *turns) leftToResend() (left api.Resending, from uint64, err error) {
	var aside, after rowKey
	err = w.store.repeat(func(t *tx) (more bool) {
		if left = api.ResendingPayments; t.RecoverFrom != 0 {
			return false
		}
		first, through := t.firstWaiting(aside, func(r record) bool { return !w.setsAside(&t.facts, r) })
		if first == nil && through != t.LastKey {
			aside = through
			return true
		} else if first != nil && first.repays() {
			from = first.undoneAt()
			return false
		}
		if now := [2]uint64{t.Epoch, w.foundTurnIn.Load()}; now != w.nonePass {
			var passing record
			if passing, after = t.firstWaiting(after, func(r record) bool { return w.passes(&t.facts, r) }); passing != nil || after != t.LastKey {
				if passing != nil {
					from = passing.undoneAt()
				}
				return passing == nil
			}
			w.nonePass = now
		}
		if next := t.inState(Cancelling, rowKey{}, 1); len(next) > 0 && !later(next[0].key, t.ResendThrough) {
			left = api.ResendingVoids
		} else {
			left, t.ResendThrough = api.ResendingNothing, rowKey{}
		}
		return false
	})
	if err != nil {
		return api.ResendingNothing, 0, err
	}
	return left, from, nil
}

// ownTurn is the turn by this outbox's own check-ins. It stands in for validators that state none. It also holds the
// stated one back once the log has refused the gateway's key, since the other outboxes could not speak until then either.
type ownTurn struct {
	epoch          uint64
	served, paidAt time.Duration
	// upAt is the last check-in, unless the log took no writes then.
	upAt    time.Time
	refused bool
}

// follow returns the turn after a check-in.
func (o *ownTurn) follow(end api.CheckInResult, err error, length time.Duration) api.Turn {
	if disowns(err) || client.HasReason(err, api.RetiredKey) {
		*o = ownTurn{refused: true}
	}
	if err != nil || end.Stopped {
		o.upAt = time.Time{}
		return api.TurnAnswered
	}
	if o.epoch != end.Epoch {
		*o = ownTurn{epoch: end.Epoch, refused: o.refused && o.epoch == 0}
	}
	if !o.upAt.IsZero() {
		o.served += min(time.Since(o.upAt), length/turnSteps)
	}
	if o.upAt = time.Now(); end.OthersResending == api.ResendingPayments {
		o.paidAt = o.served
	}
	own := api.CautiousTurnAt(o.served, o.paidAt, length, end.OthersResending)
	if end.Turn == api.TurnUnstated {
		return own
	} else if o.refused {
		return min(own, end.Turn)
	}
	return end.Turn
}
