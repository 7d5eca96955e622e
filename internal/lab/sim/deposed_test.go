package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// A paused leader wakes to a request before it hears that it has been deposed.
func TestADeposedLeaderAnswersNoCommandFromMemory(t *testing.T) {
	for name, request := range map[string]func(old *machine) (c *api.Command, ticketed bool){
		"a ticket": func(*machine) (*api.Command, bool) { return &api.Command{SetBound: &api.Bound{}}, false },
		"a preview": func(*machine) (*api.Command, bool) {
			return &api.Command{PreviewRetention: api.Retention{}.Change()}, false
		},
		"a move": func(old *machine) (*api.Command, bool) {
			return &api.Command{MoveLeader: &api.Named{Name: old.name}}, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule(t, 3, func(w *world, old *machine, followers []*machine) {
				asked, ticketed := request(old)
				c, ticket := w.newCommand(asked), api.NewTicket
				if ticketed {
					old.process.send(c, ticket, func(_ api.CommandResult, err error) { ticket = api.TicketIn(err) })
					w.pass(100 * ms)
				}
				until := w.now + 2*time.Second
				w.separate([]*machine{old}, until+time.Second)
				old.process.pause(until)
				w.write(followers[0], 1)

				var answers []api.Reason
				old.process.send(c, ticket, func(_ api.CommandResult, err error) { answers = append(answers, api.ReasonOf(err)) })
				if w.pass(until + 3*time.Second - w.now); len(answers) != 1 || answers[0] != api.NoLeader {
					w.failf("it answered %q", answers)
				}
			})
		})
	}
}

func TestALeaderThatCannotCommitStillTakesAMove(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.inject(faultNamed("hung disk"), w.machines, w.now+time.Second)
		w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
		var answer string
		w.try(leader.process, w.newCommand(&api.Command{MoveLeader: &api.Named{Name: followers[0].name}}),
			func(result api.CommandResult, _ error) { answer = result.Message })
		if w.pass(200 * ms); answer != "handing over to "+followers[0].name {
			w.failf("it answered %q", answer)
		}
	})
}

// Raft gives no read index until the leader has committed in its term.
func TestALeaderThatHasNeverCommittedStillTakesAMove(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		w.cut([]*machine{leader, followers[0]}, followers[1:], w.now+time.Second, wire.Bulk)
		for _, next := range []*machine{followers[0], leader} {
			w.try(w.leader().process, w.newCommand(&api.Command{MoveLeader: &api.Named{Name: next.name}}), nil)
			for deadline := w.now + 400*ms; w.leader() != next; w.pass(10 * ms) { // the others soon shun it
				if w.now > deadline {
					w.failf("%s was to lead, and %s does", next, w.leader())
				}
			}
		}
	})
}
