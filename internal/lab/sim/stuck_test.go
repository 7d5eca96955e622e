package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// The voter cannot read its log back while the others hold a unanimous election, and is whole again before it hears of that.
func TestAVoterThatWasStuckDuringAnElectionBelievesNoFormerHost(t *testing.T) {
	schedule(t, 3, func(w *world, holder *machine, followers []*machine) {
		moved, stuck := followers[0], followers[1]
		w.write(holder, 3)
		w.pass(1500 * ms) // it saves that they have committed
		w.stopForWork(w.machines)
		whole := stuck.drive.disk.Clone()
		stuck.damageRecord(w.ledger.last - 1)
		w.mend(w.machines)
		w.thin([]*machine{stuck}, 1, w.now+time.Minute) // so that no good copy reaches it
		w.write(holder, 1)

		comeBack := moved.leaveHost()
		w.write(holder, 2)
		if !stuck.process.said.LostData {
			w.failf("the schedule missed its mark: %s has read its log\n%s", stuck, w.describe())
		}
		w.stopForWork(w.machines)
		stuck.unflip(whole)
		comeBack()
		w.isolate(moved, stuck)
		w.pass(time.Second)
		w.expectNoCommit(stuck)
	}, func(p *plan) { p.segmentBytes = 1 << 20 })
}

// unflip puts the one flipped byte right, as if only reads of it had failed.
func (m *machine) unflip(whole *memdisk.Disk) {
	bad := m.past.flips[0]
	good, _ := (&machine{drive: drive{disk: whole}}).byteAt(bad.file, bad.offset)
	if err := m.drive.disk.FlipByte(bad.file, bad.offset, good^bad.wrong); err != nil {
		m.failf("%v", err)
	}
}
