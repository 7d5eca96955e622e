package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

func (m *machine) crawl(sync time.Duration) { m.drive.slowUntil, m.drive.slowBy = never, sync }

// expectLeader allows for the syncs of a start, and of a few elections.
func (w *world) expectLeader(sync time.Duration) {
	for deadline := w.now + 30*sync; w.leader() == nil; w.pass(pollEvery) {
		if w.now > deadline {
			w.failf("nobody was elected in the time of 30 syncs:\n%s", w.describe())
		}
	}
}

func TestAnElectionWaitsForTheLastVoteThatItNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		validators int
		fault      func(w *world, leader, slow *machine, quick []*machine)
	}{
		"every vote": {3, func(w *world, _, _ *machine, _ []*machine) { w.blackOut(w.now) }},
		"a bare majority": {5, func(w *world, leader, _ *machine, quick []*machine) {
			w.stopForWork([]*machine{leader, quick[0]})
		}},
		"beside an unproved voter": {3, func(w *world, leader, _ *machine, _ []*machine) { leader.losePower(w.now) }},
		"only the slow one can win": {5, func(w *world, leader, slow *machine, quick []*machine) {
			w.separate(quick[1:], never)
			w.write(leader, 1)
			w.stopForWork([]*machine{leader, quick[0]})
			w.onPaths(w.machines, w.machines, func(p *path) { *p = path{} })
		}},
	} {
		for _, sync := range []time.Duration{4 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprint(name, " ", sync), func(t *testing.T) {
				t.Parallel()
				schedule(t, c.validators, func(w *world, leader *machine, followers []*machine) {
					followers[0].crawl(sync)
					c.fault(w, leader, followers[0], followers[1:])
					w.expectLeader(sync)
				})
			})
		}
	}
}

func (m *machine) nearlyFill() { m.drive.disk.SetCapacity(m.drive.disk.Used() + spareBytes/3) }

func TestANearlyFullFollowerTakesEntriesThatCannotCommitWithoutIt(t *testing.T) {
	for name, fault := range map[string]func(w *world, leader, other *machine){
		"the other reboots": func(w *world, _, other *machine) { other.losePower(w.now) },
		"the other reaches only the full one": func(w *world, leader, other *machine) {
			pair := []*machine{leader, other}
			w.cut(pair, pair, never, wire.Control, wire.Bulk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scheduleSeeds(t, 10, (*world).found, 3, func(w *world, leader *machine, followers []*machine) {
				followers[0].nearlyFill()
				w.pass(2 * time.Second)
				fault(w, leader, followers[1])
				w.pass(3 * time.Second)
				leader.process.trimThrough(2)
				w.passWhile("no trim commits", func() bool { return w.ledger.state.Cluster().GetTrim().GetPosition() == 0 })
			})
		})
	}
}
