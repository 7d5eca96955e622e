package outbox

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

// A claimed payment has its place in this outbox's order, but another may have paid it, behind earlier ones of its own.
// After a restore it therefore holds up the rest, until it is back in the log or no other outbox has an earlier one
// to send. The outbox with the earliest can always go on. See journal/claimed-payments-wait.md.

// firstRest is the shortest pause between two looks for a payment that is held.
const firstRest = 5 * time.Millisecond

type claims struct {
	// held is the row at which the pass has stopped.
	held  atomic.Pointer[row]
	limit atomic.Pointer[resendLimit]
}

// resendLimit is an api.CheckInResult.ResendBelow.
type resendLimit struct{ epoch, below uint64 }

func (c *claims) allow(epoch, undoneAt uint64) bool {
	limit := c.limit.Load()
	return limit != nil && limit.epoch == epoch && undoneAt < limit.below
}

// claimed is for a waiting row. One that is still adopted has a later turn.
func (r record) claimed() bool { return !r.key().inherited() && r.has(finalBit) && !r.adopted() }

// holdsClaim reports whether the pass must stop at a waiting row, and if so leaves it to releaseClaim.
func (s *sender) holdsClaim(epoch uint64, r record) bool {
	if !r.claimed() || s.gateway.Deadline() > 0 || s.claims.allow(epoch, r.undoneAt()) {
		return false
	}
	s.claims.held.Store(new(r.row()))
	pause.Wake(s.newTurns)
	return true
}

// releaseClaim reports whether a held pass may go on. It settles the next few claimed rows that the log has again.
// It keeps to the order of their keys, since noteResent compares each only with the last.
func (s *sender) releaseClaim(ctx context.Context) bool {
	held := s.claims.held.Load()
	if held == nil {
		return false
	}
	var (
		first, next []row
		behind      bool
		epoch       uint64
	)
	err := s.store.do(func(t *tx) {
		if _, r := t.locate(held.key); r != nil && r.state() == Waiting && r.claimed() && !s.claims.allow(t.Epoch, r.undoneAt()) {
			first, behind, epoch = []row{r.row()}, t.resendsBefore(held.key), t.Epoch
			next = t.search(held.key, lookupsAtOnce, func(c *chunk) bool { return c.Waiting > 0 }, func(r record) bool { return r.state() == Waiting })
		}
	})
	if err != nil || behind || !s.settleIfBack(ctx, epoch, first) {
		return false
	}
	if own := slices.IndexFunc(next, func(r row) bool { return !r.claimed }); own >= 0 {
		next = next[:own]
	}
	s.settleIfBack(ctx, epoch, next)
	s.claims.held.CompareAndSwap(held, nil)
	return true
}

// settleIfBack settles rows up to the first that the log is not known to have in an epoch, and reports whether that is all of them.
func (s *sender) settleIfBack(ctx context.Context, epoch uint64, rows []row) bool {
	verdicts := make([]verdict, len(rows))
	var lookups sync.WaitGroup
	for i := range rows {
		lookups.Go(func() {
			if v, err := s.lookUp(ctx, &rows[i]); err == nil && (v.position == 0 || v.epoch == epoch) { // a later one may have undone earlier rows
				verdicts[i] = v
			}
		})
	}
	lookups.Wait()
	if gap := slices.IndexFunc(verdicts, func(v verdict) bool { return v.state == "" }); gap >= 0 {
		verdicts = verdicts[:gap]
	}
	return s.settle(ctx, verdicts) == nil && len(verdicts) == len(rows)
}
