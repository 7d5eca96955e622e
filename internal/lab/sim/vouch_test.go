package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	datafolder "github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
)

// vouchTwice leaves the first vouch's winner alone with its epoch, of which it has applied nothing. On some seeds
// its term is higher than that of the second epoch, in which the other two have acknowledged writes.
func vouchTwice(t *testing.T, then func(w *world, winner *machine, others []*machine)) {
	scheduleSeeds(t, 12, (*world).found, 3, func(w *world, leader *machine, followers []*machine) {
		winner, forgetful, third := leader, followers[0], followers[1]
		winner.backUp()
		forgetful.backUp()
		w.blackOut(never)
		w.isolate(winner, forgetful)
		w.pass(time.Second)
		first := &wire.Vouch{Without: []string{third.name}, Rights: &wire.Rights{TokenSha256: founderToken[:], KeysConfirmed: true}}
		w.passWhile("nobody wins", func() bool {
			winner, forgetful = forgetful, winner
			leader.process.node.Vouch(first)
			return winner.process.node.Status().Leader != winner.name
		})
		forgetful.rollBack() // before the epoch's first entry reaches it
		w.isolate(forgetful, third)
		w.pass(5 * time.Second)
		if answer := w.vouch(third, winner); !answer.Done {
			w.failf("the second vouch got %v", answer)
		}
		w.write(third, 2)
		then(w, winner, []*machine{forgetful, third})
		if w.pass(time.Second); !slices.Equal(third.process.node.ForkedFrom(), []string{winner.name}) || !winner.process.node.Stranded() {
			w.failf("the fork is not shown:\n%s", w.describe())
		}
		winner.wipe() // as the runbook says for a fork
	})
}

func TestAForgottenVouchDeposesNoLaterOne(t *testing.T) {
	vouchTwice(t, func(w *world, winner *machine, others []*machine) {
		term := others[0].process.node.Status().Term
		w.mend(w.machines)
		w.pass(5 * time.Second)
		if w.write(others[0], 2); others[0].process.node.Status().Term != term {
			w.failf("%s has unseated the leader:\n%s", winner, w.describe())
		}
	})
}

// The others learn the winner's term while they read their logs back.
func TestAForgottenVouchWinsNoElectionAfterARestart(t *testing.T) {
	vouchTwice(t, func(w *world, _ *machine, others []*machine) {
		w.stopForWork(others)
		for _, m := range others {
			clear(m.drive.cached[:])
			m.drive.busyUntil = w.now + 500*ms
		}
		w.mend(w.machines)
		w.pass(5 * time.Second)
		w.write(others[0], 2)
	})
}

func TestAForgottenVouchWinsNoUnanimousElection(t *testing.T) {
	vouchTwice(t, func(w *world, winner *machine, others []*machine) {
		w.blackOut(never)
		for _, m := range others {
			m.drive.busyUntil = w.now + 500*ms
		}
		w.mend(w.machines)
		w.expectNoCommit(others[0])
		w.expectAwaited(others[0], winner)
	})
}

// The checkpoint reaches past the epoch's first entry, which its holder would skip.
func TestACheckpointOfALostBranchIsAFork(t *testing.T) {
	schedule(t, 5, func(w *world, absent *machine, followers []*machine) {
		emptied, forgetful, present := followers[0], followers[1], followers[1:]
		forgetful.backUp()
		lost := newBranches(w)
		w.separate(followers[2:], never)
		for range 10 {
			lost.pay(absent.process, func() {})
			w.pass(50 * ms)
		}
		w.stopForWork(present)
		forgetful.rollBack()
		emptied.wipe()
		w.isolate(absent, emptied)
		w.passWhile("it has no checkpoint", func() bool { return emptied.process.node.State.Cluster() == nil })
		w.stopForWork([]*machine{absent})

		w.isolate(present...)
		w.pass(time.Second)
		w.vouch(forgetful, absent, emptied)
		w.isolate(followers...)
		if w.pass(2 * time.Second); !emptied.process.node.Stranded() {
			w.failf("%s follows a log that differs from its state:\n%s", emptied, w.describe())
		}
		absent.wipe()
		emptied.wipe()
		w.stopForWork(w.machines)
		w.branching = false
	})
}

// Those that rejoin are sent the entry of an epoch that the recovery has ended.
func TestValidatorsRejoinARecoveredLogThatWasOnceVouchedFor(t *testing.T) {
	schedule(t, 3, func(w *world, founder *machine, others []*machine) {
		w.blackOut(never)
		w.isolate(founder, others[0])
		w.pass(time.Second)
		w.vouch(founder, others[1])
		w.healAll()
		w.pass(2 * time.Second)
		w.recoverFrom(founder)
	})
}

func TestAFolderShowsAnEpochThatNoCheckpointHoldsYet(t *testing.T) {
	schedule(t, 3, func(w *world, m *machine, others []*machine) {
		w.blackOut(never)
		w.isolate(m, others[0])
		w.pass(time.Second)
		before := m.process.node.State.Snapshot()
		epoch, stopped := w.vouch(m, others[1]).Epoch, m.drive.disk.Clone()
		if err := before.Save(stopped, state.Snapshot{}); err != nil {
			w.failf("%v", err)
		}
		f, err := datafolder.Inspect(stopped)
		if err != nil {
			w.failf("%v", err)
		}
		if summary, err := f.Summary(); err != nil || summary.Epoch != epoch || len(summary.Ancestors) != 1 {
			w.failf("in epoch %d, the folder is shown as %+v: %v", epoch, summary, err)
		}
	})
}

func TestAVouchGivesUpNothingThatTheArchiveHolds(t *testing.T) {
	for reader := range 2 {
		vouchBesideAnArchive(t, reader)
	}
}

func vouchBesideAnArchive(t *testing.T, reader int) {
	schedule(t, 3, func(w *world, holder *machine, followers []*machine) {
		old, missed := followers[0], followers[1]
		w.insist(&api.Command{SetArchive: &api.SetArchive{Location: "file:///archive"}})
		w.await("the archive is set", w.operator.busy)
		w.pass(2 * time.Second)
		w.stopForWork([]*machine{missed})
		w.write(holder, 1)
		old.backUp()
		w.write(holder, 2)
		followers[reader].archived = w.ledger.applied()
		old.rollBack()
		w.isolate(old, missed)
		w.pass(time.Second)
		if answer := w.vouch(missed, holder); !strings.Contains(answer.Refusal, "archive") {
			w.failf("the answer is %v", answer)
		}
	})
}

// The voter that knows of the archive finds nothing there, as if it could not read it, and only its own host would be told so.
func TestAVouchIsTakenOnlyWhereTheArchiveIsKnown(t *testing.T) {
	schedule(t, 3, func(w *world, gone *machine, followers []*machine) {
		knows, missed := followers[0], followers[1]
		w.stopForWork([]*machine{missed})
		w.insist(&api.Command{SetArchive: &api.SetArchive{Location: "file:///archive"}})
		w.await("the archive is set", w.operator.busy)
		w.pass(2 * time.Second)
		w.blackOut(never)
		w.isolate(knows, missed)
		w.pass(time.Second)
		w.expectAdvice(missed, "on the host of "+knows.name)
		if answer := w.vouch(missed, gone); !strings.Contains(answer.Refusal, "on the host of "+knows.name) {
			w.failf("the answer is %v", answer)
		}
		if answer := w.vouch(knows, gone); !answer.Done {
			w.failf("the answer is %v", answer)
		}
	})
}
