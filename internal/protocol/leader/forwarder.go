package leader

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
)

const commandTimeout = 10 * time.Second

var (
	errTooMany    = hint.Errorf(api.OverCapacity, hint.Election, "too many commands are under way")
	errLeaderLost = hint.Errorf(api.LeaderLost, hint.Election, "the leader changed, so the command may or may not take effect; it is safe to repeat")
)

// Forwarder is the other end of a command: it takes it from any validator to the
// leader, and waits for the answer.
type Forwarder struct {
	Random *rand.Rand
	Send   func(peer string, lane wire.Lane, m *wire.Message)

	sent []forwarded
}

type forwarded struct {
	request  uint64
	leader   string
	deadline time.Time
	done     func(api.CommandResult, error)
}

// Forward sends a command to the leader, whose name is empty if there is none.
func (f *Forwarder) Forward(now time.Time, leader string, command *wire.Command, done func(api.CommandResult, error)) {
	switch {
	case leader == "":
		done(api.CommandResult{}, hint.Errorf(api.NoLeader, hint.Election, "this validator knows of no leader"))
	case len(f.sent) >= maxCommands:
		done(api.CommandResult{}, errTooMany)
	default:
		request := f.Random.Uint64()
		f.sent = append(f.sent, forwarded{request, leader, now.Add(commandTimeout), done})
		f.Send(leader, wire.Bulk, &wire.Message{CommandRequest: &wire.CommandRequest{Request: request, Command: command}})
	}
}

// OnAnswer finishes a command.
func (f *Forwarder) OnAnswer(answer *wire.CommandAnswer) {
	f.sent = slices.DeleteFunc(f.sent, func(sent forwarded) bool {
		switch {
		case sent.request != answer.Request:
			return false
		case answer.Reason == "":
			sent.done(api.CommandResult{Message: answer.Message, KeyVersion: answer.KeyVersion, Deletes: answer.Deletes, Forgets: answer.Forgets}, nil)
		default:
			sent.done(api.CommandResult{}, &api.Error{Reason: api.Reason(answer.Reason), Message: answer.Message, Ticket: answer.Ticket})
		}
		return true
	})
}

// OnLeader gives up on the commands that went to another leader. While none is known, the last one may yet answer.
func (f *Forwarder) OnLeader(name string) {
	f.sent = slices.DeleteFunc(f.sent, func(sent forwarded) bool {
		replaced := name != "" && name != sent.leader
		if replaced {
			sent.done(api.CommandResult{}, errLeaderLost)
		}
		return replaced
	})
}

// Expire gives up on the commands that have had no answer for too long.
func (f *Forwarder) Expire(now time.Time) {
	for len(f.sent) > 0 && now.After(f.sent[0].deadline) {
		f.sent[0].done(api.CommandResult{}, hint.Errorf(api.TimedOut, hint.Election, "the command may or may not take effect; it is safe to repeat"))
		f.sent = f.sent[1:]
	}
}
