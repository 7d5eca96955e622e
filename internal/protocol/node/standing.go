package node

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// standingWait outlasts an election, so that one does not pass for a lost majority.
const standingWait = 2 * time.Second

// Standing tells a restore or a forced recovery whether this validator's cluster works.
func (n *Node) Standing(done func(wire.Standing)) {
	n.Barrier(standingWait, func(working bool) {
		info := n.Info()
		done(wire.Standing{LogID: info.LogID, Epoch: info.Epoch, Working: working})
	})
}

func (n *Node) takesWrites() bool {
	return n.knownLeader().Name != "" && !state.AwaitsRejoins(n.State.Cluster())
}
