package leader

import (
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// JSON makes six bytes of each of these, so the entry would be more than a link carries.
func TestAnOversizedCommandIsNeitherForwardedNorProposed(t *testing.T) {
	command := &api.Command{RevokeGateway: &api.Named{Name: strings.Repeat("<", 1_500_000)}}
	if _, err := state.Guarded(command, nil, "0-2-1", &wire.Guard{}); api.ReasonOf(err) != api.TooLarge {
		t.Errorf("the validator that took it got %v", err)
	}

	stored, err := state.Encode(command) // as an earlier release forwards it
	if err != nil {
		t.Fatal(err)
	}
	stored.Guard = &wire.Guard{Ticket: &wire.Ticket{Term: 2, Serial: 1}}
	s, reason := &state.State{}, ""
	s.Restore(state.Snapshot{Checkpoint: &wire.Checkpoint{Cluster: healthy().Cluster}})
	l := New(time.Time{}, Options{
		Name: "a", Raft: &stuckRaft{}, State: s,
		Send: func(_ string, _ wire.Lane, m *wire.Message) { reason = m.CommandAnswer.Reason },
	})
	l.OnMessage(time.Time{}, "b", &wire.Message{CommandRequest: &wire.CommandRequest{Command: stored}})
	if len(l.commands) > 0 || reason != string(api.TooLarge) {
		t.Errorf("the leader answered %q, and took %d commands", reason, len(l.commands))
	}
}
