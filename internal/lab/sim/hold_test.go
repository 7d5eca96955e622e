package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestAHoldOnTheLevelOutlastsRestartsAndALostDisk(t *testing.T) {
	scheduleFrom(t, foundBelowLevel4, 3, func(w *world, _ *machine, followers []*machine) {
		asked := followers[0]
		w.finishUpgrade()
		w.mend(w.machines)
		asked.process.node.State.Tolerates(api.OutdatedID, "shop")
		for _, fault := range []func(){func() {}, asked.kill, asked.wipe, func() { w.stopForWork(w.machines) }} {
			fault()
			w.mend(w.machines)
			w.pass(5 * time.Second)
			if format := w.leader().process.node.Status().Format; format.UpgradeComplete || len(format.HeldBy) != 1 || format.HeldBy[0].Validator != asked.name {
				w.failf("the status says %+v", format)
			}
		}
		// That is as far as release 0.5.0's command goes. No client holds the next level back.
		w.insist(&api.Command{RaiseLevel: uint32(record.Level4)})
	})
}
