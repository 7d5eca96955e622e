package sim

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// canRollBack reports whether only a minority would then have old or lost disks: of the
// listed voters, and of each configuration that is still in use. Members may be changing.
func (m *machine) canRollBack() bool {
	var whole []uint64
	listed, wholeListed, knownThrough := 0, 0, m.ledger.applied().Index
	for _, other := range m.machines {
		member := m.ledger.roster().Member(other.name)
		if member != nil && !member.Replica || m.operator.adding[other.number] {
			listed++
		}
		id, commit := other.identity()
		if id == 0 || other == m || other.contested() || other.mayRelapse() {
			continue
		}
		if whole = append(whole, id); id == member.GetVoter() && !m.operator.removing[other.number] {
			wholeListed, knownThrough = wholeListed+1, min(knownThrough, commit)
		}
	}
	for _, c := range m.ledger.configsFrom(knownThrough) {
		for _, voters := range [][]uint64{c.Voters, c.VotersOutgoing} {
			lost := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return slices.Contains(whole, id) })
			if len(voters) > 0 && 2*len(lost) >= len(voters) {
				return false
			}
		}
	}
	return len(m.past.backups) > 0 && wholeListed > listed/2
}

// configsFrom returns the configuration at an index, and those that came after it.
func (l *ledger) configsFrom(index uint64) []config {
	configs := l.configs
	for len(configs) > 1 && configs[1].index <= index {
		configs = configs[1:]
	}
	return configs
}

// rollBack takes the volume back to a snapshot, or half the time the whole machine.
func (m *machine) rollBack() {
	m.tell("%s is rolled back", m)
	m.spoil(true)
	if m.drive.disk = m.oldBackup().Clone(); m.chance(0.5) {
		m.reboot()
	}
	if c := m.ledger.state.Cluster(); len(c.Conf.VotersOutgoing) > 0 || len(c.Conf.Learners) > 0 {
		m.reach("rollback during a change of members")
	}
}

func (w *world) rollBackInBlackout(victims []*machine, until time.Duration) {
	for _, m := range victims {
		m.past.backups = nil
		m.backUp()
	}
	w.at(min(until, w.now+w.around(200*ms)), func() {
		w.blackOut(until)
		for _, m := range victims {
			if m.canRollBack() {
				m.rollBack()
			}
		}
	})
}

// leaveAndReturn runs a snapshot of the volume on another host for a time. Then the first host
// comes back, whose marker still matches its own, older volume.
func (m *machine) leaveAndReturn(until time.Duration) {
	if m.process == nil || m.process.said == nil {
		return
	}
	// An old disk must be a minority of the voters at the time of its snapshot too.
	_, commit := m.identity()
	alone := len(m.ledger.configsFrom(commit)[0].Voters) == 1
	comeBack := m.leaveHost()
	m.at(min(until+m.around(500*ms), m.faultsEnd), func() {
		if !alone && m.canRollBack() {
			comeBack()
		}
	})
}

func (m *machine) savedStart() uint64 {
	local, err := wire.DecodeLocal(m.stored().Local)
	if err != nil {
		m.failf("reading %s's identity: %v", m, err)
	}
	return local.Start.GetId()
}

func (m *machine) leaveHost() (comeBack func()) {
	marker := m.marker
	m.reboot()
	start := m.savedStart() // its last pulse may have named one that it had yet to save
	m.backUp()
	left := m.past.backups[len(m.past.backups)-1]
	m.keepDown(m.now)
	return func() {
		m.tell("%s returns to its former host", m)
		m.past.backups = []backup{left}
		m.rollBack()
		m.marker, m.formerStart = marker, start
		m.keepDown(m.now)
	}
}
