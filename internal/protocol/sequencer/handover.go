package sequencer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/internal/network/wire"
)

// mostInherited keeps the message short, since the request to take over waits behind it. Any other sequence must begin anew.
const mostInherited = 2048

// drain is how far an ingress has obeyed a stop.
type drain struct {
	// These number grants: the first with the stop, and the last that the ingress has seen.
	from, seen uint64
	// holding is set if it keeps what it holds for the next leader.
	holding bool
}

// BeginDrain has Drained wait until each ingress has seen the next grant, which must carry a stop.
func (s *Sequencer) BeginDrain() {
	for _, a := range s.accounts {
		if a.session != nil {
			a.session.drain.from = a.session.grants + 1
		}
	}
}

// Drained reports whether every write that it was sent has been settled, and no ingress has more for it.
func (s *Sequencer) Drained() bool {
	unconfirmed := func(a *account) bool { return a.session != nil && a.session.drain.seen < a.session.drain.from }
	return !s.Unsettled() && !slices.ContainsFunc(s.accounts, unconfirmed)
}

// Unsettled reports whether it knows of a write that would be left unknown if the lead moved now.
func (s *Sequencer) Unsettled() bool {
	return len(s.arrivals.forwards) > 0 || slices.ContainsFunc(s.accounts, func(a *account) bool {
		return a.held.Writes > 0 || a.session != nil && a.session.unsettled()
	})
}

func (s *session) unsettled() bool {
	return !s.drain.holding && s.reported.Writes > 0 || len(s.withheld.receipts) > 0
}

// Sequences says how far the longest sequences have committed. Until it has drained, it knows that of none.
func (s *Sequencer) Sequences() (committed []*wire.Break) {
	if !s.Drained() {
		return nil
	}
	whole := slices.DeleteFunc(slices.Clone(s.chains.sequences), func(q *sequence) bool { return q.passed == 0 || q.brokenAt != math.MaxUint64 })
	slices.SortStableFunc(whole, func(a, b *sequence) int { return cmp.Compare(b.passed, a.passed) })
	for _, q := range whole[:min(len(whole), mostInherited)] {
		committed = append(committed, &wire.Break{Gateway: q.key.gateway, Sequence: q.key.name[:], Offset: q.passed})
	}
	return committed
}

// Continue takes the Sequences of an earlier leader.
func (s *Sequencer) Continue(now time.Time, committed []*wire.Break) {
	for _, c := range committed {
		if name, err := uuid.FromBytes(c.Sequence); err == nil {
			q, _ := s.chains.find(now, sequenceKey{c.Gateway, name})
			q.passed = c.Offset
		}
	}
}
