package ingress

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// A Forward goes at once when it is this large, or when nothing is in flight.
	// Otherwise it gathers for a small part of the commit delay, which keeps the
	// leader's message rate down.
	fullForward          = 256 << 10
	forwardCost          = 100 * time.Microsecond
	minLinger, maxLinger = 250 * time.Microsecond, 2500 * time.Microsecond

	// idleRequestBytes is credit enough for api.MaxRequestWrites typical writes.
	idleRequestBytes = 3 << 19

	busyReport = 10 * time.Millisecond
	idleReport = 50 * time.Millisecond
)

// session is the ingress's end of its one session with the leader. Its credit
// dies with it.
type session struct {
	id     uint64
	leader Leader
	grant  *wire.Grant // the latest
	heard  time.Time

	// slots holds write number first and those after it. The first forwarded of
	// them have gone to the leader; the rest are in unsent.
	slots     []slot
	first     uint64
	forwarded int
	unsent    []unsentForward
	expired   uint64        // the writes before this number need no timeout
	held      record.Amount // accepted, and not settled

	idleCredit float64 // until the next Forward goes
	reserved   reservation

	lastForward int // bytes
	// expecting is set while the loop will come back for the next Forward unasked.
	expecting bool

	// When the last Forward went, and the demand since.
	sentAt time.Time
	demand flow.Demand
}

// slot is an accepted write.
type slot struct {
	request *request // nil once answered, which a timeout does without finding
	at      int32
	gateway uint32 // its account at the gate
	size    int32
	charge  float32
	settled bool
	offer   flow.Offer
}

// unsentForward is the accepted writes that will go to the leader in one message.
type unsentForward struct {
	records []byte
	count   int
	chains  []*wire.Chain
	level   record.Level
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

// room is how full the ingress is, counting those ahead. The credit may be passed by
// one write, so that the largest fits the smallest credit.
func (s *session) room(ahead record.Amount) flow.Room {
	return flow.Room{Held: float64(s.creditUsed() + ahead.Bytes), Fullness: s.fullness(ahead), Idle: s.idleCredit}
}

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

// take accepts a write, and reports whether the loop has something new to do.
func (s *session) take(r *record.Record, accepted slot, level record.Level) (wake bool) {
	if n := len(s.unsent); n == 0 || len(s.unsent[n-1].records) >= fullForward {
		s.unsent = append(s.unsent, unsentForward{records: make([]byte, 0, s.lastForward+s.lastForward/4), level: level})
		wake = n > 0 || s.forwarded == 0 || !s.expecting
	}
	if s.needsMostOfCeiling(int(accepted.size)) {
		s.reserved.bytes = 0
	}
	open := &s.unsent[len(s.unsent)-1]
	open.records = r.Append(open.records)
	open.count++
	s.slots = append(s.slots, accepted)
	s.held = s.held.Plus(record.OneWrite(int(accepted.size)))
	return wake
}

func (s *session) lingerUntil() time.Time {
	delay := time.Duration(s.grant.CommitDelayMicros) * time.Microsecond
	return s.sentAt.Add(min(max(flow.Gather(forwardCost, delay), minLinger), maxLinger))
}

// sendAt is when the next Forward is due.
func (s *session) sendAt() time.Time {
	switch {
	case len(s.unsent) > 1 || len(s.unsent) == 1 && s.forwarded == 0:
		return s.sentAt
	case len(s.unsent) == 1:
		return s.lingerUntil()
	case s.demand.Wanted > 0 || s.held.Writes > 0:
		return s.sentAt.Add(busyReport)
	}
	return s.sentAt.Add(idleReport)
}

// forward returns the next Forward. It reports the demand, and carries the oldest unsent writes, if any.
func (s *session) forward(now time.Time) (message *wire.Forward, writes int) {
	var next unsentForward
	if len(s.unsent) > 0 {
		next, s.unsent[0] = s.unsent[0], unsentForward{}
		s.unsent = s.unsent[1:]
	}
	message = &wire.Forward{
		Session: s.id, First: s.first + uint64(s.forwarded), Records: next.records, Chains: next.chains, Level: uint32(next.level),
		GrantSeen: s.grant.Number,
		Held:      wire.AmountOf(s.held),
		Fullness:  float32(s.fullness(record.Amount{})),
	}
	s.forwarded += next.count
	s.sentAt = now
	s.demand.Report(message)
	if next.count > 0 {
		s.idleCredit, s.lastForward = 0, len(next.records)
	}
	return message, next.count
}

// forget drops the settled slots at the front.
func (s *session) forget() {
	settled := 0
	for settled < s.forwarded && s.slots[settled].settled {
		settled++
	}
	s.slots, s.first, s.forwarded = s.slots[settled:], s.first+uint64(settled), s.forwarded-settled
}
