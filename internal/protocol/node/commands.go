package node

import (
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/leader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// loggedKeys keeps the line for a large import within what log collectors take.
const loggedKeys = 100

// logCommand leaves a line for an operator's command as it is applied. The text of
// a rejection is left out, since it may quote a secret that was typed as a name.
func logCommand(log *slog.Logger, applied state.Applied) {
	log = log.With("command", state.Kind(applied.Ran), "by", applied.By)
	if failure, failed := errors.AsType[*api.Error](applied.Err); failed {
		log.Info("an administrative command changed nothing", "reason", failure.Reason)
	} else {
		log.Info("an administrative command took effect", append([]any{"result", applied.Result.Message}, keysIn(applied.Ran)...)...)
	}
}

// keysIn names the public keys that a command registers, as attributes for its line.
func keysIn(c *api.Command) []any {
	gateways := c.AddGateways
	if r := c.RotateGateway; r != nil {
		gateways = []api.NewGateway{{Name: r.Name, PublicKey: r.PublicKey}}
	}
	if len(gateways) == 0 {
		return nil
	}
	var keys []string
	for _, g := range gateways[:min(len(gateways), loggedKeys)] {
		keys = append(keys, g.Name+" "+base64.StdEncoding.EncodeToString(g.PublicKey))
	}
	if rest := len(gateways) - len(keys); rest > 0 {
		keys = append(keys, fmt.Sprintf("and %d more, through %s", rest, gateways[len(gateways)-1].Name))
	}
	return []any{"keys", strings.Join(keys, ", ")}
}

// Command has the leader carry out a valid command, other than Found.
func (n *Node) Command(command *wire.Command, done func(api.CommandResult, error)) {
	n.commands.Forward(n.options.Now(), n.knownLeader().Name, command, done)
}

// Bar has the leader make sure that no further attempt at an ID commits.
func (n *Node) Bar(key record.Key, done func(error)) {
	n.Command(leader.BarRequest(key), func(_ api.CommandResult, err error) { done(err) })
}
