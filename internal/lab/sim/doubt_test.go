package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// garbleTail adds rubbish to a stopped machine's log.
func (m *machine) garbleTail() {
	err := disk.WithFile(m.drive.disk, m.lastSegment(), func(f disk.File, size int64) error {
		_, err := f.WriteAt([]byte(strings.Repeat("junk", memdisk.TearBytes)), size)
		return err
	})
	if err != nil {
		m.failf("garbling the log: %v", err)
	}
}

// blackOutAtCommit cuts all power as a new write is acknowledged. The victim's folder
// loses the changes to its names that were not synced.
func (w *world) blackOutAtCommit(through, victim *machine) {
	c := w.newWrite(w.load.gateways[0])
	for w.submit(through.process, c.attempt()); c.position == 0; {
		w.pass(ms / 10)
	}
	victim.kill()
	victim.drive.disk.ForgetUnsyncedNames()
	for _, m := range w.machines {
		m.losePower(never)
	}
}

func oneSegment(p *plan) { p.segmentBytes = 1 << 20 }

// Only the damaged validator and one that never had the write are back at first.
func TestABadBitAfterAPowerCutErasesNoWrite(t *testing.T) {
	for name, pickDamaged := range map[string]func(leader, follower *machine) *machine{
		"leader":   func(leader, _ *machine) *machine { return leader },
		"follower": func(_, follower *machine) *machine { return follower },
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				damaged, lagging := pickDamaged(leader, followers[0]), followers[1]
				w.cut([]*machine{lagging}, without(w.machines, lagging), never, wire.Control, wire.Bulk)
				w.blackOutAtCommit(leader, damaged)
				damaged.flipAt(damaged.lastSegment(), damaged.sizeOf(damaged.lastSegment())-45)
				for range 2 { // the second start finds the tail already cut off
					w.mend([]*machine{damaged, lagging})
					w.expectNoElection(10 * time.Second)
					if why := damaged.process.node.Status().Waiting; !strings.Contains(why, "only if all voters agree") {
						w.failf("the status says %q", why)
					}
					damaged.losePower(never)
				}
			}, oneSegment)
		})
	}
}

// Some disks leave rubbish in the sectors that a power cut interrupts.
func TestGarbledTailsEverywhereHealUnaided(t *testing.T) {
	for name, wiped := range map[string]int{"all intact": 0, "two wiped": 2} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
				w.blackOutAtCommit(leader, leader)
				for _, m := range w.machines {
					m.garbleTail()
				}
				for _, m := range followers[:wiped] {
					m.wipe()
				}
				w.healAll()
				// The doubt is over, so a bare majority is enough again.
				w.blackOut(w.now + time.Second)
				w.pass(time.Second)
				w.healMajority()
			}, oneSegment)
		})
	}
}
