package sim

import (
	"slices"
	"testing"
	"time"
)

// thinRate is one link's part of half a megabit a second, and far less than heavyLoad needs.
const thinRate = 8 << 10

func heavyLoad(p *plan) {
	p.payloadBytes, p.segmentBytes, p.indexSpan = 500, 1<<20, 1024
	p.bound.MaxBacklog *= 10
}

// The thin followers come first in the order of turns, and nothing has filled their links.
func TestAMinorityOnThinLinksNeitherKeepsNorWinsTheLead(t *testing.T) {
	schedule(t, 9, func(w *world, leader *machine, followers []*machine) {
		thin, until := append(slices.Clone(followers[:3]), leader), w.now+3*time.Second
		w.thin(thin, thinRate, until)
		term := leader.process.said.Term
		w.startLoad(until)
		w.pass(1500 * ms)
		if now := w.leader(); now == nil || slices.Contains(thin, now) || now.process.said.Term != term+1 {
			w.failf("%s leads after %d elections", now, len(w.ledger.leaders)-1)
		}
		w.expectNoElection(until - w.now)
	}, heavyLoad, func(p *plan) { p.payloadBytes *= 8 }) // each of the leader's links carries an eighth of the log
}

// Any successor would have to send two copies over its slow link.
func TestAHealthyLeaderStaysWhenItsFollowersLinksSlow(t *testing.T) { slowTheFollowersLinks(t, 1) }

func slowTheFollowersLinks(t *testing.T, seeds uint64) {
	scheduleSeeds(t, seeds, (*world).found, 3, func(w *world, _ *machine, followers []*machine) {
		until := w.now + 35*time.Second
		w.startLoad(until)
		for _, rate := range []int{64, 16, 8, 4} {
			w.expectNoElection(3 * time.Second)
			w.thin(followers, rate*thinRate, until)
		}
		w.expectNoElection(until - w.now)
	}, heavyLoad)
}

func TestAThinFollowerDeposesNoLeader(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		w.thin(followers[:1], thinRate, w.now+5*time.Second)
		w.startLoad(w.now + 5*time.Second)
		w.expectNoElection(5 * time.Second)
	}, heavyLoad)
}

// What it lacks makes one message, which takes far longer than a dead link is given.
func TestAFollowerCatchesUpOverAThinLink(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		behind := followers[0]
		behind.kill()
		w.write(leader, 60)
		w.thin([]*machine{behind}, thinRate, never)
		behind.start()
		w.pass(100 * ms)
		for range 2 { // a queue of copies would hold up the second
			w.write(leader, 1)
			last := w.ledger.last
			w.await("it has caught up", func() string {
				if behind.process.said.Applied.GetPosition() < last {
					return "it has not"
				}
				return ""
			})
		}
	}, heavyLoad)
}

func TestElectionsDieDownWhenEveryLinkIsThin(t *testing.T) {
	schedule(t, 5, func(w *world, _ *machine, _ []*machine) {
		until := w.now + 28*time.Second
		w.thin(w.machines, thinRate, until)
		w.startLoad(until)
		w.pass(18 * time.Second)
		last := w.ledger.last
		if w.expectNoElection(until - w.now); w.ledger.last == last {
			w.failf("nothing commits")
		}
	}, heavyLoad)
}

// The write takes longer to cross the link than a session may be silent.
func TestALargeWriteCommitsThroughAThinFollower(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		w.thin(followers[:1], 16*thinRate, never)
		w.plan.payloadBytes = 100_000
		c := w.newWrite(w.load.gateways[0])
		w.plan.payloadBytes = 50
		w.submit(followers[0].process, c.attempt())
		if w.pass(3 * time.Second); c.position == 0 {
			w.failf("the write of %d bytes has not committed", len(c.payload))
		}
	}, heavyLoad)
}
