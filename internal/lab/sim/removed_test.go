package sim

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func (w *world) remove(m *machine) {
	w.insist(&api.Command{RemoveValidator: &api.Named{Name: m.name}})
	w.passUntil("changing members: REMOVE")
	w.pass(time.Second)
}

// Each of these would harm a validator that believed it. The run's own checks show that none does.
func TestARemovedValidatorIsNotBelieved(t *testing.T) {
	for name, alter := range map[string]func(said *wire.Pulse, to *process){
		"a later epoch": func(said *wire.Pulse, _ *process) { said.Epoch++ },
		"a trim":        func(said *wire.Pulse, to *process) { said.Trim = to.said.Applied },
		"a later start": func(said *wire.Pulse, to *process) {
			said.LaterStart = &wire.Start{RaftId: to.said.RaftId, Entry: &wire.Mark{Term: 1 << 40}}
		},
		"other members": func(said *wire.Pulse, _ *process) {
			said.Roster = &wire.Roster{Index: 1 << 40, Members: []*wire.Member{{Name: "v9", Address: "v9:1"}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
				removed, restarted := followers[0], followers[1]
				w.write(leader, 40)
				w.remove(removed)
				restarted.kill()
				restarted.start()
				w.pass(time.Second)
				for _, m := range []*machine{leader, restarted} {
					p, said := m.process, proto.CloneOf(removed.process.said)
					alter(said, p)
					for range 20 {
						p.onLoop(func() { p.node.OnMessage(removed.name, wire.Control, &wire.Message{Pulse: said}) })
						w.pass(10 * ms)
					}
					if s := p.node.Status(); m.process != p || p.said.Start.Entry.GetIndex() != 0 || !s.Ready || len(s.Validators) != 4 || p.said.Trim.GetIndex() != 0 {
						w.failf("%s believed it:\n%s", m, w.describe())
					}
				}
			})
		})
	}
}

func TestARemovedValidatorIsToldOnlyThatUntilItIsAddedAgain(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		removed, other := followers[0], followers[1]
		removed.kill()
		w.remove(removed)
		removed.start()
		w.pass(time.Second)
		if p := removed.process; p.node.Status().Phase != api.PhaseRemoved || p.heard[leader.number].Applied != nil {
			w.failf("it is %s, and has heard %v", p.node.Status().Phase, p.heard[leader.number])
		}
		w.insist(&api.Command{AddValidator: &api.AddValidator{Name: removed.name, Address: removed.address()}})
		w.passUntil("changing members: PROMOTE")
		w.pass(time.Second)
		leader.kill()
		w.write(other, 1)
	})
}

// The voter that is away would go on ignoring that name, though it might need its vote.
func TestARemovedNameIsNotAddedAgainWhileAVoterIsAway(t *testing.T) {
	schedule(t, 4, func(w *world, leader *machine, followers []*machine) {
		removed, away := followers[0], followers[1]
		w.remove(removed)
		w.separate([]*machine{away}, w.now+2*time.Second)
		for _, want := range []api.Reason{api.Rejected, ""} {
			got := api.TimedOut
			w.pass(1500 * ms)
			add := w.newCommand(&api.Command{AddValidator: &api.AddValidator{Name: removed.name, Address: removed.address()}})
			w.try(leader.process, add, func(_ api.CommandResult, err error) { got = api.ReasonOf(err) })
			if w.pass(time.Second); got != want {
				w.failf("the addition got %q, want %q", got, want)
			}
		}
	})
}

// A voter can also die between the command's ticket and its commit.
func TestANameThatIsBackVotesOnlyOnceEveryVoterHasStoredThat(t *testing.T) {
	for name, c := range map[string]struct {
		diesAfter time.Duration
		votes     bool
	}{"it missed the addition": {0, false}, "it stored the addition": {2 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule(t, 4, func(w *world, leader *machine, followers []*machine) {
				back, away := followers[0], followers[1]
				w.remove(back)
				back.losePower(never)
				w.pass(time.Second)
				w.try(leader.process, w.newCommand(&api.Command{AddValidator: &api.AddValidator{Name: back.name, Address: back.address()}}), nil)
				w.withhold([]*machine{away}, w.now+time.Second)
				w.pass(100*ms + c.diesAfter)
				away.losePower(never)
				w.mend([]*machine{back})
				w.pass(5 * time.Second)
				m := leader.process.node.State.Cluster().Roster.Member(back.name)
				if waiting := back.process.node.Status().Waiting; m == nil || (m.Voter != 0) != c.votes || !c.votes && !strings.Contains(waiting, away.name) {
					w.failf("%s is listed as %v, and says %q", back, m, waiting)
				}
			})
		})
	}
}

func TestTheStatusSaysThatAMemberTakesThisOneForRemoved(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		p, behind := leader.process, followers[0]
		dismissal := proto.CloneOf(behind.process.said)
		dismissal.Phase, dismissal.ReadsLevel = "", 0
		var why string
		p.onLoop(func() {
			p.node.OnMessage(behind.name, wire.Control, &wire.Message{Pulse: dismissal})
			for _, v := range p.node.Status().Validators {
				if v.Name == behind.name {
					why = v.Why
				}
			}
		})
		if w.pass(time.Second); !strings.Contains(why, "was removed") {
			t.Errorf("the status says %q", why)
		}
	})
}

// Only the dead leader had seen every voter store the name's return.
func TestAReplicaUnderANameThatIsBackCanReplaceADeadLeader(t *testing.T) {
	schedule(t, 4, func(w *world, leader *machine, followers []*machine) {
		back := followers[0]
		add := func(through *machine, replica bool) {
			w.try(through.process, w.newCommand(&api.Command{AddValidator: &api.AddValidator{Name: back.name, Address: back.address(), Replica: &replica}}), nil)
			w.pass(5 * time.Second)
		}
		w.remove(back)
		back.wipe()
		back.start()
		w.pass(time.Second)
		add(leader, true)
		leader.kill() // which closes its links, so that no pulse of it lingers
		w.write(followers[1], 1)
		add(followers[1], false)
		if m := w.ledger.roster().Member(back.name); m.GetVoter() == 0 {
			w.failf("%s is listed as %v", back, m)
		}
	})
}

// The member was down during the removal, and hears the removed validator first.
func TestAStartingMemberYieldsToNoOtherEpoch(t *testing.T) {
	schedule(t, 4, func(w *world, leader *machine, followers []*machine) {
		removed, late := followers[0], followers[1]
		late.losePower(never)
		w.remove(removed)
		said := proto.CloneOf(leader.process.said)
		said.Epoch, said.TakesWrites = said.Epoch+1, false
		removed.losePower(never)
		w.inject(faultNamed("pause"), []*machine{leader, followers[2]}, w.now+1500*ms)
		w.mend([]*machine{late})
		p := late.process
		p.onLoop(func() { p.node.OnLinkUp(removed.name) })
		for range 100 {
			p.onLoop(func() { p.node.OnMessage(removed.name, wire.Control, &wire.Message{Pulse: said}) })
			w.pass(50 * ms)
		}
		if late.process != p || !p.node.Current() {
			w.failf("%s believed it:\n%s", late, w.describe())
		}
	})
}
