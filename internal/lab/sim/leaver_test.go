package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestAVoterMayBeStoppedOnceTheStatusNoLongerListsIt(t *testing.T) {
	schedule(t, 2, func(w *world, last *machine, others []*machine) {
		gone := others[0]
		last.drive.slowUntil, last.drive.slowBy = w.now+10*time.Second, 200*ms
		w.insist(&api.Command{RemoveValidator: &api.Named{Name: gone.name}})
		w.passWhile("it is listed", func() bool {
			return slices.ContainsFunc(last.process.node.Status().Validators, func(p api.PeerStatus) bool { return p.Name == gone.name })
		})
		w.stopForWork(w.machines)
		w.mend([]*machine{last})
		w.write(last, 1)
		w.addAgain(gone)
	})
}
