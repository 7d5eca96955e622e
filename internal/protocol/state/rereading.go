package state

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// trimmedText is all that the state remembers of a trim's result.
	trimmedText = "records deleted: %d; the log starts at position %d"
	rereading   = "the records are first read again from the archive; repeat the trim at once, and it goes on"
	afterStep   = ". So far, "
)

// TrimmedThrough is the trim point that a trim's result names.
func TrimmedThrough(result api.CommandResult) uint64 {
	deleted, first := uint64(0), uint64(1)
	_, _ = fmt.Sscanf(result.Message, trimmedText, &deleted, &first)
	return first - 1
}

// Spent reports whether a command has run under a ticket, so that a repeat only gets its answer.
func Spent(c *wire.Cluster, ticket *wire.Ticket) bool {
	return slices.ContainsFunc(c.PastCommands, func(p *wire.PastCommand) bool {
		return p.Ticket.GetEpoch() == ticket.Epoch && p.Ticket.Compare(ticket) == 0
	})
}

// ErrRereading answers a trim that waits for the archive to be read again. It takes the result of the step that was made, if any was.
func ErrRereading(step api.CommandResult) error {
	if step.Message == "" {
		return hint.Errorf(api.CatchingUp, hint.Election, rereading)
	}
	return hint.Errorf(api.CatchingUp, hint.Moment, "%s", rereading+afterStep+step.Message)
}

// TrimStep returns the message of the step in an ErrRereading.
func TrimStep(err error) (message string, made bool) {
	if answer, ok := errors.AsType[*api.Error](err); ok {
		return strings.CutPrefix(answer.Message, rereading+afterStep)
	}
	return "", false
}
