package outbox

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

// noticeTurns is how long the others wait for an outbox that falls silent meanwhile, as in a restart.
const noticeTurns = 3

// announceResends keeps the gateway's other outboxes waiting for as long as this one sends again what a restore has undone.
// It runs apart from the senders, since a long recovery or a rush may hold those up.
func (s *sender) announceResends(ctx context.Context) {
	var repaidIn uint64 // the last epoch with no payments left, so that a backlog is searched for them only once
	for told := api.ResendingNothing; ctx.Err() == nil; pause.For(ctx, s.turn()/turnSteps) {
		left := api.ResendingNothing
		if held := s.store.summary(); held.RecoverFrom != 0 || held.ResendThrough != (rowKey{}) {
			err := s.store.do(func(t *tx) {
				if left = t.leftToResend(s.takesVoids(), s.cfg.Unordered && repaidIn != t.Epoch); left != api.ResendingPayments {
					repaidIn = t.Epoch
				}
			})
			if err != nil {
				return
			}
		}
		if s.gateway.SayResending(left, noticeTurns*s.turn()); left == api.ResendingNothing && told == left {
			continue
		}
		brief, giveUp := context.WithTimeout(ctx, s.turn()+askLogFor)
		if s.checkIn(brief) == nil || left != api.ResendingNothing {
			told = left
		}
		giveUp()
	}
}

// leftToResend leaves out the transfers that wait for other outboxes, and voids that the log cannot take, so no two wait for each other.
// With passing set, payments may be behind transfers that wait, and do not wait with them.
func (t *tx) leftToResend(takesVoids, passing bool) api.Resending {
	if t.RecoverFrom != 0 {
		return api.ResendingPayments
	}
	undone := func(c *chunk) bool { return !later(c.First, t.ResendThrough) }
	next := t.search(rowKey{}, 1, func(c *chunk) bool { return c.Waiting > 0 && undone(c) },
		func(r record) bool {
			return r.state() == Waiting && !r.key().inherited() && (!passing || r.has(wasPaidBit))
		})
	if len(next) > 0 && next[0].wasPaid && (passing || !t.yields(next[0].key)) {
		return api.ResendingPayments
	}
	if next = t.inState(Cancelling, rowKey{}, 1); len(next) == 0 || later(next[0].key, t.ResendThrough) {
		t.ResendThrough = rowKey{}
	} else if takesVoids {
		return api.ResendingVoids
	}
	return api.ResendingNothing
}
