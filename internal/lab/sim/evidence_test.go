package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// These cases go beyond a minority of old disks, where only something outside the folders can show the loss.

func listEveryPeer(p *plan) {
	p.listsEveryPeer, p.bound = true, api.Bound{MaxBacklog: 3 * p.bound.MaxBacklog, MaxBacklogBytes: 3 * p.bound.MaxBacklogBytes}
}

func (w *world) grow(count int) (added []*machine) {
	for range count {
		m := w.addMachine()
		m.start()
		w.add(m)
		added = append(added, m)
	}
	return added
}

func TestFoldersFromBeforeAGrowthWaitForTheirConfiguredPeers(t *testing.T) {
	for name, c := range map[string]struct {
		added int
		harm  [3]func(*machine)
	}{
		"a snapshot and an empty disk": {2, [3]func(*machine){(*machine).rollBack, (*machine).wipe, (*machine).kill}},
		"three snapshots":              {4, [3]func(*machine){(*machine).rollBack, (*machine).rollBack, (*machine).rollBack}},
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				founders := append([]*machine{leader}, followers...)
				for _, m := range founders {
					m.backUp()
				}
				w.stopForWork(founders[2:])
				added := w.grow(c.added)
				w.write(leader, 2)
				w.stopForWork(w.machines)
				for i, m := range founders {
					c.harm[i](m)
					m.reboot()
				}
				w.isolate(founders...)
				w.expectNoCommit(leader)
				w.expectAwaited(leader, added...)
			}, listEveryPeer)
		})
	}
}

func TestAPeerThatWasNeverAddedHoldsAnElectionOnlyWhileItIsAway(t *testing.T) {
	for name, cure := range map[string]func(w *world, peer *machine){
		"it starts": func(w *world, peer *machine) { peer.start() },
		"it starts with a damaged checkpoint": func(w *world, peer *machine) {
			if _, err := peer.drive.disk.Create("state-checkpoint"); err != nil {
				w.failf("%v", err)
			}
			peer.start()
		},
		"it is done without": func(w *world, peer *machine) { w.vouch(w.machines[0], peer) },
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
				w.blackOut(w.now)
				peer := w.addMachine()
				w.pass(time.Second)
				w.expectAwaited(leader, peer)
				cure(w, peer)
				w.write(leader, 1)
				w.pass(time.Second)
				if named := leader.process.node.Status().Strangers; len(named) != 1 || named[0] != peer.name {
					w.failf("the status warns of %v", named)
				}
				w.blackOut(never)
				w.isolate(without(w.machines, peer)...)
				w.write(leader, 1)
			}, listEveryPeer)
		})
	}
}

func TestAMarkerThatNamesALostCommitStopsAnElection(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		holders, missed := shuffled(w.random, []*machine{leader, followers[0]}), followers[1]
		w.separate([]*machine{missed}, never)
		for _, m := range holders {
			m.backUp()
		}
		w.write(leader, 2)
		w.stopForWork(holders)
		for _, m := range holders {
			m.rollBackVolume(0)
		}
		holders[0].reboot()
		w.mend(w.machines)
		w.expectNoCommit(missed)
		w.recoverFrom(missed)
	})
}

func TestTheMarkerOfAReplacedDiskCondemnsNoLaterFolder(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, moved []*machine) {
		w.write(leader, 100)
		var returns []func()
		for _, m := range moved {
			first := m.marker
			returns = append(returns, func() { m.marker = first })
			m.reboot()
			m.wipe()
			w.healAll()
		}
		w.stopForWork(moved)
		for _, comeBack := range returns {
			comeBack()
		}
	})
}

func TestAPeerThatWasRemovedHoldsNobodyUp(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		removed, emptied := followers[0], followers[1]
		members := append(w.grow(1), leader, emptied)
		w.remove(removed)
		w.pass(2 * time.Second)
		w.recoverFrom(leader)
		w.ledger.joinEpoch = 0
		w.stopForWork([]*machine{removed})
		w.mend(members)
		w.write(leader, 1)
		w.await("every member is current", func() string { return firstObstacle(members, (*process).outOfPlace) })

		w.blackOut(never)
		emptied.wipe()
		w.mend(members)
		w.write(leader, 1)
	}, listEveryPeer)
}
