package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/record"
)

func TestALiveValidatorKeepsItsVoteBesideATwin(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		original, roster := followers[0], w.ledger.roster().Index
		original.startTwin(w.now + 6*time.Second)
		for _, restarted := range []*machine{leader, followers[1], leader} {
			w.pass(time.Second)
			restarted.kill()
			restarted.start()
			w.write(original, 3)
		}
		if w.pass(6 * time.Second); w.report.Reached["twin kept out"] == 0 || w.ledger.roster().Index != roster {
			w.failf("the twin was kept out %d times, and the members are %v", w.report.Reached["twin kept out"], w.ledger.roster())
		}
	})
}

func TestAValidatorThatComesBackTakesItsPlaceFromATwin(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		original := followers[0]
		holdsTheVote := func(m *machine) func() string {
			return func() string {
				if w.ledger.roster().Member(m.name).Voter != m.past.lastID {
					return "it does not"
				}
				return ""
			}
		}
		original.startTwin(w.now + 20*time.Second)
		original.kill()
		w.await("the twin holds the vote", holdsTheVote(original.twin))
		original.start()
		w.await("the original holds the vote", holdsTheVote(original))
		roster := w.ledger.roster().Member(original.name).Voter
		if w.pass(3 * time.Second); original.twin.process == nil || w.ledger.roster().Member(original.name).Voter != roster {
			w.failf("the original did not keep the vote while the twin ran")
		}
	})
}

// The ledger checks the release of whoever holds each place when the level rises.
func TestANewTwinRaisesTheLevelOnlyOnceItHoldsThePlace(t *testing.T) {
	foundOld := func(w *world) {
		w.beginOnOldRelease()
		w.found()
	}
	upgrade := func(m *machine) {
		m.kill()
		m.installed = record.NewestLevel
		m.start()
	}
	scheduleFrom(t, foundOld, 3, func(w *world, original *machine, others []*machine) {
		for _, m := range others {
			upgrade(m)
			w.write(m, 1)
		}
		w.pass(2 * time.Second)
		original.startTwin(w.now + 20*time.Second)
		original.kill()
		upgrade(original.twin)
		w.await("the level rises", func() string {
			if w.ledger.state.Level() != record.NewestLevel {
				return "it has not"
			}
			return ""
		})
		w.write(others[0], 1)
		upgrade(original)
	})
}
