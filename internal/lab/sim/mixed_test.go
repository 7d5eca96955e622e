package sim

import (
	"testing"
	"time"
)

// One disk stays very slow or nearly full, through a storm that may grow the cluster and through the reboots after it.
// A leader must be elected all the same, and commit.
func TestOnePoorDiskStopsNoMajorityAfterAStorm(t *testing.T) {
	const slow, full, unanimous, bare = "a very slow disk", "a nearly full disk", "all rebooted", "a bare majority was left"
	eachSeed(t, nil, func(w *world) {
		w.plan.listsEveryPeer = true
		w.storm()
		w.healAll()
		w.pass(2 * time.Second)
		var voters []*machine
		for _, m := range shuffled(w.random, w.members()) {
			if id, _ := m.identity(); id != 0 && id == w.ledger.roster().Member(m.name).Voter && !m.mayRelapse() {
				voters = append(voters, m)
			}
		}
		if len(voters) < max(3, w.ledger.roster().Voters()) {
			return // a restart may yet cost one its vote
		}
		poor, sync := voters[0], 2*time.Second
		if w.chance(0.5) {
			w.reach(slow)
			sync = w.between(sync, 8*time.Second)
			poor.crawl(sync)
		} else {
			w.reach(full)
			poor.nearlyFill()
		}
		w.pass(w.around(time.Second))
		term := w.ledger.applied().Term
		if w.chance(0.5) {
			w.reach(unanimous)
			w.blackOut(w.now + time.Second)
		} else {
			w.reach(bare)
			for i, m := range voters {
				if i < w.ledger.roster().Majority() {
					m.kill()
					m.start()
				} else {
					m.losePower(pick(w.random, w.now, never))
				}
			}
		}
		w.expectLeader(sync)
		for deadline := w.now + 30*sync; w.ledger.applied().Term == term; w.pass(pollEvery) {
			if w.now > deadline {
				w.failf("the leader commits nothing:\n%s", w.describe())
			}
		}
	}, slow, full, unanimous, bare)
}
