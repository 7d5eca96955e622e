package node

import (
	"errors"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// logCommand leaves a line for an operator's command as it is applied. The text of
// a rejection is left out, since it may quote a secret that was typed as a name.
func (n *Node) logCommand(applied state.Applied) {
	if applied.Ran == nil || !n.running() { // a replay at start-up was logged by the run before
		return
	}
	log := n.options.Log.With("command", state.Kind(applied.Ran), "by", applied.By)
	if failure, failed := errors.AsType[*api.Error](applied.Err); failed {
		log.Info("an administrative command changed nothing", "reason", failure.Reason)
	} else {
		log.Info("an administrative command took effect", "result", applied.Result.Message)
	}
}

// Command has the leader carry out a valid command, other than Found.
func (n *Node) Command(command *wire.Command, done func(api.CommandResult, error)) {
	n.commands.Forward(n.options.Now(), n.knownLeader().Name, command, done)
}
