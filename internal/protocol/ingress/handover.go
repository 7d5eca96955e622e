package ingress

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// A hold lasts for an election timeout and three commits, since the drain, the vote and the first entry each take one.
// longestHold bounds the second part, which leaves a held write most of its WriteTimeout.
const longestHold = time.Second

// handover is a session's wait for the successor of a leader that is giving way. The ingress goes on accepting
// writes on its last credit, and sends none. Its next session takes those over, so no gateway is turned away.
type handover struct {
	// began is zero while the leader stays.
	began   time.Time
	holding bool
	// told is set once the leader has been told of the hold, and lost once its end of the session has gone.
	told, lost bool
}

// holds takes a nil session too.
func (s *session) holds() bool { return s != nil && s.handover.holding }

// followHandover begins and ends a hold by the leader's word. It returns the grant to take.
func (s *session) followHandover(now time.Time, grant *wire.Grant) *wire.Grant {
	switch h := &s.handover; {
	case grant.Stop != string(api.NoLeader):
		*h = handover{}
	case h.began.IsZero():
		*h = handover{began: now, holding: s.grant.Number > 0 && s.grant.Stop == ""}
	}
	if s.holds() {
		grant = proto.CloneOf(grant) // a leader's own ingress shares it with the loop
		grant.CreditBytes = s.grant.CreditBytes
	}
	return grant
}

// hold takes the place of all other work while a session holds its writes.
func (in *Ingress) hold(now time.Time, situation Situation) {
	s := in.session
	in.expire(now)
	switch h := &s.handover; {
	case now.Sub(h.began) > situation.Timeout+min(3*s.commitDelay(), longestHold):
		if h.holding = false; h.lost {
			in.end()
		} else {
			in.giveUpAll(s.takeUnsent(), false)
		}
	case s.leader != situation.Leader: // the last receipts may still be on their way
		in.askForSession(now, situation)
	case !h.lost && (!h.told || !now.Before(s.reportAt())):
		h.told = true
		in.report(now, &wire.Forward{First: s.next, Holding: true})
	}
}

// lose ends a session that the leader no longer has, unless it holds writes for the next.
func (in *Ingress) lose() {
	if in.session.holds() {
		in.session.handover.lost = true
	} else {
		in.end()
	}
}

// passOn gives the unsent writes to the next session, if its first grant would have let them in.
func (s *session) passOn(next *session, first *wire.Grant) {
	s.closeAll()
	unsent, room := amountOf(s.closed), first.Ceiling.Value().Minus(first.Carried.Value())
	if first.Stop == "" && first.Epoch == s.grant.Epoch && first.Level == s.grant.Level && unsent.Least(room) == unsent {
		next.begun, next.held = s.begun, unsent
		next.closed, next.breaks = s.takeUnsent(), s.breaks
	}
}

// takeUnsent removes the Forwards that no leader has been sent.
func (s *session) takeUnsent() []*forward {
	s.closeAll()
	unsent := s.closed
	s.closed, s.begun, s.held = nil, 0, s.held.Minus(amountOf(unsent))
	return unsent
}

func (s *session) closeAll() {
	s.close(&s.openMaybeKnown)
	s.close(&s.open)
}

func amountOf(forwards []*forward) (all record.Amount) {
	for _, f := range forwards {
		for i := range f.slots {
			all = all.Plus(f.slots[i].amount())
		}
	}
	return all
}
