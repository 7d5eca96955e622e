package ingress

import (
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

// budget is what a session holds, and may hold. It is a plain value, so that an admission can go by a copy.
type budget struct {
	// These are the latest grant's.
	ceiling, carried         record.Amount
	creditBytes, lookupBytes int64

	held       record.Amount // accepted, and not settled
	idleCredit float64       // until the next Forward closes
	reserved   reservation
}

// backlog is what counts against the validator's ceiling.
func (b *budget) backlog() record.Amount { return b.held.Plus(b.carried) }

// creditUsed is the bytes held, less those that wait for the leader to look their IDs up.
func (b *budget) creditUsed() int64 { return b.held.Bytes - b.lookupBytes }

func (b *budget) spareCredit() int64 { return b.creditBytes - b.creditUsed() }

// measure says how full the ingress is, counting those ahead. The credit may be passed by
// one candidate, so that the largest fits the smallest credit.
func (b *budget) measure(r *flow.Room, ahead record.Amount) {
	r.Held, r.Fullness, r.Idle = float64(b.creditUsed()+ahead.Bytes), b.fullness(ahead), b.idleCredit
}

// underCeiling reports whether one more candidate may be accepted after those ahead.
func (b *budget) underCeiling(ahead, more record.Amount) bool {
	after := b.backlog().Plus(ahead).Plus(more).Plus(b.keptFrom(more))
	return after.Writes <= b.ceiling.Writes && after.Bytes <= b.ceiling.Bytes
}

// neverFits reports whether a bundle is more than the whole ceiling. One of nothing is about to rise.
func (b *budget) neverFits(a record.Amount) bool {
	return a.Writes > 1 && b.ceiling.Writes > 0 && b.ceiling.Bytes > 0 && (a.Writes > b.ceiling.Writes || a.Bytes > b.ceiling.Bytes)
}

// fullness is the part of the ceiling that is in use, counting those ahead.
func (b *budget) fullness(ahead record.Amount) float64 {
	backlog, writes, bytes := b.backlog().Plus(ahead), max(b.ceiling.Writes, 1), max(b.ceiling.Bytes, 1)
	used, of := backlog.Writes, writes
	if float64(backlog.Bytes)*float64(writes) > float64(backlog.Writes)*float64(bytes) {
		used, of = backlog.Bytes, bytes
	}
	return float64(min(used, of)) / float64(of)
}
