package ingress

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

// idleRequestBytes is credit enough for api.MaxRequestWrites typical writes.
const idleRequestBytes = 3 << 19

// session is the ingress's end of its one session with the leader. Its credit
// dies with it.
type session struct {
	id     uint64
	leader Leader
	grant  *wire.Grant // the latest
	heard  time.Time
	// waited is the stageWait as of that grant.
	roundTrip, waited time.Duration

	// An accepted write is first in an open Forward, then in a closed one, and then in one that has been sent.
	open, openMaybeKnown *forward // nil while there is none
	closed, sent         []*forward
	begun                int           // how many of the closed ones are being packed, or need no more
	next                 uint64        // the number of the next write to be sent
	held                 record.Amount // accepted, and not settled
	breaks               []*wire.Break

	idleCredit float64 // until the next Forward closes
	reserved   reservation

	gatheringSince, packedAt time.Time
	// expecting is set while Advance will be called for the open Forward unasked, and due when it must be asked for.
	expecting, due bool

	// When the last Forward went, and the demand since.
	sentAt time.Time
	demand flow.Demand
}

// backlog is what counts against the validator's ceiling.
func (s *session) backlog() record.Amount { return s.held.Plus(s.grant.Carried.Value()) }

// creditUsed is the bytes held, less those that wait for the leader to look their IDs up.
func (s *session) creditUsed() int64 { return s.held.Bytes - s.grant.LookupBytes }

// considerRequest lets an idle cluster take a request of many writes whole. A
// window that has seen no load yet says nothing of what the cluster can do.
func (s *session) considerRequest(writes int) {
	if s.held.Writes == 0 && s.grant.Backlog.GetWrites() == 0 && !flow.FiguresOf(s.grant).OverCapacity() && writes > 1 {
		s.idleCredit = idleRequestBytes
	}
}

// measure says how full the ingress is, counting those ahead. The credit may be passed by
// one write, so that the largest fits the smallest credit.
func (s *session) measure(r *flow.Room, ahead record.Amount) {
	r.Held, r.Fullness, r.Idle = float64(s.creditUsed()+ahead.Bytes), s.fullness(ahead), s.idleCredit
}

func (s *session) spareCredit() int64 { return s.grant.CreditBytes - s.creditUsed() }

// underCeiling reports whether one more write may be accepted after those ahead.
func (s *session) underCeiling(ahead record.Amount, size int) bool {
	after, ceiling := s.backlog().Plus(ahead).Plus(record.OneWrite(size)), s.grant.Ceiling.Value()
	return after.Writes <= ceiling.Writes && after.Bytes+s.keptFrom(size) <= ceiling.Bytes
}

// fullness is the part of the ceiling that is in use, counting those ahead.
func (s *session) fullness(ahead record.Amount) float64 {
	backlog, ceiling := s.backlog().Plus(ahead), s.grant.Ceiling.Value()
	return min(1, max(float64(backlog.Writes)/float64(max(ceiling.Writes, 1)), float64(backlog.Bytes)/float64(max(ceiling.Bytes, 1))))
}
