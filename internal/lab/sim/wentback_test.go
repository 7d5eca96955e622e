package sim

import (
	"testing"
	"time"

	datafolder "github.com/weirlog/weir/internal/operator/folder"
)

// rollBackVolume takes the volume back to one of its snapshots, and keeps the marker.
func (m *machine) rollBackVolume(snapshot int) {
	m.spoil(true)
	m.drive.disk = m.past.backups[snapshot].disk.Clone()
}

func (m *machine) runAlone(length time.Duration) {
	m.isolate(m)
	m.pass(length)
	m.stopForWork([]*machine{m})
}

func (m *machine) vouchForFolder() {
	if err := datafolder.Vouch(m.drive.disk, m.name, m.simulated()); err != nil {
		m.failf("vouching for %s: %v", m, err)
	}
	m.spoil(true)
}

// Both holders of a write go back. Whatever happens to each after that, what its marker showed must not be forgotten.
func TestAMajorityThatIsKnownToHaveGoneBackElectsNobody(t *testing.T) {
	for name, then := range map[string]func(*machine){
		"nothing":                      func(*machine) {},
		"a kill before its first sync": func(m *machine) { m.runAlone(0) },
		"a later kill":                 func(m *machine) { m.runAlone(time.Second) },
		"a reboot": func(m *machine) {
			m.runAlone(time.Second)
			m.reboot()
		},
		"a newer snapshot": func(m *machine) {
			m.runAlone(time.Second)
			m.rollBackVolume(1)
		},
		"an empty folder, and the snapshot again": func(m *machine) {
			m.wipe()
			m.runAlone(time.Second)
			m.rollBackVolume(0)
		},
		"a copy that is vouched for": func(m *machine) {
			m.drive.disk = m.drive.disk.Copy()
			m.vouchForFolder()
		},
		"a copy that is started and then vouched for": func(m *machine) {
			m.drive.disk = m.drive.disk.Copy()
			m.runAlone(time.Second)
			m.reboot()
			m.runAlone(time.Second)
			m.vouchForFolder()
		},
	} {
		for _, trusting := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				scheduleSeeds(t, 1, (*world).found, 3, func(w *world, leader *machine, followers []*machine) {
					holders, missed := []*machine{leader, followers[0]}, followers[1]
					w.separate([]*machine{missed}, never)
					for range 2 {
						leader.backUp()
						followers[0].backUp()
						w.write(leader, 8)
					}
					w.stopForWork(holders)
					for _, m := range holders {
						m.rollBackVolume(0)
						then(m)
					}
					w.mend(w.machines)
					w.expectNoCommit(missed)
					w.recoverFrom(missed)
				}, func(p *plan) { p.trustOwnDisk = trusting })
			})
		}
	}
}

func TestAMajoritysRollbackCanBeUndone(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		holders := []*machine{leader, followers[0]}
		w.separate(followers[1:], never)
		leader.backUp()
		followers[0].backUp()
		w.write(leader, 2)
		w.stopForWork(holders)
		for _, m := range holders {
			m.backUp()
			m.rollBackVolume(0)
			for range 8 { // which takes the snapshot's counter past the original's
				m.runAlone(200 * ms)
			}
			m.rollBackVolume(1)
		}
	})
}

// Each is proved before the next goes back, and has had no time to save that.
func TestVotersThatGoBackInTurnNeedNoOperator(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, _ []*machine) {
		for _, m := range w.machines {
			m.backUp()
		}
		w.write(w.leader(), 2)
		for _, m := range w.machines {
			for _, other := range without(w.machines, m) {
				other.reboot()
			}
			m.rollBackVolume(0)
			w.mend(w.machines)
			for _, each := range w.machines {
				w.passWhile("it is not proved", func() bool { return each.process.node.Unproved() })
			}
		}
	})
}
