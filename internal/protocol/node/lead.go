package node

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/consensus"
	"github.com/weirlog/weir/internal/protocol/leader"
	"github.com/weirlog/weir/internal/protocol/sequencer"
	"github.com/weirlog/weir/internal/storage/record"
)

const slowDisk = leader.SlowDisk

// lead does a leader's work, if this is the leader. It returns when it must
// next be called, or the zero time.
func (n *Node) lead(now time.Time) (next time.Time) {
	if n.leading != nil && (!n.raft.Leading() || n.raft.Term() != n.leading.Term()) {
		n.stopLeading()
	}
	if !n.running() || !n.raft.Leading() {
		return time.Time{}
	}
	if n.leading == nil {
		n.leading = leader.New(now, leader.Options{
			Name: n.options.Name, Raft: n.raft, State: n.State, Log: n.options.Log, Send: n.send, Fail: n.Fail,
			View: n.leaderView, NewSequencer: n.newSequencer, SavedTrim: n.upkeep.SavedTrim,
			TrimDue:          func(now time.Time) (record.Mark, bool) { return n.retention.Due(now, n.applied) },
			PreviewRetention: func(r *api.RetentionChange) api.CommandResult { return n.retention.Preview(r, n.applied) },
		})
	}
	return n.leading.Advance(now, n.applied.Index, n.peers.Timeout())
}

func (n *Node) stopLeading() {
	if n.leading != nil {
		n.leading.End()
		n.leading = nil
	}
}

func (n *Node) newSequencer(now time.Time, firstDelay time.Duration) *sequencer.Sequencer {
	n.clock.compare(now, true) // the first batch may come before the next tick
	return sequencer.New(now, sequencer.Options{
		State: n.State, Index: n.index, Propose: n.raft.Propose, Send: n.send, Go: n.options.Host.Go,
		TimeOfDay: func(now time.Time) (time.Time, bool) {
			span, agreed := n.clock.Read(now)
			return span.Earliest, agreed
		},
		LastPosition: n.applied.Position, Target: n.options.TargetDelay, Inherited: n.ingressView().RecentGrant(now),
		FirstDelay: firstDelay, Distances: n.peers, SyncGap: n.writer.Gap,
	})
}

func (n *Node) leaderView(now time.Time) leader.View {
	stalled := n.writer.Stalled()
	v := leader.View{
		Now: now, TimeOfDay: n.options.TimeOfDay(), Name: n.options.Name, Cluster: n.State.Cluster(), Roster: n.peers.Roster(),
		Timeout: n.peers.Timeout(), RoundTrip: n.peers.RoundTrip(),
		Last: n.raft.Last().Index, Durable: n.raft.Durable(), Applied: n.applied.Index, Base: n.log.Base().Index, Reads: n.options.Reads,
		Votes: n.votes(), Stopping: !n.stopping.IsZero(), ShortOfSpace: n.shortOfSpace(), MembersUnsaved: n.membersUnsaved(),
		Backlogged: n.raft.UnappliedBytes() > consensus.MaxUnappliedBytes, WantsSlack: n.progress.slack.Wanted(),
		DiskStalled: stalled, MedianSyncDelay: n.peers.MedianSyncDelay(now, stalled), IndexDamaged: n.index.Damaged(),
		IndexFull: n.upkeep.IndexFullFor(now), LogDamaged: max(n.upkeep.LogDamagedFor(now), n.transfers.LackedStartFor(now)),
		HoldsLevel: n.holdsLevel(),
		Links:      n.progress.links, Outlinked: now.Sub(n.progress.bestLinkedAt),
	}
	matches := n.raft.Matches()
	for _, p := range n.peers.Linked() {
		if n.peers.Reachable(now, p) {
			v.Peers = append(v.Peers, leader.Peer{
				Name: p.Name, Pulse: p.Pulse, Voter: n.peers.Votes(p.Name, p.Pulse.RaftId),
				Current: !n.progress.behind(p.Pulse.Applied.GetIndex()), Match: matches[p.Pulse.RaftId], RoundTrip: p.RoundTrip,
			})
		}
	}
	return v
}

// unfit reports whether this validator would make a poor leader.
func (n *Node) unfit(now time.Time) bool {
	delay := n.writer.Delay()
	slow := leader.Stalled(delay, n.peers.MedianSyncDelay(now, delay))
	nearlyFull := n.shortOfSpace() && n.votersWithRoom(now) > 0
	indexUnfit := n.index != nil && (n.index.Damaged() || n.index.Full())
	deaf := len(n.peers.Voters(now))+1 < n.peers.Roster().Majority()
	return slow || nearlyFull || indexUnfit || deaf || n.upkeep.LogDamaged() || n.transfers.LacksStart()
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
