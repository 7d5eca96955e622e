package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// keepCommanding has a script beside the leader change a gateway, as fast as it is answered. It counts the changes.
func (w *world) keepCommanding(until time.Duration, count *int) {
	command := &api.Command{SetWeight: &api.SetWeight{Name: "g2", Weight: float64(1 + *count%2)}}
	w.try(w.leader().process, w.newCommand(command), func(_ api.CommandResult, err error) {
		if err != nil {
			w.failf("the script's command got %v", err)
		}
		if *count++; w.now < until {
			w.after(0, func() { w.keepCommanding(until, count) })
		}
	})
}

func TestNearCommandsStarveNoFarOne(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		far, near, ran := followers[0], 0, false
		w.plan.distant[far.number] = true
		w.keepCommanding(w.now+2*time.Second, &near)
		w.try(far.process, w.newCommand(&api.Command{RevokeGateway: &api.Named{Name: "g3"}}), func(_ api.CommandResult, err error) { ran = err == nil })
		if w.pass(time.Second); !ran || near < 50 {
			w.failf("the far command has run: %t, beside %d near ones", ran, near)
		}
		w.pass(2 * time.Second)
	})
}

func TestCommandsAboutGatewaysStarveNoJoin(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		far := followers[0]
		w.plan.distant[far.number] = true
		w.keepCommanding(w.now+3*time.Second, new(int))
		far.wipe()
		far.start()
		if w.pass(2 * time.Second); far.process.node.State.Cluster() == nil {
			w.failf("%s has no checkpoint", far)
		}
		w.pass(2 * time.Second)
	})
}
