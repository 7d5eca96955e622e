package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestAVouchTakesAWorkingClusterPastAnEpochThatWasGivenUp(t *testing.T) {
	for _, voters := range []int{3, 5} {
		schedule(t, voters, func(w *world, _ *machine, followers []*machine) {
			given := uint64(w.trueTime().Add(time.Hour).UnixMicro()) // by a fast clock
			request := &wire.Vouch{After: given, Rights: &wire.Rights{TokenSha256: founderToken[:], KeysConfirmed: true}}
			for range 2 { // and a repeat changes nothing
				answer := w.repeatVouch(followers[0], request)
				if began := w.ledger.state.Cluster().Recoveries; !api.EpochPrecedes(given, answer.Epoch) || len(began) != 1 {
					w.failf("the answer is %v, and the log has had the epochs %v", answer, began)
				}
			}
		})
	}
}

// An operator gives up the present epoch every few seconds, on any side of a cut, while voters go back to snapshots.
func TestOnlyALaterVouchUndoesAWriteWhileEpochsAreGivenUp(t *testing.T) {
	vouchAtEveryChance(t, func(w *world) {
		var giveUp func()
		giveUp = func() {
			if w.now >= w.faultsEnd && w.faultsEnd != 0 {
				return
			}
			if p := pick(w.random, w.machines...).process; p != nil {
				p.onLoop(func() {
					p.node.Vouch(&wire.Vouch{After: p.node.Info().Epoch, Rights: &wire.Rights{TokenSha256: founderToken[:], KeysConfirmed: true}})
				})
			}
			w.after(w.around(2*time.Second), giveUp)
		}
		w.after(time.Second, giveUp)
	})
}

func TestAVouchTakesAGrownClusterPastAnEpochFromBeforeTheGrowth(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		given := uint64(w.trueTime().UnixMicro())
		w.list(2)
		w.insist(&api.Command{Grow: true})
		w.pass(10 * time.Second)
		w.expectVoters(5, 1)
		request := &wire.Vouch{After: given, Rights: &wire.Rights{TokenSha256: founderToken[:], KeysConfirmed: true}}
		for range 2 {
			answer := w.repeatVouch(followers[0], request)
			if info := w.ledger.state.Info(); !info.Follows(given) || len(info.Recoveries) != 2 {
				w.failf("writers of epoch %d do not come back after %v: %v", given, info.Recoveries, answer)
			}
		}
	}, roomForNine)
}

// The folders may have been vouched for before a restore, and have come back only after it.
func TestOnlyAVouchTakesAMovedClusterPastAnEpochFromBeforeItsElection(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		w.blackOut(never)
		for _, m := range w.machines {
			m.copyFolder()
			m.vouchForFolder()
		}
		given := uint64(w.trueTime().UnixMicro())
		if w.healAll(); w.ledger.state.Info().Follows(given) || w.ledger.state.Info().Epoch <= given {
			w.failf("writers of epoch %d would go back after %v", given, w.ledger.state.Info().Recoveries)
		}
		request := &wire.Vouch{After: given, Rights: &wire.Rights{TokenSha256: founderToken[:], KeysConfirmed: true}}
		for range 2 {
			answer := w.repeatVouch(followers[0], request)
			if info := w.ledger.state.Info(); !info.Follows(given) || len(info.Recoveries) != 2 {
				w.failf("writers of epoch %d do not come back after %v: %v", given, info.Recoveries, answer)
			}
		}
	})
}
