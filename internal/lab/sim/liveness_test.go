package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// passUntil stops within a fraction of the latency after a path is next reached.
func (w *world) passUntil(path string) {
	for before, deadline := w.report.Reached[path], w.now+patience; w.report.Reached[path] == before; w.pass(w.plan.latency / 10) {
		if w.now > deadline {
			w.failf("the schedule never reached %q", path)
		}
	}
}

func (w *world) awaitServiceOf(group ...*machine) {
	w.awaitService(func() []*machine { return group })
}

// The followers' timeouts suit the short trip to one another, so each asks for a
// read index again before the answer to its last request is back.
func TestReadsPassUnderADistantLeader(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.plan.distant[leader.number] = true
		w.awaitServiceOf(followers...)
		if w.leader() != leader {
			w.failf("the schedule missed its mark: the leader has changed")
		}
	})
}

// The stranded voter reaches only the second site, so it has the longer timeout, and
// keeps each dead link for long enough to look steady to the leader.
func TestAStrandedVoterWithALongTimeoutIsServed(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.plan.distant[followers[1].number] = true
		w.pass(10 * time.Second) // round trips are averaged
		w.cut([]*machine{leader}, followers[:1], never, wire.Bulk)
		w.pass(2 * time.Second)
		w.awaitServiceOf(followers...)
	})
}

// While a voter is cut off, the log forgets a later ID of the gateway whose write it had taken.
func TestAVoterIsServedAfterItsWriteBecameTooOld(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		retention := api.Retention{MaxSeconds: 1, RememberIDSeconds: new(int64(0))}
		w.insist(&api.Command{SetRetention: retention.Change()})
		w.await("the retention is set", w.operator.busy)
		w.await("all are drained, so the probes get their IDs at once", func() string { return firstObstacle(w.machines, (*process).undrained) })
		cutUntil := func(end time.Duration) {
			w.cut(followers[:1], without(w.machines, followers[0]), end, wire.Control, wire.Bulk)
		}
		cutUntil(never)
		// Once a later write is called too old, the log holds a limit above the probe's ID, whatever any index remembers.
		var resend func(*content)
		resend = func(later *content) {
			if later.tooOld != nil {
				// The restarts drop the filters that still show the probe to be new.
				for _, m := range without(w.machines, followers[0]) {
					m.kill()
					m.start()
				}
				cutUntil(0)
				return
			}
			w.submit(leader.process, later.attempt(), w.newWrite(w.load.gateways[0]).attempt())
			w.after(50*ms, func() { resend(later) })
		}
		w.after(time.Second, func() { resend(w.newWrite(w.load.gateways[0])) })
		w.awaitServiceOf(followers[0], leader)
		if w.report.Reached["probe overtaken by a forgotten one"] == 0 {
			w.failf("the schedule missed its mark: no probe was too old")
		}
	})
}

// Raft learns of commits from a leader alone. Here that dies having told only those
// with shorter logs, and the voter with the longest cannot win under the old members.
func TestAChangeOfMembersOutlivesItsLeader(t *testing.T) {
	hide := func(w *world, step string, leader, unaware *machine, aware ...*machine) {
		w.passUntil("changing members: " + step)
		w.inject(faultNamed("hung disk"), w.machines, w.now+50*ms)
		w.pass(5 * ms)
		w.withhold(aware, w.now+280*ms)
		w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
		w.pass(30 * ms)
		w.cut([]*machine{leader}, []*machine{unaware}, never, wire.Control, wire.Bulk)
		w.pass(250 * ms)
		leader.kill()
		change, ahead, behind := w.ledger.roster().Index, unaware.process.said, aware[0].process.said
		if ahead.Applied.GetIndex() >= change || behind.Applied.GetIndex() < change || ahead.LastIndex <= behind.LastIndex {
			w.failf("the schedule missed its mark:\n%s", w.describe())
		}
	}
	t.Run("a learner has been promoted", func(t *testing.T) {
		schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
			w.insist(&api.Command{SetBound: new(drawBound(w.random, 3))})
			w.await("the bound has room", w.operator.busy)
			joiner := w.addMachine()
			joiner.start()
			w.insist(&api.Command{AddValidator: &api.AddValidator{Name: joiner.name, Address: joiner.address()}})
			hide(w, "PROMOTE", leader, joiner, followers...)
			w.awaitServiceOf(without(w.machines, leader)...)
		})
	})
	t.Run("a voter has been removed", func(t *testing.T) {
		schedule(t, 4, func(w *world, leader *machine, followers []*machine) {
			w.insist(&api.Command{RemoveValidator: &api.Named{Name: followers[2].name}})
			hide(w, "REMOVE", leader, followers[0], followers[1])
			followers[2].kill()
			w.awaitServiceOf(followers[:2]...)
		})
	})
}

// The leader cannot store the promotion, so its Raft still takes the new voter for
// a learner, and ignores a handover to it.
func TestAStalledLeaderHandsOverToAVoterThatItKnows(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		followers[0].wipe()
		followers[0].start()
		w.passUntil("changing members: PROMOTE")
		leader.drive.hungUntil = never
		w.pass(10 * time.Second)
		if w.leader() == leader {
			w.failf("%s still leads", leader)
		}
		w.awaitServiceOf(followers...)
	})
}

// An operator may give up a second disk of three as soon as any status shows the
// first one's replacement as current. No power cut may then undo that replacement.
func TestACurrentVoterKeepsItsVoteThroughAPowerCut(t *testing.T) {
	for name, second := range map[string]func(leader, follower *machine) *machine{
		"leader":   func(leader, _ *machine) *machine { return leader },
		"follower": func(_, follower *machine) *machine { return follower },
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				first := followers[0]
				first.wipe()
				first.start()
				w.passUntil("changing members: PROMOTE")
				seesCurrent := func(m *machine) bool {
					return slices.ContainsFunc(m.process.node.Status().Validators, func(v api.PeerStatus) bool {
						return v.Name == first.name && v.Voter && v.Current
					})
				}
				for deadline := w.now + patience; !slices.ContainsFunc(w.machines, seesCurrent); w.pass(ms) {
					if w.now > deadline {
						w.failf("%s never became current", first)
					}
				}
				w.blackOut(w.now + ms)
				second(leader, followers[1]).wipe()
				w.pass(2 * ms)
			}, func(p *plan) { p.syncDelay = 60 * ms })
		})
	}
}

func TestStatusNamesAChangeOfMembersThatLostItsMajority(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		first := followers[0]
		first.wipe()
		first.start()
		w.passUntil("changing members: PROMOTE")
		for w.ledger.roster().Member(first.name).Learner != 0 {
			w.pass(ms / 10)
		}
		w.cut(followers[1:], without(w.machines, followers[1]), never, wire.Control, wire.Bulk)
		w.pass(5 * time.Second)
		if why := leader.process.node.Status().Waiting; !strings.Contains(why, "only 1 of the 3 earlier voters") {
			w.failf("the status says %q", why)
		}
	})
}

// The voter with the best log cannot hear the others' bulk lanes, so it never wins,
// and makes its links anew every second.
func TestAFlappingLinkDoesNotHoldOffAnElection(t *testing.T) {
	schedule(t, 3, func(w *world, best *machine, others []*machine) {
		w.cut([]*machine{best}, others, w.now+100*ms, wire.Bulk)
		w.submit(best.process, w.newWrite(w.load.gateways[0]).attempt())
		w.pass(100 * ms)
		w.cut(others, []*machine{best}, never, wire.Bulk)
		for _, m := range others {
			m.kill()
			m.drive.slowUntil, m.drive.slowBy = never, 400*ms // an election outlasts a gap between links
			m.start()
		}
		began := w.now
		w.await("another leads", func() string {
			if leader := w.leader(); leader == nil || leader == best {
				return "none does"
			}
			return ""
		})
		if took := w.now - began; took > 5*time.Second {
			w.failf("the others held out for %v", took)
		}
	})
}

// The removal has to wait, since the other two make no majority while they are apart.
func TestAVoterReachedOnlyThroughALeavingOneIsServed(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		leaving, stranded := followers[0], followers[1]
		w.separate([]*machine{stranded}, never)
		w.mend(followers)
		w.pass(time.Second)
		w.insist(&api.Command{RemoveValidator: &api.Named{Name: leaving.name}})
		w.awaitServiceOf(leader, stranded)
		w.expectNoElection(10 * time.Second)
	})
}

// The others have a majority without the stranded voter, so the operator's wish comes first.
func TestALeavingLeaderGoesThoughItIsBestLinked(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		w.separate(followers[:1], never)
		w.mend([]*machine{leader, followers[0]})
		w.pass(2 * time.Second)
		w.insist(&api.Command{RemoveValidator: &api.Named{Name: leader.name}})
		w.passUntil("changing members: REMOVE")
	})
}

// It takes no commit index from heartbeats, and the entries after its own are gone from every peer.
func TestAnUnprovedVoterCatchesUpFromATrimPointThatItDoesNotKnowToBeCommitted(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		m := followers[0]
		leader.drive.hungUntil, followers[1].drive.hungUntil = w.now+100*ms, w.now+100*ms
		w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
		w.pass(50 * ms)
		m.losePower(never)
		w.pass(time.Second)
		held := w.ledger.last
		w.moveLeadTo(followers[1])
		w.write(leader, 20)
		w.pass(6 * time.Second) // for a checkpoint
		w.leader().process.trimThrough(held)
		w.pass(7 * time.Second)

		m.downUntil = 0 // only for long enough to store the new term
		for m.start(); m.process.said.GetTerm() < leader.process.said.Term; {
			w.pass(ms / 10)
		}
		w.cut(w.machines, []*machine{m}, w.now+100*ms, wire.Control, wire.Bulk)
		w.pass(50 * ms)
		m.losePower(w.now)
	}, func(p *plan) { p.payloadBytes, p.segmentBytes = 8000, 512 })
}
