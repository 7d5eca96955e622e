package sim

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	datafolder "github.com/weirlog/weir/internal/operator/folder"
)

// copyFolder moves the folder, whole and current, to a new disk.
func (m *machine) copyFolder() {
	m.spoil(false)
	m.drive.disk = m.drive.disk.Copy()
}

func (w *world) expectAdvice(m *machine, words string) {
	if says := m.process.node.Status().Waiting; !strings.Contains(says, words) {
		w.failf("%s says %q, and not %q", m, says, words)
	}
}

// A crash leaves the write beyond the copy's saved commit index, so only the end of its log shows it.
func TestOneSnapshotBesideACopiedFolderErasesNothing(t *testing.T) {
	schedule(t, 3, func(w *world, restored *machine, followers []*machine) {
		copied, lagging := followers[0], followers[1]
		restored.backUp()
		w.stopForWork([]*machine{lagging})
		c := w.newWrite(w.load.gateways[0])
		w.submit(restored.process, c.attempt())
		w.passWhile("nothing commits", func() bool { return c.position == 0 })
		w.blackOut(never)
		restored.rollBack()
		copied.copyFolder()
		w.mend(w.machines)
		w.expectNoCommit(lagging)
		for _, m := range w.machines {
			w.expectAwaited(m, copied)
			w.expectAdvice(m, "the copied folder of "+copied.name)
		}
		copied.kill()
		copied.vouchForFolder()
		if w.healAll(); len(w.ledger.state.Cluster().Recoveries) > 0 {
			w.failf("an epoch began")
		}
	})
}

func TestACopiedFolderThatHoldsNothingMoreIsNotWaitedFor(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.blackOut(never)
		followers[0].copyFolder()
		w.mend(w.machines)
		w.write(leader, 1)
	})
}

// The first folder of the replaced voter keeps its proof, and so does the snapshot on the other's former host.
func TestNoElectionLeavesAMajorityOfProofsStanding(t *testing.T) {
	for name, then := range map[string]func(w *world, replaced, third *machine, bringBack func()){
		"the folder comes back": func(_ *world, _, _ *machine, bringBack func()) { bringBack() },
		"an operator vouches": func(w *world, replaced, third *machine, _ func()) {
			if answer := w.vouch(third, replaced); !answer.Done || answer.Epoch == 1 {
				w.failf("the answer is %v", answer)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, third *machine, followers []*machine) {
				replaced, moved := followers[0], followers[1]
				w.stopForWork(w.machines)
				first := replaced.drive.disk.Clone()
				replaced.wipe()
				replaced.reboot()
				moved.reboot()
				moved.hostID++
				third.reboot()
				w.mend([]*machine{moved})
				w.pass(time.Second)
				moved.reboot() // which must not make it forget the move
				w.mend(w.machines)
				w.expectNoCommit(third)
				w.expectAwaited(third, replaced)
				w.expectAdvice(third, "the folder of "+moved.name+" has changed hosts")
				then(w, replaced, third, func() {
					replaced.spoil(true)
					replaced.drive.disk = first
				})
			})
		})
	}
}

func TestAMoveThatWasProvedHoldsUpNoLaterElection(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		followers[0].reboot()
		followers[0].hostID++
		w.healAll()
		w.blackOut(never)
		followers[1].wipe()
		w.mend(w.machines)
		w.write(leader, 1)
	})
}

func TestVouchedCopiesBeginAnEpochOnlyIfTheyAreAMajority(t *testing.T) {
	for copies, epochs := range map[int]int{1: 0, 2: 1, 3: 1} {
		schedule(t, 3, func(w *world, _ *machine, _ []*machine) {
			tokens := w.ledger.state.Cluster().Tokens
			w.blackOut(never)
			for _, m := range w.machines[:copies] {
				m.copyFolder()
				m.vouchForFolder()
			}
			w.healAll()
			w.pass(time.Second)
			w.blackOut(w.now) // the word speaks for one election only
			w.healAll()
			after := w.ledger.state.Cluster()
			if len(after.Recoveries) != epochs || w.ledger.state.MayHaveLost() != (epochs > 0) {
				w.failf("with %d copies, the epochs are %v", copies, after.Recoveries)
			}
			if after.KeysSuspended || !proto.Equal(&wire.Cluster{Tokens: after.Tokens}, &wire.Cluster{Tokens: tokens}) {
				w.failf("with %d copies, the rights have changed: %v", copies, after)
			}
		})
	}
}

// The validator is removed while it is down, and so takes itself for a member.
func TestAnEmptyValidatorWaitsForThoseThatARecoveryHasLeftOut(t *testing.T) {
	schedule(t, 4, func(w *world, _ *machine, followers []*machine) {
		removed, emptied := followers[0], followers[1]
		w.stopForWork([]*machine{removed})
		w.remove(removed)
		w.pass(2 * time.Second)
		w.stopForWork(w.machines)
		emptied.wipe()
		removed.spoil(false)
		for range 2 { // the second must not forget whom the first left out
			founder := datafolder.Founder{
				Name: removed.name, Lab: true, SegmentBytes: w.plan.segmentBytes, Simulated: w.simulated(), SetMarker: removed.setMarker,
				Rights: &wire.Rights{TokenSha256: founderToken[:]}, Present: datafolder.Present{Names: []string{removed.name, emptied.name}},
			}
			recovery, err := datafolder.PlanRecovery(t.Context(), removed.drive.disk, datafolder.RecoveryOptions{Founder: founder}, new(datafolder.Progress))
			if err == nil {
				err = recovery.Carry(t.Context())
			}
			if err != nil {
				w.failf("recovering: %v", err)
			}
		}
		w.isolate(removed, emptied)
		w.pass(5 * time.Second)
		w.expectAdvice(emptied, "cannot tell which epoch to join")
		w.stopForWork([]*machine{removed})
		removed.wipe()
	})
}

func TestTheStatusOffersThePlainVouchForACopyBesideAMovedVoter(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		copied, moved := followers[0], followers[1]
		w.blackOut(never)
		copied.copyFolder()
		moved.hostID++
		w.mend(w.machines)
		w.pass(3 * time.Second)
		for _, m := range w.machines {
			w.expectAdvice(m, "stop "+copied.name+", run `weir vouch` there with no --without")
		}
		copied.kill()
		copied.vouchForFolder()
	})
}
