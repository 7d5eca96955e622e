package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

func (w *world) addAgain(m *machine) {
	m.wipe()
	w.mend([]*machine{m})
	w.add(m)
}

func (w *world) add(m *machine) {
	w.insist(&api.Command{AddValidator: &api.AddValidator{Name: m.name, Address: m.address()}})
	w.awaitVote(m)
	w.pass(2 * time.Second)
}

func (w *world) awaitVote(m *machine) {
	w.await("it has a vote", func() string {
		if w.allowGrowth(); w.ledger.roster().Member(m.name).GetVoter() == 0 {
			return "it has none"
		}
		return ""
	})
}

func (w *world) removeAndStop(machines ...*machine) {
	for _, m := range machines {
		w.insist(&api.Command{RemoveValidator: &api.Named{Name: m.name}})
		listed, patience := func() bool { return w.ledger.roster().Member(m.name) != nil }, w.now+10*time.Second
		if w.passWhile("it is listed", func() bool { return listed() && w.now < patience }); listed() {
			if !w.saysItAwaitsEpoch(m) { // or an election could hide a stall
				w.failf("%s stays, and the leader does not ask for an epoch:\n%s", m.name, w.describe())
			}
			w.insist(&api.Command{Grow: true})
			w.passWhile("it is listed in a new epoch", listed)
		}
		w.pass(2 * time.Second)
		w.stopForWork([]*machine{m})
	}
}

func TestFoldersFromBeforeTheReturnOfNamesWaitForThose(t *testing.T) {
	schedule(t, 7, func(w *world, leader *machine, followers []*machine) {
		kept, returned := append([]*machine{leader}, followers[:2]...), without(w.machines, leader, followers[0], followers[1])
		w.removeAndStop(returned...)
		if named := leader.process.node.Status().Strangers; len(named) != len(returned) {
			w.failf("the status warns of %v", named)
		}
		for _, m := range kept {
			m.backUp()
		}
		for _, m := range returned {
			w.addAgain(m)
		}
		w.write(leader, 2)
		w.stopForWork(w.machines)
		for _, m := range kept {
			m.rollBack()
			m.reboot()
		}
		w.isolate(kept...)
		w.expectNoCommit(leader)
		w.expectAwaited(leader, returned...)
	})
}

func TestFoldersThatSawTwoPeersBeforeTheyJoinedWaitForThose(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		founders := slices.Clone(w.machines)
		for _, m := range founders {
			m.process.node.OnConfiguredPeers(map[string]string{"v4": "v4:1", "v5": "v5:1"})
		}
		w.pass(time.Second)
		leader.backUp()
		followers[0].backUp()
		w.stopForWork(followers[1:])
		added := w.grow(2)
		w.write(leader, 2)
		w.blackOut(never)
		leader.rollBack()
		followers[0].rollBack()
		w.isolate(founders...)
		w.expectNoCommit(leader)
		w.expectAwaited(leader, added...)
	}, listEveryPeer)
}

func TestFoldersThatListNewcomersWithNoVotesWaitForThose(t *testing.T) {
	for _, replica := range []bool{false, true} {
		schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
			founders, added := slices.Clone(w.machines), []*machine{w.addMachine(), w.addMachine()}
			for _, m := range added {
				w.insist(&api.Command{AddValidator: &api.AddValidator{Name: m.name, Address: m.address(), Replica: &replica}})
				w.await("it is listed", w.operator.busy)
			}
			w.pass(time.Second)
			leader.backUp()
			followers[0].backUp()
			w.stopForWork(followers[1:])
			for _, m := range added {
				m.start()
				w.insist(&api.Command{AddValidator: &api.AddValidator{Name: m.name, Address: m.address(), Replica: new(false)}})
				w.await("it may vote", w.operator.busy)
				w.awaitVote(m)
			}
			w.write(leader, 2)
			w.blackOut(never)
			leader.rollBack()
			followers[0].rollBack()
			w.isolate(founders...)
			w.expectNoCommit(leader)
			w.expectAwaited(leader, added...)
		}, listEveryPeer)
	}
}

func TestFoldersFromBeforeAReplacementWaitForTheNewcomer(t *testing.T) {
	for name, harm := range map[string]func(removed *machine){"the removed one is empty": (*machine).wipe, "it went back too": (*machine).rollBack} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				founders, missed, removed, added := slices.Clone(w.machines), followers[0], followers[1], w.addMachine()
				w.insist(&api.Command{AddValidator: &api.AddValidator{Name: added.name, Address: added.address()}})
				w.await("it is listed", w.operator.busy)
				w.pass(time.Second)
				leader.backUp()
				removed.backUp()
				w.stopForWork([]*machine{missed})
				added.start()
				w.passWhile("it has no vote", func() bool { return w.ledger.roster().Member(added.name).GetVoter() == 0 })
				w.removeAndStop(removed)
				w.write(leader, 2)
				w.blackOut(never)
				leader.rollBack()
				harm(removed)
				w.isolate(founders...)
				for _, m := range without(founders, removed) { // nobody edits the file of one that has left
					m.process.node.OnConfiguredPeers(map[string]string{leader.name: "", missed.name: "", added.name: ""})
				}
				w.expectNoCommit(leader)
				w.expectAwaited(leader, added)
				removed.wipe()
			}, listEveryPeer)
		})
	}
}

func TestAVoterThatHoldsAPromotionUnappliedWaitsForTheNewcomer(t *testing.T) {
	schedule(t, 4, func(w *world, leader *machine, followers []*machine) {
		founders, honest, added := slices.Clone(w.machines), followers[1], w.addMachine()
		w.insist(&api.Command{AddValidator: &api.AddValidator{Name: added.name, Address: added.address()}})
		w.await("it is listed", w.operator.busy)
		w.pass(time.Second)
		leader.backUp()
		followers[0].backUp()
		w.stopForWork(followers[2:])
		added.start()
		for leader.process.node.State.Cluster().Roster.Member(added.name).Voter == 0 {
			w.pass(ms / 10)
		}
		w.stopForWork([]*machine{honest})
		w.write(leader, 2)
		w.blackOut(never)
		leader.rollBack()
		followers[0].rollBack()
		w.isolate(founders...)
		if w.pass(100 * ms); honest.process.node.State.Cluster().Roster.Voters() != 4 {
			w.failf("the schedule missed its mark: %s knows of the commit", honest)
		}
		w.expectNoCommit(leader)
		w.expectAwaited(honest, added)
	}, listEveryPeer)
}

func TestALongTailOfAnOldTermOutweighsNoNewerMembers(t *testing.T) {
	schedule(t, 3, func(w *world, deposed *machine, others []*machine) {
		founders := slices.Clone(w.machines)
		for _, m := range others {
			m.backUp()
		}
		w.separate([]*machine{deposed}, never)
		for range 40 {
			w.submit(deposed.process, w.newWrite(w.load.gateways[0]).attempt())
			w.pass(2 * ms)
		}
		w.pass(time.Second)
		tail := deposed.process.said.LastIndex
		w.stopForWork([]*machine{deposed})
		added := w.grow(2)
		if w.write(others[0], 1); tail < w.ledger.roster().Index {
			w.failf("the schedule missed its mark: the tail ends at %d, before the growth at %d", tail, w.ledger.roster().Index)
		}
		w.blackOut(never)
		for _, m := range others {
			m.rollBack()
		}
		w.mend(w.machines)
		w.cut(added, added, never, wire.Control, wire.Bulk)
		w.expectNoCommit(founders[0])
	}, listEveryPeer, func(p *plan) { p.bound.MaxBacklog = 3000 })
}

func TestOfTwoReplicasOneIsEnoughAfterAPowerCut(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
		for range 2 {
			m := w.addMachine()
			m.start()
			w.insist(&api.Command{AddValidator: &api.AddValidator{Name: m.name, Address: m.address(), Replica: new(true)}})
			w.passWhile("it has not joined", func() bool { return !m.process.node.Current() })
		}
		w.blackOut(never)
		w.isolate(w.machines[:4]...)
		w.write(leader, 1)
	}, listEveryPeer)
}

func TestANameThatReturnsVoidsItsOlderCertificates(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		back := followers[0]
		w.removeAndStop(back)
		back.wipe()
		w.mend(w.machines)
		w.pass(time.Second)
		back.certified = 20 // while its links stand
		w.add(back)

		back.wipe()
		back.certified = 10
		w.mend(w.machines)
		w.pass(3 * time.Second)
		if phase, why := back.process.node.Status().Phase, leader.process.node.Status().Validators[back.number].Why; phase != api.PhaseEmpty || !strings.Contains(why, "certificate") {
			w.failf("with the removed certificate it is %s, and the leader says %q", phase, why)
		}
		back.kill()
		back.certified = 30
	})
}

func TestANameReturnsOnlyAtItsListedAddress(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		back := followers[0]
		w.removeAndStop(back)
		back.wipe()
		back.unlisted = true
		w.mend(w.machines)
		w.pass(time.Second)
		w.insist(&api.Command{AddValidator: &api.AddValidator{Name: back.name, Address: back.address()}})
		w.await("it is listed", w.operator.busy)
		if w.pass(3 * time.Second); back.process.node.Status().Phase != api.PhaseEmpty {
			w.failf("a process at another address got the log")
		}
		back.kill()
		back.unlisted = false
	})
}

func TestAMemberThatMissedTheReturnOfEveryOtherCatchesUp(t *testing.T) {
	schedule(t, 2, func(w *world, first *machine, followers []*machine) {
		replica := w.addMachine()
		replica.start()
		w.insist(&api.Command{AddValidator: &api.AddValidator{Name: replica.name, Address: replica.address(), Replica: new(true)}})
		w.passWhile("it has not joined", func() bool { return !replica.process.node.Current() })
		w.removeAndStop(first)
		w.stopForWork([]*machine{replica})
		w.addAgain(first)
		w.removeAndStop(followers[0])
		w.mend([]*machine{first, replica})
		w.write(replica, 1)
	}, listEveryPeer)
}

func TestARemovedValidatorKnowsNoPassThatCounts(t *testing.T) {
	schedule(t, 4, func(w *world, leader *machine, followers []*machine) {
		removed, p := followers[1], leader.process
		w.removeAndStop(followers[0])
		w.insist(&api.Command{RemoveValidator: &api.Named{Name: removed.name}})
		w.pass(5 * time.Second)
		known, said := removed.process.node.State.Cluster(), proto.CloneOf(removed.process.said)
		said.Pass = state.ShowPass(known, known.Passes[len(known.Passes)-1].Index, removed.name, leader.name)
		said.Roster = &wire.Roster{Index: 1 << 40, Members: []*wire.Member{{Name: removed.name, Address: removed.address()}}}
		p.onLoop(func() { p.node.OnMessage(removed.name, wire.Control, &wire.Message{Pulse: said}) })
		if w.pass(ms); len(p.node.Status().Validators) != 2 {
			w.failf("%s believed it", leader)
		}
	})
}

func TestANameReturnsOnlyWithANewCertificate(t *testing.T) {
	for name, before := range map[string]func(*world, *machine){
		"it ran at its removal": func(*world, *machine) {},
		"it was down":           func(w *world, m *machine) { w.stopForWork([]*machine{m}) },
		"it was renewed while its links stood": func(w *world, m *machine) {
			m.certified = 20
			m.process.node.OnCertificate(m.certified)
			w.pass(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				back := followers[0]
				back.kill()
				back.certified = 10
				w.healAll()
				before(w, back)
				w.removeAndStop(back)
				back.wipe()
				w.mend(w.machines)
				w.insist(&api.Command{AddValidator: &api.AddValidator{Name: back.name, Address: back.address()}})
				w.pass(8 * time.Second)
				if phase, why := back.process.node.Status().Phase, leader.process.node.Status().Validators[back.number].Why; phase != api.PhaseEmpty || !strings.Contains(why, "certs renew") {
					w.failf("with the removed certificate it is %s, and the leader says %q", phase, why)
				}
				back.certified++ // with no restart
			})
		})
	}
}
