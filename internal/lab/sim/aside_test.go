package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// breakChain stops a machine, and spoils both copies of its second segment's header.
func (m *machine) breakChain() {
	const name = "log-segment-0000000000000002"
	m.spoil(false)
	if err := errors.Join(m.drive.disk.FlipByte(name, 20, 1), m.drive.disk.FlipByte(name, 100, 1)); err != nil {
		m.failf("flipping bytes: %v", err)
	}
}

// awaitMended starts such a machine, which must take its place again and delete what it has set aside.
func (m *machine) awaitMended() {
	m.start()
	if aside, err := logstore.HoldsAside(m.drive.disk); !aside {
		m.failf("%s has set nothing aside: %v", m, err)
	}
	m.await("it has mended itself", func() string {
		if aside, err := logstore.HoldsAside(m.drive.disk); aside || err != nil {
			return "it keeps files aside"
		}
		return firstObstacle([]*machine{m}, (*process).outOfPlace)
	})
}

func TestARejoinNeedsNoRoomForTwoLogs(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.plan.payloadBytes = 20_000
		w.write(leader, 200)
		victim := followers[0]
		victim.breakChain()
		victim.drive.disk.SetCapacity(victim.drive.disk.Used() * 3 / 2)
		victim.awaitMended()
	})
}

func TestAReplicaDeletesWhatItHasSetAside(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
		replica := w.addMachine()
		replica.start()
		w.insist(&api.Command{AddValidator: &api.AddValidator{Name: replica.name, Address: replica.address(), Replica: new(true)}})
		w.pass(3 * time.Second)
		w.write(leader, 100)
		w.pass(time.Second)
		replica.breakChain()
		replica.awaitMended()
	}, func(p *plan) { p.bound.MaxBacklogBytes *= 2 })
}
