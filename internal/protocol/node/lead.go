package node

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/replica"
	"github.com/weirlog/weir/internal/protocol/sequencer"
)

// reign is what a validator keeps while it leads one term.
type reign struct {
	term  uint64
	began time.Time
	// firstDelay is how long the first entry took to commit.
	firstDelay time.Duration

	// sequencer is nil until that entry has been applied, which seals all older
	// terms and makes the ID index current. Sessions wait for it.
	sequencer *sequencer.Sequencer
	opens     []opener

	// Decided at each tick.
	decidedAt time.Time
	stop      api.Reason
	slack     bool

	handover     handover
	orders       []order
	tickets      uint64 // how many it has issued
	memberChange uint64 // the index of the latest proposed
	levelChange  uint64 // likewise
	retainedAt   time.Time
}

type opener struct {
	name    string
	session uint64
}

func (r *reign) onSessionMessage(now time.Time, from string, m *wire.Message) {
	switch {
	case m.Open != nil && m.Open.Term == r.term:
		r.forgetOpener(from)
		r.opens = append(r.opens, opener{from, m.Open.Session})
	case r.sequencer == nil:
	case m.Forward != nil:
		r.sequencer.OnForward(now, from, m.Forward)
	case m.Close != nil:
		r.sequencer.OnClose(from, m.Close.Session)
	}
}

func (r *reign) onLinkDown(peer string) {
	r.forgetOpener(peer)
	if r.sequencer != nil {
		r.sequencer.OnLinkDown(peer)
	}
}

func (r *reign) forgetOpener(name string) {
	r.opens = slices.DeleteFunc(r.opens, func(o opener) bool { return o.name == name })
}

// lead does a leader's work, if this is the leader. It returns when it must
// next be called, or the zero time.
func (n *Node) lead(now time.Time) (next time.Time) {
	if n.reign != nil && (!n.raft.Leading() || n.raft.Term() != n.reign.term) {
		n.endReign()
	}
	if n.raft == nil || !n.raft.Leading() {
		return time.Time{}
	}
	if n.reign == nil {
		n.reign = &reign{term: n.raft.Term(), began: now}
	}
	r := n.reign
	if r.firstDelay == 0 && n.raft.Established() {
		r.firstDelay = now.Sub(r.began) + 1
	}
	if r.sequencer == nil && n.applied.Index >= n.raft.FirstOfTerm() {
		r.sequencer = sequencer.New(now, sequencer.Options{
			State: n.State, Index: n.index, Propose: n.raft.Propose, Send: n.send, Go: n.options.Host.Go,
			LastPosition: n.applied.Position, Target: n.options.TargetDelay, Inherited: n.Ingress.RecentGrant(now),
			// The first entry may have waited behind the last term's.
			FirstDelay: min(r.firstDelay, n.peers.RoundTrip()+n.options.TargetDelay/16),
		})
	}
	if now.Sub(r.decidedAt) >= tick {
		r.decidedAt = now
		n.watch(now)
		r.stop, r.slack = n.stopReason(now), n.progress.wantsSlack
		if r.sequencer != nil && !r.handover.active() {
			n.changeMembers(now)
			n.raiseLevel(now)
			n.retain(now)
		}
	}
	if r.sequencer == nil {
		return time.Time{}
	}
	for _, o := range r.opens {
		r.sequencer.OnOpen(now, o.name, o.session)
	}
	r.opens = nil
	n.proposeOrders()
	return r.sequencer.Advance(now, sequencer.Situation{
		Commit: n.raft.Commit(), Applied: n.applied.Index, Stop: r.stop, Slack: r.slack, Timeout: n.peers.Timeout(),
	})
}

func (n *Node) endReign() {
	if r := n.reign; r != nil {
		n.reign = nil
		n.abandonOrders(r)
	}
}

// stopReason is why no credit may be given, if there is a reason.
func (n *Node) stopReason(now time.Time) api.Reason {
	switch {
	case n.reign.handover.active():
		return api.NoLeader
	case n.State.Cluster().Regrowing:
		return api.CatchingUp
	case n.votersWithRoom(now) < n.peers.Roster().Majority() && n.votersWithRoom(now) < n.intactVoters(now):
		return api.NoSpace
	case n.raft.UnappliedBytes() > replica.MaxUnappliedBytes:
		return api.OverCapacity // followers are committing faster than this disk or index can follow
	}
	return ""
}

func (n *Node) votersWithRoom(now time.Time) (count int) {
	for _, p := range n.peers.Voters(now) {
		if !p.Pulse.ShortOfSpace {
			count++
		}
	}
	if n.votes() && !n.shortOfSpace() {
		count++
	}
	return count
}
