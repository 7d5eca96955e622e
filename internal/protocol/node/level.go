package node

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// raiseLevel proposes the highest level that every member reads, if the log is below it.
func (n *Node) raiseLevel(now time.Time) {
	level := n.levelOfAll(now)
	if level <= n.State.Level() || n.applied.Index < n.reign.levelChange {
		return
	}
	data, err := proto.Marshal(&wire.Command{RaiseLevel: uint32(level)})
	if err != nil {
		n.fail(err)
		return
	}
	if index, ok := n.raft.Propose(record.CommandData(data)); ok {
		n.reign.levelChange = index
		n.options.Log.Info("every member reads a newer format, so the log moves to it; older releases can no longer read the log", "level", level)
	}
}

// levelOfAll is the highest level that every member reads, voter or not. A member out
// of reach may have gone back to an older release, so what it said before does not count.
func (n *Node) levelOfAll(now time.Time) record.Level {
	level := n.options.Reads
	for _, m := range n.State.Cluster().Roster.Members {
		if m.Name == n.options.Name {
			continue
		}
		p := n.peers.Named(m.Name)
		if !n.peers.Reachable(now, p) {
			return record.Level1
		}
		level = min(level, p.Pulse.Reads())
	}
	return level
}
