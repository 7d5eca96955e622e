package leader

import (
	"crypto/sha256"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// stuckRaft leads term 2, and commits nothing.
type stuckRaft struct {
	Raft
	proposed uint64
}

func (*stuckRaft) Term() uint64      { return 2 }
func (*stuckRaft) Established() bool { return false }

func (*stuckRaft) ConfirmLeader(_ time.Time, done func(bool)) { done(true) }

func (r *stuckRaft) Propose([]byte) (index uint64, ok bool) {
	r.proposed++
	return r.proposed, true
}

func TestAMoveNeedsNoCommitAndKeepsTheOrderOfTickets(t *testing.T) {
	s, raft := &state.State{}, &stuckRaft{}
	cluster := healthy().Cluster
	cluster.Tokens = []*wire.Token{{Name: "founder", Role: string(api.RoleAdmin)}}
	s.Restore(state.Snapshot{Checkpoint: &wire.Checkpoint{Cluster: cluster}})
	var answer string
	l := New(time.Time{}, Options{
		Name: "a", Raft: raft, State: s, Log: slog.New(slog.DiscardHandler),
		View: func(time.Time) View { return *healthy() },
		Send: func(_ string, _ wire.Lane, m *wire.Message) { answer = m.CommandAnswer.Message },
	})
	l.tickets = tickets{key: make([]byte, sha256.Size), last: 9 << sealBits}
	move := func(to string) *api.Command { return &api.Command{MoveLeader: &api.Named{Name: to}} }
	const c, d = 3, 4
	for _, step := range []struct {
		when, ticket, by string
		command          *api.Command
		answer           string // a part of it; empty if it waits for the log
		to, entries      uint64
	}{
		{"the ticket was never issued", "0-2-0", "founder", move("c"), "no such ticket", 0, 0},
		{"the ticket is of an earlier term", "0-1-1", "founder", move("c"), "", 0, 0},
		{"another command waits", "0-2-2", "founder", &api.Command{RemoveToken: &api.Named{Name: "x"}}, "", 0, 0},
		{"that one is later", "0-2-1", "founder", move("c"), "send the command again", 0, 0},
		{"the token is gone", "0-2-3", "x", move("c"), "token was removed", 0, 0},
		{"no voter has the name", "0-2-4", "founder", move("z"), "no such voter", 0, 0},
		{"all is in order", "0-2-6", "founder", move("c"), "handing over to c", c, 1},
		{"a later move came first", "0-2-5", "founder", move("d"), "a later command about the leader", c, 1},
		{"the operator thinks again", "0-2-7", "founder", move("d"), "handing over to d", d, 1},
	} {
		stored, err := state.Guarded(step.command, nil, step.ticket, &wire.Guard{By: step.by})
		if err != nil {
			t.Fatal(err)
		}
		if ticket := stored.Guard.Ticket; ticket.Serial != 0 {
			ticket.Serial = l.tickets.serial(ticket.Serial, stored)
		}
		first := time.Unix(1, 0)
		for _, now := range []time.Time{first, first.Add(time.Second)} { // the repeat changes nothing
			answer = ""
			l.OnMessage(now, "b", &wire.Message{CommandRequest: &wire.CommandRequest{Command: stored}})
			l.answerQuestions(now)
			if !strings.Contains(answer, step.answer) || step.answer == "" && answer != "" ||
				l.handover.to != step.to || l.handover.began.After(first) || raft.proposed != step.entries {
				t.Fatalf("when %s: got %q, %+v and %d entries", step.when, answer, l.handover, raft.proposed)
			}
		}
	}
}
