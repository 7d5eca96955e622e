package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	datafolder "github.com/weirlog/weir/internal/operator/folder"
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

func (m *machine) flipLastRecord(badBytes int64) {
	for i := range badBytes {
		m.flipAt(m.lastSegment(), m.sizeOf(m.lastSegment())-45-i)
	}
}

func oneSegment(p *plan) { p.segmentBytes = 1 << 20 }

// Only the damaged validator and one that never had the write are back at first.
func TestBadBitsAfterAPowerCutEraseNoWrite(t *testing.T) {
	for name, c := range map[string]struct {
		inLeader bool
		badBytes int64
		says     string
	}{
		"one in the leader": {true, 1, "with their data intact"}, "one in a follower": {false, 1, "with their data intact"},
		"two in the leader": {true, 2, "only if all voters agree"}, "two in a follower": {false, 2, "only if all voters agree"},
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				damaged, lagging := followers[0], followers[1]
				if c.inLeader {
					damaged = leader
				}
				w.cut([]*machine{lagging}, without(w.machines, lagging), never, wire.Control, wire.Bulk)
				w.blackOutAtCommit(leader, damaged)
				damaged.flipLastRecord(c.badBytes)
				for range 2 { // the second start finds the tail already cut off
					w.mend([]*machine{damaged, lagging})
					w.expectNoElection(10 * time.Second)
					if why := damaged.process.node.Status().Waiting; !strings.Contains(why, c.says) {
						w.failf("the status says %q", why)
					}
					damaged.losePower(never)
				}
			}, oneSegment)
		})
	}
}

// The write's other holder has given up its Raft ID, so it cannot refuse a shorter log.
func TestAVoteInDoubtDoesNotCountBesideAMovedFolder(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		damaged, lagging := followers[0], followers[1]
		w.cut([]*machine{lagging}, without(w.machines, lagging), never, wire.Control, wire.Bulk)
		w.blackOutAtCommit(leader, damaged)
		damaged.flipLastRecord(2)
		leader.spoil(false)
		leader.drive.disk = leader.drive.disk.Copy()
		w.mend(w.machines)
		w.expectNoElection(10 * time.Second)

		w.stopForWork([]*machine{leader})
		if err := datafolder.Vouch(leader.drive.disk, leader.name, w.simulated()); err != nil {
			w.failf("vouching: %v", err)
		}
	}, oneSegment)
}

// Some disks leave rubbish in the sectors that a power cut interrupts.
func TestGarbledTailsEverywhereHealUnaided(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, _ []*machine) {
		w.blackOutAtCommit(leader, leader)
		for _, m := range w.machines {
			m.garbleTail()
		}
		w.healAll()
		// The doubt is over, so a bare majority is enough again.
		w.blackOut(w.now + time.Second)
		w.pass(time.Second)
		w.healMajority()
	}, oneSegment)
}
