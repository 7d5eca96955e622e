package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// The first cases here are the counterexamples of test/model, one for each clause. The run's own checks show any loss.

func (w *world) passWhile(what string, holds func() bool) {
	for deadline := w.now + patience; holds(); w.pass(ms / 10) {
		if w.now > deadline {
			w.failf("the schedule missed its mark: %s\n%s", what, w.describe())
		}
	}
}

func (w *world) expectNoCommit(through *machine) {
	c := w.newWrite(w.load.gateways[0])
	for range 10 {
		w.submit(through.process, c.attempt())
		w.readLatest(through.process, func(served bool) {
			if served {
				w.failf("%s served a read", through)
			}
		})
		w.pass(500 * ms)
	}
	if w.pass(2 * readWait); c.position != 0 || through.process.node.Status().Leader != "" {
		w.failf("a write committed, or there is a leader:\n%s", w.describe())
	}
}

func (w *world) expectAwaited(by *machine, awaited ...*machine) {
	var names []string
	for _, m := range awaited {
		names = append(names, m.name)
	}
	if slices.Sort(names); !slices.Equal(by.process.node.Status().Awaited, names) {
		w.failf("%s awaits %v, want %v", by, by.process.node.Status().Awaited, names)
	}
}

// isolate lets a group reach one another, and nobody else.
func (w *world) isolate(group ...*machine) {
	w.separate(group, never)
	w.mend(group)
}

func TestAForgetfulVoterHelpsNoDeposedLeader(t *testing.T) {
	schedule(t, 3, func(w *world, deposed *machine, followers []*machine) {
		forgetful := followers[0]
		forgetful.backUp()
		deposed.process.pausedUntil = never
		w.separate([]*machine{deposed}, never)
		w.write(forgetful, 2)
		forgetful.rollBack()
		w.isolate(deposed, forgetful)
		w.expectNoCommit(deposed)
	})
}

// A candidate holds a vote that the voter then forgets. A read index would let that voter follow the old leader,
// since the leader still has a majority. But one of those cannot store anything, and may yet give the deciding vote.
func TestAVoterIsAdmittedOnlyByAnEntryThatCommitsWithoutIt(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		candidate, forgetful, undecided := followers[0], followers[1], followers[2]
		forgetful.backUp()
		term := leader.process.said.Term
		w.isolate(candidate, forgetful, undecided)
		w.cut([]*machine{forgetful, undecided}, []*machine{forgetful, undecided}, never, wire.Control, wire.Bulk)
		leader.process.pausedUntil = never
		w.passWhile("nobody stands", func() bool { return candidate.process.node.Status().Term == term })
		w.separate([]*machine{undecided}, never)
		w.passWhile("no vote is cast", func() bool { return forgetful.process.checkedTerm <= term })
		w.pass(5 * ms)
		candidate.process.pausedUntil = never

		forgetful.rollBack()
		w.isolate(without(w.machines, candidate)...)
		undecided.drive.hungUntil = never
		w.pass(time.Second)
		served := false
		w.readLatest(w.leader().process, func(ok bool) { served = ok })
		if w.pass(200 * ms); !served || w.leader().process.said.Term != term {
			w.failf("the schedule missed its mark: the old leader has no majority\n%s", w.describe())
		}
		if forgetful.process.said.Start.Admitted() {
			w.failf("%s was admitted", forgetful)
		}
	})
}

// It would count its own copy of the log, with two that never had the write.
func TestAnUnprovedVoterWinsNoMajority(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		forgetful, missed := followers[0], followers[1:3]
		forgetful.backUp()
		w.separate(missed, never)
		w.write(leader, 2)
		forgetful.rollBack()
		w.isolate(forgetful, missed[0], missed[1])
		w.expectNoCommit(forgetful)
		w.expectAwaited(forgetful, leader, followers[3])
	})
}

// A voter is rolled back at each moment of a unanimous election and of the first writes after it,
// to before the election. Whoever won may then reach only that voter.
func TestAUnanimousElectionHoldsOnlyForTheStartsThatItNamed(t *testing.T) {
	scheduleSeeds(t, 60, (*world).found, 3, func(w *world, leader *machine, _ []*machine) {
		forgetful, term := pick(w.random, w.machines...), leader.process.said.Term
		forgetful.backUp()
		w.blackOut(w.now)
		w.mend(w.machines)
		w.startLoad(w.now + 2*time.Second)
		w.passWhile("no vote is cast", func() bool { return forgetful.process.checkedTerm <= term })
		w.pass(w.between(0, pick(w.random, 10*ms, 200*ms)))
		forgetful.rollBack()
		w.isolate(forgetful, pick(w.random, without(w.machines, forgetful)...))
		if w.pass(2 * time.Second); forgetful.process.said.Start.Admitted() {
			w.failf("%s was admitted without the third voter", forgetful)
		}
	})
}

// The candidate's requests wait for its disk, and meanwhile a voter starts again.
func TestAVoterAnswersNoRollOfAnEarlierStart(t *testing.T) {
	schedule(t, 3, func(w *world, candidate *machine, voters []*machine) {
		term := candidate.process.said.Term
		w.appendAlone(candidate, 1)
		w.blackOut(w.now)
		w.mend(w.machines)
		w.passWhile("nobody stands", func() bool { return candidate.process.node.Status().Term == term })
		candidate.drive.hungUntil = w.now + 120*ms
		voters[0].reboot()
		voters[0].start()
		if w.write(candidate, 1); w.ledger.leaders[term+1] != 0 {
			w.failf("a start that it had not named has voted for %s", candidate)
		}
	})
}

// appendAlone cuts a leader off, and gives it entries that no other has.
func (w *world) appendAlone(leader *machine, entries int) {
	w.separate([]*machine{leader}, never)
	for range entries {
		w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
		w.pass(20 * ms)
	}
}

// The leader still counts on what the voter acknowledged, and says that it has committed.
func TestARolledBackVoterCommitsNoOverriddenEntry(t *testing.T) {
	schedule(t, 3, func(w *world, forgetful *machine, others []*machine) {
		w.appendAlone(forgetful, 10)
		forgetful.backUp()
		w.write(others[0], 1)
		overridden := forgetful.process.node.Status().Storage.UncommittedWrites
		if w.mend(w.machines); overridden < 6 {
			w.failf("the schedule missed its mark: only %d writes are overridden", overridden)
		}
		w.pass(2 * time.Second)
		forgetful.rollBack()
	}, func(p *plan) { p.bound.MaxBacklog = 100 })
}

// Its marker proves it, so it would believe a heartbeat whose commit index rests on what the other host acknowledged.
func TestAFormerHostCommitsNoOverriddenEntry(t *testing.T) {
	scheduleSeeds(t, 30, (*world).found, 3, func(w *world, moved *machine, others []*machine) {
		w.appendAlone(moved, 10)
		comeBack := moved.leaveHost()
		w.write(others[0], 1)
		w.mend(w.machines)
		w.pass(2 * time.Second)
		w.startLoad(w.now + time.Second)
		w.plan.latency = 10 * ms // so that a heartbeat comes before the word that its marker is void
		comeBack()
	}, func(p *plan) { p.bound.MaxBacklog = 100 })
}

// The voter that missed the writes was never rebooted. It must still know that the former host's marker is void.
func TestAFormerHostsMarkerIsVoid(t *testing.T) {
	for name, unanimous := range map[string]bool{"after a leader's admission": false, "after a unanimous election": true} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, holder *machine, followers []*machine) {
				moved, missed, term := followers[0], followers[1], holder.process.said.Term
				comeBack := moved.leaveHost()
				if unanimous {
					w.appendAlone(holder, 1) // so that it wins
					holder.reboot()
					w.mend(w.machines)
					w.passWhile("no vote is cast", func() bool { return missed.process.checkedTerm <= term })
				} else {
					w.passWhile("it is not proved", func() bool { return !moved.proved })
				}
				w.separate([]*machine{missed}, never)
				w.write(holder, 2)
				comeBack()
				w.isolate(moved, missed)
				w.expectNoCommit(missed)
			})
		})
	}
}

func TestAForgottenElectionForksNothing(t *testing.T) {
	schedule(t, 3, func(w *world, forgetful *machine, others []*machine) {
		w.stopForWork(w.machines)
		forgetful.backUp()
		w.isolate(forgetful, others[0])
		w.passUntil("new leader")
		w.pass(100 * ms)
		w.stopForWork(w.machines)
		forgetful.rollBack()
		w.isolate(forgetful, others[1])
		w.expectNoCommit(forgetful)
		w.expectAwaited(others[1], others[0])
	})
}

func TestASnapshotOfAVoterThatWasAloneLeadsNobody(t *testing.T) {
	for name, makeAlone := range map[string]func(*world, *machine) (grow func()){
		"after a recovery": func(w *world, m *machine) func() {
			w.recoverFrom(m)
			return func() {}
		},
		"before others were added": func(w *world, m *machine) func() {
			for _, other := range without(w.machines, m) {
				w.remove(other)
				other.wipe()
			}
			return func() {
				for _, other := range without(w.machines, m) {
					other.start()
					w.insist(&api.Command{AddValidator: &api.AddValidator{Name: other.name, Address: other.address()}})
					w.awaitVote(other)
					w.pass(2 * time.Second)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, founder *machine, _ []*machine) {
				grow := makeAlone(w, founder)
				founder.backUp()
				grow()
				w.healAll()
				founder.rollBack()
				w.isolate(founder)
				if w.expectNoCommit(founder); !founder.process.node.Unproved() {
					w.failf("%s believes its snapshot", founder)
				}
				if len(founder.process.node.State.Cluster().Removed) > 0 {
					founder.wipe() // it would ignore the others, whom it takes for removed
				}
			})
		})
	}
}

func TestARecoveredFolderNeedsNoMarkerOnceAllAreThere(t *testing.T) {
	schedule(t, 3, func(w *world, founder *machine, others []*machine) {
		w.recoverFrom(founder)
		founder.reboot()
		w.isolate(founder, others[0])
		w.expectNoCommit(founder)
		w.expectAwaited(founder, others[1])
	})
}

func TestVouchingForOldCopiesProvesNothing(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, moved []*machine) {
		for _, m := range moved {
			m.backUp()
		}
		w.write(leader, 2)
		w.stopForWork(w.machines)
		for _, m := range moved {
			m.restoreIntoEmpty()
			m.reboot() // or the marker would show that the copy is old
			m.vouchForFolder()
		}
		w.isolate(moved...)
		w.expectNoCommit(moved[0])
	})
}

// vouch repeats an operator's word, as the command does.
func (w *world) vouch(at *machine, without ...*machine) *wire.VouchAnswer {
	request := &wire.Vouch{Rights: &wire.Rights{TokenSha256: founderToken[:], KeysConfirmed: true}}
	for _, m := range without {
		request.Without = append(request.Without, m.name)
	}
	return w.repeatVouch(at, request)
}

func (w *world) repeatVouch(at *machine, request *wire.Vouch) (answer *wire.VouchAnswer) {
	w.await("the vouch is answered", func() string {
		if answer = at.process.node.Vouch(request); !answer.Done && answer.Refusal == "" {
			return "it says: " + answer.Waiting
		}
		return ""
	})
	return answer
}

func TestGoingOnWithoutAVoterBeginsAnEpoch(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		epoch := func() uint64 { return w.ledger.state.Cluster().Epoch }
		first, gone, back := epoch(), followers[:2], append([]*machine{leader}, followers[2:]...)
		w.blackOut(w.now)
		if w.healAll(); epoch() != first || w.vouch(leader, gone...).Epoch != first {
			w.failf("an epoch began, though every voter came back")
		}

		w.blackOut(never)
		w.isolate(back[:2]...)
		if w.pass(time.Second); w.vouch(leader, append(slices.Clone(gone), back[2])...).Refusal == "" {
			w.failf("it goes on without a majority")
		}
		w.isolate(back...)
		w.expectNoCommit(leader)
		w.expectAwaited(back[2], gone...)
		if w.vouch(leader, gone[0]).Refusal == "" {
			w.failf("it goes on without a voter that was not named")
		}
		if answer := w.vouch(back[2], gone...); !answer.Done || answer.Epoch == first || answer.Epoch != epoch() {
			w.failf("the answer is %v, after epoch %d", answer, first)
		}
		w.awaitServiceOf(back...)

		// The word does not last until the next outage.
		w.blackOut(never)
		w.isolate(back...)
		w.expectNoCommit(leader)
	})
}
