//go:build extras

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestATrimRestoresServiceWithNoByteFree(t *testing.T) {
	for name, meanwhile := range map[string]func(*machine){
		"running":   func(*machine) {},
		"restarted": func(m *machine) { m.kill(); m.start() },
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
				// Trimming must be able to free the spare and room for the backlog.
				w.plan.payloadBytes = 20_000
				for leader.process.node.Status().Storage.LogBytes < 2*(spareBytes+w.plan.bound.MaxBacklogBytes) {
					w.write(leader, 1)
				}
				w.plan.payloadBytes = 50
				w.pass(time.Second)
				for _, m := range w.machines {
					m.drive.disk.SetCapacity(m.drive.disk.Used())
					meanwhile(m)
				}
				w.pass(3 * time.Second)
				w.insist(&api.Command{SetRetention: api.Retention{MaxBytes: 1}.Change()})
				w.write(leader, 1)
			})
		})
	}
}

func TestATrimCommitsOnANearlyFullFollowerBesideAHungOne(t *testing.T) {
	trimBesideAPoorDisk(t, func(m *machine) { m.drive.hungUntil = never })
}

func TestATrimCommitsOnANearlyFullFollowerBesideACrawlingOne(t *testing.T) {
	trimBesideAPoorDisk(t, func(m *machine) { m.crawl(12 * time.Second) })
}

func TestSyncsOfTwoSecondsBesideAFullDiskAreNoLackOfSpace(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		followers[0].nearlyFill()
		w.pass(time.Second)
		w.plan.syncDelay = 2 * time.Second
		w.offerFor(2*slowCapacity, 40*time.Second)
		if refused := w.report.Reached[string(api.NoSpace)]; refused > 0 {
			w.failf("%d writes were refused for lack of space", refused)
		}
		w.plan.syncDelay = 10 * ms
	}, slowDisks, func(p *plan) { p.evenSyncs, p.bound.MaxBacklogBytes = true, 1<<20 })
}

func trimBesideAPoorDisk(t *testing.T, harm func(*machine)) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		full, poor := followers[0], followers[1]
		harm(poor)
		w.write(leader, 100)
		w.pass(21 * time.Second)
		full.drive.disk.SetCapacity(full.drive.disk.Used() + spareBytes/4)
		w.pass(time.Second)
		w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
		if w.pass(time.Second); w.report.Reached[string(api.NoSpace)] == 0 {
			t.Error("a write was not refused for lack of space")
		}
		leader.process.trimThrough(80)
		if w.pass(3 * time.Second); w.ledger.state.Cluster().GetTrim().GetPosition() == 0 {
			w.failf("the trim has not committed\n%s", w.describe())
		}
		poor.drive.hungUntil, poor.drive.slowUntil = 0, 0
		w.write(leader, 1)
	})
}

func TestBadSectorsAreRepairedFromPeers(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.plan.payloadBytes = 5 * memdisk.SectorBytes
		w.write(leader, 20)
		w.pass(6 * time.Second) // for a checkpoint
		victim, spoiled := followers[0], uint64(0)
		id := victim.process.node.Status().RaftID
		victim.kill()
		names, err := victim.drive.disk.List()
		for _, name := range names {
			if inLog(name) && victim.sizeOf(name) > 4*memdisk.SectorBytes {
				err = errors.Join(err, victim.drive.disk.SpoilSector(name, 2*memdisk.SectorBytes))
				spoiled++
			}
		}
		if err = errors.Join(err, victim.drive.disk.SpoilSector("state-checkpoint", 0)); err != nil {
			w.failf("spoiling sectors: %v", err)
		}
		victim.start()
		w.write(victim, 1)
		w.pass(2 * time.Second)
		if status := victim.process.node.Status(); status.RaftID != id || status.Storage.Repairs < max(spoiled, 1) || status.Storage.Damaged > 0 {
			w.failf("Raft ID %s is now %s, with %+v", id, status.RaftID, status.Storage)
		}
	})
}

func TestTheScrubLeavesASlowDiskToTheWrites(t *testing.T) {
	t.Parallel()
	scheduleSeeds(t, 41, (*world).found, 3, func(w *world, leader *machine, _ []*machine) {
		w.plan.payloadBytes = 20_000
		w.write(leader, 300) // more than the page cache holds
		w.plan.payloadBytes, w.plan.bytesPerSecond = 50, 100_000
		for range 200 {
			w.pass(100 * ms)
			if queued := leader.drive.busyUntil - w.now; queued > time.Second {
				w.failf("a write would wait %v for the disk", queued)
			}
		}
	}, func(p *plan) { p.segmentBytes, p.indexSpan = 1<<20, 1024 })
}

// The old voters, of whom Raft needs a majority until the swap is over, have one only with a full disk.
func TestAValidatorRejoinsBesideAFullMinority(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		for _, m := range followers[:2] {
			m.drive.disk.SetCapacity(m.drive.disk.Used() + spareBytes/4)
		}
		leader.drive.slowUntil, leader.drive.slowBy = never, 30*ms
		w.pass(2 * time.Second)
		w.write(leader, 3)
		followers[2].wipe()
		followers[2].start()
		w.passUntil("changing members: PROMOTE")
		w.pass(time.Second)
		w.write(leader, 1)
	})
}
