package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
)

// A log that has lost its oldest files looks like one that was trimmed. It starts past the
// trim point, but so does every log of a cluster that was restored from a pruned backup. The
// proof of a loss is therefore a voter that holds untrimmed records from before the start.

// start is what the validator knows of where logs should start.
type start struct {
	// trimmed is the index of the highest trim point of which this run has heard, or found a note.
	trimmed uint64
	// lackingSince is zero unless a voter holds what this log lacks.
	lackingSince time.Time
	awaited      bool
	// shared is the index of a start before which a majority of the voters has been seen to hold nothing.
	shared uint64
}

// KnowTrim takes in that the entries through an index are trimmed.
func (p *Planner) KnowTrim(index uint64) { p.start.trimmed = max(p.start.trimmed, index) }

// LacksStart reports whether a voter holds untrimmed records from before the start of this log.
func (p *Planner) LacksStart() bool { return !p.start.lackingSince.IsZero() }

// MayLackStart also holds while neither a trim nor the other voters' logs explain where this one starts.
func (p *Planner) MayLackStart() bool {
	return p.LacksStart() || p.Log.Base().Index > max(p.start.trimmed, p.start.shared, p.State.Cluster().GetTrim().GetIndex())
}

// LackedStartFor is how long LacksStart has held.
func (p *Planner) LackedStartFor(now time.Time) time.Duration {
	return now.Sub(cmp.Or(p.start.lackingSince, now))
}

func (p *Planner) watchStart(now time.Time, s Situation) {
	p.KnowTrim(s.Trimmed)
	if p.start.lackingSince = cmp.Or(p.start.lackingSince, now); !p.heldElsewhere(now, p.Log.Base().Index) {
		p.start.lackingSince = time.Time{}
	}
	if base := p.Log.Base().Index; !p.LacksStart() && p.MayLackStart() && p.Peers.Roster() != nil {
		lacking := p.votersWithout(now, base)
		if s.Votes {
			lacking++
		}
		if lacking >= p.Peers.Roster().Majority() {
			p.start.shared = base
		}
	}
}

// votersWithout counts the other voters in reach whose logs start at an index or later.
func (p *Planner) votersWithout(now time.Time, index uint64) (count int) {
	for _, peer := range p.Peers.Voters(now) {
		if !p.startsBefore(peer, index) {
			count++
		}
	}
	return count
}

// startsBefore reports whether a peer's log starts before an entry that no trim is known to have reached.
func (p *Planner) startsBefore(peer *peers.Peer, index uint64) bool {
	return index > max(p.start.trimmed, peer.Pulse.Base.GetIndex())
}

func (p *Planner) heldElsewhere(now time.Time, index uint64) bool {
	return index > p.start.trimmed && slices.ContainsFunc(p.Peers.Voters(now), func(peer *peers.Peer) bool {
		return p.startsBefore(peer, index) && index <= peer.Pulse.Applied.GetIndex()
	})
}

// mayStartAfter reports whether a log may do without the entries through an index: they are trimmed,
// or no voter has them. After a restore all may start late, and there a majority's word is enough,
// since only a minority may have lost files. A dead voter could otherwise never be replaced.
func (p *Planner) mayStartAfter(now time.Time, index uint64) bool {
	if index <= p.start.trimmed {
		return true
	}
	roster, heardAll := p.Peers.Roster(), true
	for _, m := range roster.Members {
		heardAll = heardAll && (m.Voter == 0 || m.Name == p.Peers.Self.Name || p.Peers.Reachable(now, p.Peers.Named(m.Name)))
	}
	restored := state.Restored(p.State.Cluster())
	may := (heardAll || restored && p.votersWithout(now, index) >= roster.Majority()) && !p.heldElsewhere(now, index)
	p.start.awaited = !may
	return may
}

// AwaitsStart reports whether the validator needs the leader's log, and may not copy it since it starts too late.
func (p *Planner) AwaitsStart() bool { return p.start.awaited }

// mustCopyAgain reports whether to drop this log for the leader's, which starts earlier. A leader knows of every
// trim once it has applied an entry of its own term. It need not reach this log's start, which may never have committed.
func (p *Planner) mustCopyAgain(now time.Time, leader *peers.Peer, s Situation) bool {
	if !p.startsBefore(leader, p.Log.Base().Index) || leader.Pulse.Applied.GetTerm() != leader.Pulse.Term {
		return false
	}
	if !s.Votes {
		return true
	}
	// That costs the vote, so voters that lack as much go in the order of their names.
	goesFirst := func(peer *peers.Peer) bool {
		return peer.Name < p.Peers.Self.Name && peer.In(api.PhaseFollower) && p.startsBefore(leader, peer.Pulse.Base.GetIndex())
	}
	return s.Spared() && !slices.ContainsFunc(p.Peers.Voters(now), goesFirst)
}
