package node

import (
	"errors"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// ErrSuperseded stops a validator that has met a later epoch of its log.
var ErrSuperseded = errors.New("the cluster has been recovered by force since this folder was in use, so it may hold " +
	"writes that the log has lost: move the folder aside, and start the validator with an empty one. " +
	"If no recovery was meant, stop the validator that was restored, and start this one again as it is")

// standingWait outlasts an election, so that one does not pass for a lost majority.
const standingWait = 2 * time.Second

// Standing tells a restore or a forced recovery whether this validator's cluster works.
func (n *Node) Standing(done func(wire.Standing)) {
	n.Barrier(standingWait, func(working bool) {
		info := n.Info()
		done(wire.Standing{LogID: info.LogID, Epoch: info.Epoch, Working: working})
	})
}
