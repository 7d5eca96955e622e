package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	datafolder "github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// cutTornWrite does what a start would. Rubbish in the place of such a write's end is damage to that write, and no garbled tail.
func (m *machine) cutTornWrite() {
	log, _, err := logstore.Open(m.drive.disk, logstore.Options{SectorBytes: memdisk.TearBytes})
	if err == nil {
		err = log.Close()
	}
	if err != nil {
		m.failf("opening the log: %v", err)
	}
}

// garbleTail adds rubbish to a stopped machine's log.
func (m *machine) garbleTail() {
	m.past.logFlipped = true
	m.extendLog([]byte(strings.Repeat("junk", memdisk.TearBytes)))
}

func (m *machine) extendLog(with []byte) {
	err := disk.WithFile(m.drive.disk, m.lastSegment(), func(f disk.File, size int64) error {
		_, err := f.WriteAt(with, size)
		return err
	})
	if err != nil {
		m.failf("extending the log: %v", err)
	}
}

// blackOutAtCommit cuts all power as a new write is acknowledged. The victims' folders
// lose the changes to their names that were not synced. It returns where the first one's log ended before.
func (w *world) blackOutAtCommit(through *machine, victims ...*machine) (end int64) {
	end = victims[0].sizeOf(victims[0].lastSegment())
	c := w.newWrite(w.load.gateways[0])
	for w.submit(through.process, c.attempt()); c.position == 0; {
		w.pass(ms / 10)
	}
	for _, victim := range victims {
		victim.kill()
		victim.drive.disk.ForgetUnsyncedNames()
	}
	for _, m := range w.machines {
		m.losePower(never)
	}
	return end
}

// blackOutAtRest cuts all power once every disk has a new write. Bytes that were added to a half-written one would be damage inside it.
func (w *world) blackOutAtRest(through *machine) {
	w.write(through, 1)
	w.pass(50 * ms)
	w.blackOut(never)
}

func (m *machine) flipLastRecord(badBytes int64) {
	for i := range badBytes {
		m.flipAt(m.lastSegment(), m.sizeOf(m.lastSegment())-45-i)
	}
}

// obliterateFrom leaves rubbish from an offset of the log's last file on.
func (m *machine) obliterateFrom(offset int64) {
	for at := offset; at < m.sizeOf(m.lastSegment()); at++ {
		m.flipAt(m.lastSegment(), at)
	}
}

func oneSegment(p *plan) { p.segmentBytes = 1 << 20 }

// Only the damaged validator and one that never had the write are back at first.
func TestBadBitsAfterAPowerCutEraseNoWrite(t *testing.T) {
	for name, c := range map[string]struct {
		inLeader bool
		badBytes int64 // zero for all
		says     string
	}{
		"one in the leader": {true, 1, "with their data intact"}, "one in a follower": {false, 1, "with their data intact"},
		"two in the leader": {true, 2, "with their data intact"}, "two in a follower": {false, 2, "with their data intact"},
		"all in the leader": {true, 0, "waits for every one"}, "all in a follower": {false, 0, "waits for every one"},
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				damaged, lagging := followers[0], followers[1]
				if c.inLeader {
					damaged = leader
				}
				w.cut([]*machine{lagging}, without(w.machines, lagging), never, wire.Control, wire.Bulk)
				if end := w.blackOutAtCommit(leader, damaged); c.badBytes == 0 {
					damaged.obliterateFrom(end)
				}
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
func TestAVoteWithItsTailCutDoesNotCountBesideAMovedFolder(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		damaged, lagging := followers[0], followers[1]
		w.cut([]*machine{lagging}, without(w.machines, lagging), never, wire.Control, wire.Bulk)
		damaged.obliterateFrom(w.blackOutAtCommit(leader, damaged))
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

// Some disks leave rubbish in the sectors that a power cut interrupts. Here every majority has a sound log in it.
func TestGarbledTailsHealUnaidedUnlessTheyCouldHideAWrite(t *testing.T) {
	for validators, garbled := range map[int]int{2: 1, 3: 1, 4: 2, 5: 2} {
		t.Run(fmt.Sprint(garbled, " of ", validators), func(t *testing.T) {
			t.Parallel()
			schedule(t, validators, func(w *world, leader *machine, followers []*machine) {
				w.blackOutAtCommit(leader, leader)
				for _, m := range append(followers[:garbled-1:garbled-1], leader) {
					m.garbleTail()
				}
				w.healAll()
				// The cut tail is made up for, so a bare majority is enough again.
				w.blackOut(w.now + time.Second)
				w.pass(time.Second)
				w.healMajority()
			}, oneSegment)
		})
	}
}

func TestASoleVoterGoesOnAfterRubbishThatWasNeverAWrite(t *testing.T) {
	schedule(t, 2, func(w *world, leader *machine, followers []*machine) {
		w.remove(followers[0])
		followers[0].losePower(never)
		w.blackOutAtCommit(leader, leader)
		leader.garbleTail()
		w.mend([]*machine{leader})
		w.write(leader, 1)
		// The checks at the end read pulses, which need a peer.
		followers[0].wipe()
		w.try(leader.process, w.newCommand(&api.Command{AddValidator: &api.AddValidator{Name: followers[0].name, Address: followers[0].address()}}), nil)
		w.pass(time.Second)
	}, oneSegment, trustOwnDisks)
}

// The one sound log never had the write, so it would agree to any leader.
func TestGarbledTailsOnAMajorityStopTheCluster(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		holder, lagging := followers[0], followers[1]
		w.cut([]*machine{lagging}, without(w.machines, lagging), never, wire.Control, wire.Bulk)
		w.pass(200 * ms)
		end := holder.sizeOf(holder.lastSegment())
		leader.obliterateFrom(w.blackOutAtCommit(leader, leader, holder))
		holder.obliterateFrom(end)
		w.mend(w.machines)
		w.expectNoElection(10 * time.Second)
		if why := holder.process.node.Status().Waiting; !strings.Contains(why, "weir recover") {
			w.failf("the status says %q", why)
		}
		w.recoverFrom(holder)
	}, oneSegment)
}

// A majority have lost data, so to go on would erase the write.
func TestRubbishInEveryCopyOfAWriteStopsTheCluster(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.cut(followers[1:], without(w.machines, followers[1]), never, wire.Control, wire.Bulk)
		w.blackOutAtCommit(leader, leader)
		followers[0].drive.disk.ForgetUnsyncedNames()
		leader.flipLastRecord(12)
		followers[0].flipLastRecord(12)
		w.mend(w.machines)
		w.expectNoElection(10 * time.Second)
		w.recoverFrom(followers[1])
	}, oneSegment)
}

// The rubbish may be all that is left of a write that only the wiped folders held too.
func TestGarbledTailsBesideTwoWipedFoldersElectNobody(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		w.cut(followers[2:], without(w.machines, followers[2:]...), never, wire.Control, wire.Bulk)
		leader.obliterateFrom(w.blackOutAtCommit(leader, leader))
		followers[0].wipe()
		followers[1].wipe()
		for _, m := range followers[2:] {
			m.cutTornWrite()
			m.garbleTail()
		}
		w.mend(w.machines)
		w.expectNoElection(10 * time.Second)
		w.recoverFrom(leader)
	}, oneSegment)
}

func TestTornTailsBesideTwoWipedFoldersHealUnaided(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		w.blackOutAtRest(leader)
		for _, m := range w.machines {
			m.extendLog(make([]byte, 2*memdisk.TearBytes))
		}
		followers[0].wipe()
		followers[1].wipe()
		w.healAll()
		w.blackOut(w.now + time.Second)
		w.pass(time.Second)
		w.healMajority()
	}, oneSegment)
}

func (w *world) recoverFrom(survivor *machine) {
	w.stopForWork(w.machines)
	w.ledger.beginEpoch(w.forceRecovery([]*machine{survivor}))
}

func TestNoDiskIsSparedWhileAPowerCutCouldBringBackAnothersTailCut(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		m := followers[0]
		m.kill()
		m.garbleTail()
		log, found, err := logstore.Open(m.drive.disk, logstore.Options{SectorBytes: memdisk.TearBytes})
		if err != nil || !found.TailCut {
			w.failf("the schedule missed its mark: %+v, %v", found, err)
		}
		m.drive.disk.CrashAt(2) // between the removal and its sync
		if log.ClearTailCut() == nil {
			w.failf("the schedule missed its mark: the removal was synced")
		}
		m.drive.disk.Restart()
		if w.canSpare(leader) {
			w.failf("a second disk of three may be destroyed")
		}
		if err := m.drive.disk.SyncDir(); err != nil || !w.canSpare(leader) {
			w.failf("no disk can be spared after a sync that gave %v", err)
		}
	}, oneSegment)
}

func TestGarbledTailsEverywhereStopTheCluster(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, _ []*machine) {
		w.blackOutAtRest(leader)
		for _, m := range w.machines {
			m.garbleTail()
		}
		w.mend(w.machines)
		w.expectNoElection(10 * time.Second)
		w.recoverFrom(leader)
	}, oneSegment)
}
