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
	budget
	id     uint64
	leader Leader
	grant  *wire.Grant // the latest
	heard  time.Time
	// waited is the stageWait as of that grant.
	roundTrip, waited time.Duration

	// An accepted write is first in an open Forward, then in a closed one, and then in one that has been sent.
	open, openMaybeKnown *forward // nil while there is none
	closed, sent         []*forward
	begun                int    // how many of the closed ones are being packed, or need no more
	next                 uint64 // the number of the next write to be sent
	breaks               []*wire.Break

	handover handover
	// heldUntil is when its writes last waited for a successor. That is no stage's queue, and says nothing of capacity.
	heldUntil time.Time

	gatheringSince, packedAt time.Time
	packsAll                 bool
	// expecting is set while Advance will be called for the open Forward unasked, and due when it must be asked for.
	expecting, due bool

	// When the last Forward went, and the demand since.
	sentAt time.Time
	demand flow.Demand
}

func (s *session) setGrant(grant *wire.Grant) {
	s.grant, s.ceiling, s.carried = grant, grant.Ceiling.Value(), grant.Carried.Value()
	s.creditBytes, s.lookupBytes = grant.CreditBytes, grant.LookupBytes
}

// hold counts a candidate as accepted.
func (s *session) hold(c *candidate) {
	if s.reserved.room != (record.Amount{}) && s.needsMostOfCeiling(c.amount()) {
		s.reserved.room = record.Amount{}
	}
	s.held = s.held.Plus(c.amount())
	s.demand.Accept(c.offer, int(c.size))
}

// considerRequest lets an idle cluster take a request of many writes whole. A
// window that has seen no load yet says nothing of what the cluster can do.
func (s *session) considerRequest(writes int) {
	if writes > 1 && s.held.Writes == 0 && s.grant.Backlog.GetWrites() == 0 && !flow.FiguresOf(s.grant).OverCapacity() {
		s.idleCredit = idleRequestBytes
	}
}
