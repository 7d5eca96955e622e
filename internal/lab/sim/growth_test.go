package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func roomForNine(p *plan) {
	p.bound = api.Bound{MaxBacklog: 3 * p.bound.MaxBacklog, MaxBacklogBytes: 3 * p.bound.MaxBacklogBytes}
}

func (w *world) list(count int) {
	for range count {
		m := w.addMachine()
		m.start()
		w.insist(&api.Command{AddValidator: &api.AddValidator{Name: m.name, Address: m.address()}})
		w.await("it is listed", w.operator.busy)
	}
	w.pass(5 * time.Second)
}

func (w *world) expectVoters(voters, epochs int) {
	if c := w.ledger.state.Cluster(); c.Roster.Voters() != voters || len(c.Recoveries) != epochs {
		w.failf("want %d voters after %d new epochs, and there are %d after %d:\n%s", voters, epochs, c.Roster.Voters(), len(c.Recoveries), w.describe())
	}
}

// Their configurations go back too, so nothing tells the first three of the rest.
func TestSnapshotsFromBeforeAGrowthTakeNoWriteOfTheGrownClustersEpoch(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		founders := append([]*machine{leader}, followers...)
		for _, m := range founders {
			m.backUp()
		}
		w.list(6)
		w.expectVoters(4, 0)
		w.startLoad(w.now + 3*time.Second)
		w.pass(time.Second)
		w.allowGrowth()
		w.pass(10 * time.Second)
		w.expectVoters(9, 1)

		w.blackOut(never)
		for _, m := range founders {
			m.backUp()
			m.rollBackVolume(0)
		}
		w.branching = true // the three elect a leader, which the ledger would not allow
		w.isolate(founders...)
		c := w.newWrite(w.load.gateways[0])
		for range 10 {
			w.pass(500 * ms)
			w.submit(leader.process, c.attempt())
		}
		if w.pass(time.Second); c.position != 0 || !leader.process.node.Ingress.Ready() {
			w.failf("the write has position %d:\n%s", c.position, w.describe())
		}
		w.stopForWork(founders)
		for _, m := range founders {
			m.reboot()
			m.rollBackVolume(1)
		}
		w.branching = false
	}, roomForNine)
}

// The snapshots' term and index are ones that the grown log has used too, and its trim hides that the entries differ.
func TestSnapshotsThatWentOnAreCalledForkedBehindATrim(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		founders := append([]*machine{leader}, followers...)
		for _, m := range founders {
			m.backUp()
		}
		for range 5 {
			w.moveLeadTo(followers[0])
			w.moveLeadTo(leader)
		}
		w.write(leader, 70)
		w.list(4)
		w.allowGrowth()
		w.pass(10 * time.Second)
		w.expectVoters(7, 1)
		w.write(leader, 200)
		w.leader().process.trimThrough(250)
		w.pass(10 * time.Second)

		w.stopForWork(w.machines)
		for _, m := range founders {
			m.backUp()
			m.reboot()
			m.rollBackVolume(0)
		}
		w.branching = true
		w.isolate(founders...)
		w.pass(5 * time.Second)
		w.stopForWork(founders)
		w.mend(w.machines)
		w.pass(10 * time.Second)
		for _, m := range founders {
			if seen := w.machines[6].process.node.ForkedFrom(); !slices.Contains(seen, m.name) || m.process.node.Status().Epoch != api.FirstEpoch {
				w.failf("%s must be called forked, and keep its own state; the forked are %v:\n%s", m, seen, w.describe())
			}
		}
		w.stopForWork(w.machines)
		for _, m := range founders {
			m.reboot()
			m.rollBackVolume(1)
		}
		w.branching = false
	}, roomForNine)
}

func TestAGrowthsEpochOutlastsAFaultAtAnyMoment(t *testing.T) {
	scheduleSeeds(t, 20, (*world).found, 3, func(w *world, leader *machine, _ []*machine) {
		w.list(2)
		w.startLoad(w.now + 2*time.Second)
		w.passWhile("no epoch is due", func() bool {
			if w.chance(0.01) {
				w.allowGrowth()
			}
			return !w.ledger.state.Cluster().EpochDue
		})
		w.pass(w.between(0, 120*ms))
		if victim := w.leader(); victim != nil && w.chance(0.7) {
			w.separate([]*machine{victim}, w.now+3*time.Second)
		} else {
			w.blackOut(w.now + time.Second)
		}
		w.pass(3 * time.Second)
		w.healAll()
		w.expectVoters(5, 1)
	}, roomForNine)
}

// expectNoFork starts old folders on their own, configurations included, and offers them a write in the cluster's epoch.
func (w *world) expectNoFork(snapshots []*machine, honest ...*machine) {
	all := slices.Concat(snapshots, honest)
	w.blackOut(never)
	for _, m := range all {
		m.backUp()
	}
	for _, m := range snapshots {
		m.rollBackVolume(0)
	}
	w.branching = true
	w.isolate(all...)
	c := w.newWrite(w.load.gateways[0])
	for range 20 {
		w.pass(500 * ms)
		w.submit(snapshots[0].process, c.attempt())
	}
	if w.pass(time.Second); c.position != 0 {
		w.failf("the write has position %d:\n%s", c.position, w.describe())
	}
	w.stopForWork(all)
	for _, m := range all {
		m.reboot()
		m.rollBackVolume(len(m.past.backups) - 1)
	}
	w.branching = false
}

func (w *world) replace(old *machine) {
	w.list(1)
	w.removeAndStop(old)
}

func TestSnapshotsOfReplacedValidatorsTakeNoWrite(t *testing.T) {
	for replaced, epochs := range map[int]int{1: 0, 2: 1, 3: 1} {
		t.Run(fmt.Sprint(replaced), func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				founders := append(followers, leader)
				for _, m := range founders {
					m.backUp()
				}
				for _, old := range founders[:replaced] {
					w.replace(old)
				}
				back := min(replaced+1, 3) // one present voter may go back too
				w.expectNoFork(founders[:back], founders[back:]...)
				w.expectVoters(3, epochs)
			}, roomForNine)
		})
	}
}

func TestAVoterThatHasMissedAReplacementIsNoWitnessOfIt(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		old, away := followers[0], followers[1]
		leader.backUp()
		old.backUp()
		w.stopForWork([]*machine{away})
		w.replace(old)
		w.expectNoFork([]*machine{old, leader}, away)
		w.expectVoters(3, 1)
	}, roomForNine)
}

func TestReplacingAMinorityThatIsDownNeedsNoEpoch(t *testing.T) {
	schedule(t, 5, func(w *world, _ *machine, followers []*machine) {
		w.stopForWork(followers[:2])
		w.replace(followers[0])
		w.replace(followers[1])
		w.expectVoters(5, 0)
	}, roomForNine)
}

func (w *world) saysItAwaitsEpoch(m *machine) bool {
	return slices.ContainsFunc(w.leader().process.node.Status().Validators, func(v api.PeerStatus) bool {
		return v.Name == m.name && v.Leaving && strings.HasSuffix(v.Why, api.AwaitsEpochToLeave)
	})
}

func TestTheStatusSaysThatARemovalWaitsForAnEpoch(t *testing.T) {
	for name, prepare := range map[string]func(w *world, old, other *machine){
		"a dead one in the second replacement": func(w *world, old, other *machine) { w.replace(other); w.stopForWork([]*machine{old}) },
		"while another is down":                func(w *world, _, other *machine) { w.stopForWork([]*machine{other}) },
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
				old := followers[0]
				prepare(w, old, followers[1])
				w.list(1)
				w.removeAndStop(old) // which asks the status
				w.expectVoters(3, 1)
			}, roomForNine)
		})
	}
}
