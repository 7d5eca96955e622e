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
