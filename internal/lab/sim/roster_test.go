package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// The new members come in the leader's pulse. The commit index would have come with its next heartbeat.
func TestVotersThatHeardOfARemovalOnlyFromTheDeadLeaderElectAnother(t *testing.T) {
	schedule(t, 4, func(w *world, leader *machine, followers []*machine) {
		gone, rest := followers[0], followers[1:]
		gone.kill()
		gone.keepDown(never)
		w.pass(time.Second)
		w.insist(&api.Command{RemoveValidator: &api.Named{Name: gone.name}})
		w.passUntil("changing members: REMOVE")
		w.pass(3 * ms) // the entry has arrived, and is not yet stored
		w.cut([]*machine{leader}, rest, never, wire.Control, wire.Bulk)
		w.pass(60 * ms)

		said := &wire.Message{Pulse: leader.process.said}
		leader.kill()
		leader.keepDown(never)
		for _, m := range rest {
			p := m.process
			p.onLoop(func() { p.node.OnMessage(leader.name, wire.Control, said) })
			p.sockets[leader.number].close()
		}
		if w.pass(ms); len(rest[0].process.node.Status().Validators) != 3 {
			w.failf("the schedule missed its mark: the pulse had no new members")
		}
		w.write(rest[0], 1)
	})
}
