package node

import (
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/leader"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/protocol/upkeep"
	"github.com/weirlog/weir/internal/storage/disk/reserve"
)

// fullLinkDelay is more than a busy link with room to spare adds to a round trip.
const fullLinkDelay = 25 * time.Millisecond

func (n *Node) newUpkeep(reserved *reserve.Reserve) *upkeep.Upkeep {
	o := &n.options
	return upkeep.New(upkeep.Options{
		Disk: o.Disk, Reserve: reserved, Log: n.log, State: n.State, Times: n.Reader, ReplayBytes: o.ReplayBytes,
		Go: o.Host.Go, Now: o.Now, Random: o.Random, Logger: o.Log, Fail: n.Fail,
		Rotate: func() { n.writer.Alone(n.log.Rotate, nil) },
		Trimmed: func() {
			if n.running() {
				n.raft.Trimmed(n.log.Base())
			}
		},
	})
}

func (n *Node) keepUp(now time.Time) {
	n.upkeep.MeasureSpace(now)
	// A validator that the majority can do without keeps half its spare, for the
	// index and the checkpoint that a trim needs.
	n.holdEntries = n.upkeep.Lacks(n.options.SpareBytes/2) && n.commitsWithoutThisDisk(now) ||
		n.upkeep.IndexNeedsTheDisk(now) && !n.shortOfSpace()
	s := upkeep.Situation{
		Rush: n.ingressView().Limiting, Replaying: n.replay.reading, Replacing: n.changingFolder(), Running: n.running(),
		Stalled: n.writer.Stalled() >= slowDisk, ShortOfSpace: n.shortOfSpace(), Leads: n.leading != nil,
		Behind: n.progress.behind(n.applied.Index), SyncDelay: n.writer.Delay(), IndexPastLog: n.indexPastLog(),
		Applied: n.applied, NeededByPeers: n.applied.Index, HasLeader: n.knownLeader().Name != "", Electing: n.progress.electing(),
	}
	n.writer.SpareElection(s.Electing)
	s.EmptySync = flow.FiguresOf(n.ingressView().RecentGrant(now)).Fixed
	s.TrimPoint, s.Horizon = n.retention.TrimPoint()
	s.Replica = n.reportedPhase() == api.PhaseReplica
	inPlace := n.votes() || s.Replica
	// Files that were set aside may take the room that it needs to catch up.
	s.MayDropAside = s.Running && (inPlace && n.raft.CaughtUp() || s.ShortOfSpace && n.othersAreAMajority(now))
	if cluster := n.State.Cluster(); cluster != nil {
		s.Stagger = n.stagger(cluster)
		s.Turn, s.TurnLeft = upkeep.TurnAt(n.options.TimeOfDay(), s.Stagger, len(cluster.Roster.Members), n.intactVoters(now)-state.Copies(cluster, cluster.Roster, nil))
	}
	// Keeping the log for a peer behind the trim point lets it catch up in one transfer.
	for _, p := range n.peers.Members(now) {
		s.NeededByPeers = min(s.NeededByPeers, p.Pulse.Applied.GetIndex())
	}
	n.Reader.SetRush(s.Rush && !s.ShortOfSpace, n.meter.Speed().Delay > fullLinkDelay) // a trim may be waiting for a backup
	n.upkeep.Advance(now, s)
	n.Reader.SetQuickFor(n.upkeep.QuickFor(now))
}

// commitsWithoutThisDisk reports whether the voters that acknowledge entries and have room are a majority. While the members
// change, Raft needs a majority of the old voters too, whom the roster no longer lists.
func (n *Node) commitsWithoutThisDisk(now time.Time) bool {
	withRoom := map[uint64]bool{}
	for _, p := range n.peers.Members(now) {
		withRoom[p.Pulse.RaftId] = !p.Pulse.ShortOfSpace && n.acknowledges(p)
	}
	suffice := func(voters []uint64) bool {
		lacking := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return withRoom[id] })
		return len(voters) == 0 || 2*len(lacking) < len(voters)
	}
	cluster := n.State.Cluster()
	conf := cluster.GetConf()
	if state.CommitsOnTooFew(cluster) { // answers need more than Raft does
		roomy := slices.DeleteFunc(slices.Clone(conf.GetVoters()), func(id uint64) bool { return !withRoom[id] })
		if len(roomy) < state.Copies(cluster, cluster.Roster, nil) {
			return false
		}
	}
	return n.votersWithRoom(now) >= n.peers.Roster().Majority() && suffice(conf.GetVoters()) && suffice(conf.GetVotersOutgoing())
}

// acknowledges reports whether commits can count on a peer. One that has no leader gets a timeout to find it,
// or each election would cost a full disk some of its spare.
func (n *Node) acknowledges(p *peers.Peer) bool {
	astray := n.takesWrites() && !p.Pulse.TakesWrites && n.progress.standstill() > n.peers.Timeout()
	return p.Pulse.TakesPart() && !astray && !leader.RoomUnusable(p.SyncDelay(), n.syncDelayOf(n.knownLeader().Name))
}

// shortOfSpace is true if the disk could not take the whole backlog and still
// keep its spare.
func (n *Node) shortOfSpace() bool {
	return n.upkeep.Lacks(n.options.SpareBytes + min(n.State.Cluster().GetMaxBacklogBytes(), math.MaxInt64-n.options.SpareBytes))
}
