package node

import (
	"errors"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/protocol/transfer"
	"github.com/weirlog/weir/internal/storage/record"
)

// repairPatience is how long peers that have trimmed less than the leader get
// to mend an entry that it no longer holds.
const repairPatience = 5 * time.Second

func (n *Node) newPlanner() *transfer.Planner {
	o := &n.options
	return &transfer.Planner{
		Fetcher: transfer.Fetcher{Now: o.Now, Random: o.Random, Send: n.send, Go: o.Host.Go},
		Log:     n.log, State: n.State, Peers: n.peers, Logger: o.Log, ReplaceState: n.replaceState, ReplaceLog: n.replaceLog,
		CheckPeer: func(theirs *wire.Checkpoint) error {
			err := state.CheckFormat(theirs)
			if err == nil {
				err = n.checkLineage(theirs)
			}
			if errors.Is(err, state.ErrNewerFormat) { // no other peer can do better
				n.Fail(err)
			}
			return err
		},
	}
}

func (n *Node) fetch(now time.Time) {
	n.server.Expire(now)
	trim, _ := n.retention.TrimPoint()
	n.transfers.Advance(now, transfer.Situation{
		Trimmed: trim.Index, Votes: n.votes() && n.reachesBase(), Spared: func() bool { return n.spared(now) },
		Index: n.index, Applied: n.applied.Index, Checkpointed: n.upkeep.Checkpointed, Busy: n.changingFolder() || n.peers.Self.RaftID == 0,
		CannotReach: func(base record.Mark) bool {
			return n.running() && !n.raft.Holds(base) && n.writer.Idle() ||
				n.replay.blockedAt != 0 && now.Sub(n.replay.blockedSince) > repairPatience
		},
	})
	n.Reader.SetLacksStart(n.transfers.MayLackStart())
}

// spared reports whether the cluster can do without this validator's vote, with no change of members under way.
func (n *Node) spared(now time.Time) bool {
	settled := n.State.Index() >= n.peers.Roster().GetIndex() && len(n.State.Cluster().GetConf().GetVotersOutgoing()) == 0
	return settled && n.othersAreAMajority(now)
}

// othersAreAMajority counts only the voters that are current.
func (n *Node) othersAreAMajority(now time.Time) bool {
	roster, current := n.peers.Roster(), 0
	for _, m := range roster.GetMembers() {
		if status := n.peerStatus(now, m); m.Name != n.options.Name && status.Voter && status.Current {
			current++
		}
	}
	return current >= roster.Majority()
}
