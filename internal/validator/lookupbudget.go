package validator

import (
	"sync"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// Gateways' lookups may take one part in lookupPart of the time, since they read
	// the disk that commits need. They may run ahead of that by lookupDebt.
	lookupPart = 10
	lookupDebt = 2 * time.Second
	// mostOwnDebt is what one slow lookup can leave a gateway with.
	mostOwnDebt = lookupDebt + 4*lookupDebt
	// lookupsAtOnce bounds the reads whose time has not been charged yet.
	lookupsAtOnce = 8
)

// lookupBudget rations the lookups that any gateway may ask for. It charges their
// time, so one that memory answers costs little and a cold one much. Nothing waits
// for it. The zero value is ready.
type lookupBudget struct {
	mu      sync.Mutex
	running map[lookupTurn]time.Time
	// paidAt is when all the time taken will have been earned. Each gateway's own is
	// kept until then.
	paidAt   time.Time
	gateways [1024]time.Time // by number, shared among those that collide
}

type lookupTurn struct {
	gateway uint32
	id      api.ID
}

// begin reports whether a lookup may go ahead. One gateway gets at most a quarter
// of the time and half of the places, and one proof a single place.
func (b *lookupBudget) begin(now time.Time, turn lookupTurn) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	own := 0
	for other := range b.running {
		if other.gateway == turn.gateway {
			own++
		}
	}
	_, repeated := b.running[turn]
	if repeated || len(b.running) == lookupsAtOnce || own == lookupsAtOnce/2 ||
		b.paidAt.Sub(now) > lookupDebt || b.ownPaidAt(turn).Sub(now) > lookupDebt {
		return false
	}
	if b.running == nil {
		b.running = map[lookupTurn]time.Time{}
	}
	b.running[turn] = now
	return true
}

func (b *lookupBudget) end(now time.Time, turn lookupTurn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	// A disk that hung for a minute must not end lookups for ten.
	cost := min(lookupPart*now.Sub(b.running[turn]), lookupDebt)
	delete(b.running, turn)
	charge(&b.paidAt, now, cost)
	// Lookups that ran together have mostly waited for the same syncs, so their debts must not add up to half a minute.
	own := b.ownPaidAt(turn)
	charge(own, now, min(4*cost, mostOwnDebt-max(own.Sub(now), 0)))
}

func (b *lookupBudget) ownPaidAt(turn lookupTurn) *time.Time {
	return &b.gateways[turn.gateway%uint32(len(b.gateways))]
}

func charge(paidAt *time.Time, now time.Time, cost time.Duration) {
	*paidAt = now.Add(max(paidAt.Sub(now), 0) + cost)
}
