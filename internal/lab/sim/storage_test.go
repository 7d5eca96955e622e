package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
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
				w.insist(&api.Command{SetRetention: &api.Retention{MaxBytes: 1}})
				w.write(leader, 1)
			})
		})
	}
}
