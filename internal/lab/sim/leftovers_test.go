package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
)

func TestIDFilesThatOutliveTheirLogAreNotBelieved(t *testing.T) {
	for _, kept := range []string{"ids-tombstone", "ids-"} {
		t.Run(kept, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				w.stopForWork(followers[:1])
				w.write(leader, 70)
				if kept == "ids-tombstone" {
					leader.process.trimThrough(60)
				}
				w.pass(5 * time.Second)
				left := leader.drive.disk.Clone()
				if err := disk.RemoveMatching(left, func(name string) bool { return !strings.HasPrefix(name, kept) }); err != nil || left.Used() == 0 {
					w.failf("the schedule missed its mark: %d bytes are left, after %v", left.Used(), err)
				}
				w.recoverFrom(followers[0])
				leader.kill()
				leader.drive.disk = left
				w.healAll()
				w.moveLeadTo(leader)
				c := w.newWrite(w.load.gateways[0])
				for range 2 {
					w.submit(leader.process, c.attempt())
					w.write(leader, 3)
				}
			})
		})
	}
}

// A peer's checkpoint would let it copy the other branch, and keep the sealed IDs of its own.
func TestAForkedFolderThatLosesItsCheckpointTakesNoneOfAnotherBranch(t *testing.T) {
	afterALostBranch(t, func(_ *world, forked, _ *machine) { forked.process.trimThrough(25) }, func(w *world, forked *machine, others []*machine) {
		if w.stopForWork([]*machine{forked}); !forked.holdsFile("ids-tombstone") {
			w.failf("the schedule missed its mark: nothing is sealed")
		}
		for range 40 { // elections, which take the others' checkpoints past the start of its log
			w.stopForWork(others)
			w.mend(others)
			w.pass(time.Second)
		}
		w.pass(8 * time.Second)
		if err := forked.drive.disk.Remove("state-checkpoint"); err != nil {
			w.failf("%v", err)
		}
		w.mend(w.machines)
		if w.pass(20 * time.Second); !strings.Contains(forked.process.node.Status().Waiting, "move the folder aside") {
			w.failf("%s goes on with the IDs of writes that the log lacks:\n%s", forked, w.describe())
		}
	})
}
