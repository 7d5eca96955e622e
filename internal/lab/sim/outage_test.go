package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestFailedReadsAtEveryStartCostNoVote(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
		w.plan.payloadBytes = 2000
		w.write(leader, 60)
		for range 10 {
			for _, m := range w.machines {
				m.kill()
				m.failReads(w.now + time.Second)
				m.start()
			}
			w.pass(2 * time.Second)
			w.awaitService(w.members)
		}
	}, func(p *plan) { p.segmentBytes = 32 << 10 })
}

func (w *world) awaitWholeLogs() {
	w.await("every member is current, from the first record on", func() string {
		return firstObstacle(w.members(), func(p *process) string {
			if first := p.node.Reader.First(); first != 1 {
				return fmt.Sprint("starts at position ", first)
			}
			return p.outOfPlace()
		})
	})
}

func TestALostOldestFileIsFetchedAgain(t *testing.T) {
	for _, also := range [][]string{nil, {"log-first-"}, {"log-first-", "ids-derived-0"}} {
		t.Run(fmt.Sprint(also), func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				w.write(leader, 100)
				w.pass(6 * time.Second) // for a checkpoint
				followers[0].loseOldest(also...)
				followers[0].start()
				w.awaitWholeLogs()
			})
		})
	}
}

// Without the file that names the first segment, nothing in a folder shows the loss, as in one that an earlier release has opened.
func TestTwoVotersThatLackTheStartFetchItInTurn(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.write(leader, 100)
		w.pass(6 * time.Second)
		leader.kill()
		for _, m := range followers {
			m.loseOldest("log-first-")
			m.start()
		}
		w.pass(2 * time.Second)
		leader.start()
		w.await("a read of a lost record is not called trimmed", func() string {
			return firstObstacle(followers, func(p *process) string {
				if _, err := p.node.Reader.Scan(1, 1, api.Filter{}, func(*api.Record) {}); api.ReasonOf(err) != api.Repairing {
					return fmt.Sprint("gives ", err)
				}
				return ""
			})
		})
		w.awaitWholeLogs()
	})
}

// The simulation must go on counting it among those that have lost data, or it would destroy more than a minority.
func TestAProofDoesNotMakeUpForALostOldestFile(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.write(leader, 100)
		w.pass(6 * time.Second)
		victim, absent := followers[0], followers[1]
		absent.kill() // so that the victim cannot be spared, and keeps its Raft ID
		victim.loseOldest("log-first-")
		victim.spoil(true)
		victim.start()
		w.pass(2 * time.Second)
		if !victim.proved || w.canSpare(absent) {
			w.failf("%s is proved: %t, and %s may lose its data too: %t", victim, victim.proved, absent, w.canSpare(absent))
		}
	})
}

func TestALostOldestFileIsNoTrimWhileNoPeerIsHeard(t *testing.T) {
	for _, also := range [][]string{nil, {"log-first-"}} {
		t.Run(fmt.Sprint(also), func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
				w.write(leader, 100)
				w.pass(6 * time.Second) // for a checkpoint
				w.blackOut(never)
				leader.loseOldest(also...)
				for range 2 { // the second start finds no sign of the loss
					w.mend([]*machine{leader})
					for range 1000 {
						for from := range uint64(2) {
							if _, err := leader.process.node.Reader.Scan(from, 1, api.Filter{}, func(*api.Record) {}); api.ReasonOf(err) != api.Repairing {
								w.failf("a read from %d gives %v", from, err)
							}
						}
						w.pass(ms)
					}
					leader.kill()
				}
			})
		})
	}
}

func TestAJoinerDoesNotCopyALateStartWhileAVoterIsAway(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		w.insist(&api.Command{SetRetention: &api.RetentionChange{MaxSeconds: new(int64(1e6)), RememberIDSeconds: new(int64(api.Forever))}})
		w.write(leader, 100)
		w.pass(6 * time.Second)
		away, joiner := leader, followers[0]
		away.kill()
		joiner.wipe()
		for _, m := range followers[1:] {
			m.loseOldest("log-first-")
			m.start()
		}
		joiner.start()
		if w.pass(10 * time.Second); joiner.process.node.Reader.First() != 1 {
			w.failf("the joiner starts at position %d", joiner.process.node.Reader.First())
		}
		away.start()
		w.awaitWholeLogs()
	})
}

func TestNothingIsFoundedOverWhatIsLeftOfALog(t *testing.T) {
	for _, kept := range []string{"log-aside-0000000000000001", "state-checkpoint"} {
		for holder := range 3 {
			w := newWorld(newRandom(1), plan{validators: 3, latency: ms, grain: ms, syncDelay: ms, bytesPerSecond: 1 << 20, segmentBytes: 2 << 10}, storyWriter())
			var refusal error
			_, err := w.play(func() {
				if _, err := w.machines[holder].drive.disk.Create(kept); err != nil {
					w.failf("%v", err)
				}
				w.dial()
				w.mend(w.machines)
				w.pass(2 * time.Second)
				founder := w.machines[0].process
				founder.onLoop(func() {
					founder.node.Found(api.Found{Lab: true}, func(_ api.CommandResult, err error) { refusal = err })
				})
				w.pass(time.Second)
			})
			if err != nil || !strings.Contains(fmt.Sprint(refusal), w.machines[holder].name+" is not empty") {
				t.Errorf("with %s on %s, the founding gave %v, and the run %v", kept, w.machines[holder], refusal, err)
			}
		}
	}
}

func TestWhatTheScrubHasPassedSurvivesARestartOfAll(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
		w.write(leader, 60)
		w.pass(6 * time.Second)
		for _, m := range w.machines {
			names, err := m.drive.disk.List()
			for _, name := range names {
				if strings.HasPrefix(name, "state-") || strings.HasPrefix(name, "log-segment-") {
					// These are in both copies of a segment's header.
					err = errors.Join(err, m.drive.disk.FlipByte(name, 20, 1), m.drive.disk.FlipByte(name, min(100, m.sizeOf(name)-1), 1))
				}
			}
			if err != nil {
				w.failf("flipping bytes: %v", err)
			}
		}
		w.pass(20 * time.Second)
		w.blackOut(w.now)
	})
}

// The validator hears of a trim that it cannot apply yet, and then restarts beside a voter that has not heard of it.
func TestARestartJustAfterATrimIsNoLossOfTheOldestFile(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		restarts, unaware := followers[0], followers[1]
		w.write(leader, 100)
		w.pass(6 * time.Second) // for a checkpoint
		unaware.kill()
		w.cut([]*machine{leader}, []*machine{restarts}, never, wire.Bulk)
		leader.process.trimThrough(80)
		w.pass(3 * time.Second)
		if restarts.process.said.GetTrim().GetPosition() == 0 {
			w.failf("the schedule missed its mark: %s has heard of no trim", restarts)
		}
		w.blackOut(never)
		w.mend([]*machine{restarts, unaware})
		w.pass(2 * time.Second)
		w.ledger.read(restarts.process, 1, 1)
	})
}

// Its disk takes no entry, so it deletes its files on a peer's word, and restarts where nobody knows of the trim.
func TestAFullDiskRemembersATrimThatItCouldNotApply(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		full, unaware := followers[0], followers[1]
		w.write(leader, 100)
		w.pass(6 * time.Second) // for a checkpoint
		unaware.kill()
		disk := full.drive.disk
		disk.SetCapacity(disk.Used() + spareBytes/4)
		w.pass(time.Second)
		w.cut([]*machine{leader}, []*machine{full}, never, wire.Bulk)
		w.withhold([]*machine{full}, never)
		leader.process.trimThrough(80)
		w.pass(3 * time.Second)
		if full.process.said.GetBase().GetPosition() == 0 || full.process.node.State.Cluster().GetTrim().GetPosition() != 0 {
			w.failf("the schedule missed its mark: %s has deleted nothing, or has applied the trim", full)
		}
		w.blackOut(never)
		w.mend([]*machine{full, unaware})
		w.pass(2 * time.Second)
		w.ledger.read(full.process, 1, 1)
	})
}

// It stores the trim's entry and deletes its files, but forgets that the entry has committed. It can
// commit nothing more without the voter that is behind, which copies no log that starts past every known trim.
func TestAFullDiskTellsOfATrimThatItCouldNotApply(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		full, behind := followers[0], followers[1]
		behind.drive.hungUntil = never // it still hears of the trim, and passes that on
		w.write(leader, 100)
		w.pass(6 * time.Second) // for a checkpoint
		disk := full.drive.disk
		disk.SetCapacity(disk.Used() + spareBytes)
		w.pass(time.Second)
		leader.process.trimThrough(80)
		for used, deadline := disk.Used(), w.now+time.Second; disk.Used() == used && w.now < deadline; {
			w.pass(ms / 10)
		}
		w.cut([]*machine{leader}, []*machine{full}, never, wire.Bulk, wire.Control)
		w.pass(time.Second)
		if full.process.said.GetBase().GetPosition() == 0 || full.process.node.State.Cluster().GetTrim().GetPosition() != 0 {
			w.failf("the schedule missed its mark: %s has deleted nothing, or has applied the trim\n%s", full, w.describe())
		}
		w.blackOut(never)
		w.mend(followers)
		w.write(behind, 1)
	}, trustOwnDisks)
}
