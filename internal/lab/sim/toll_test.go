//go:build extras

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// losePackets holds up each path between a group and the rest now and then, as TCP does while it waits to send a packet again.
// A chance of 3% adds about 25 ms to a round trip, and refuses no write. Real links that lose one packet in twenty do more harm.
func (w *world) losePackets(group []*machine, chance float64, until time.Duration) {
	if w.now >= until {
		return
	}
	stall := func(p *path) {
		if w.chance(chance) {
			p.stallUntil = max(p.stallUntil, w.now+w.between(20*ms, 150*ms))
		}
	}
	w.onPaths(group, w.others(group), stall)
	w.onPaths(w.others(group), group, stall)
	w.after(10*ms, func() { w.losePackets(group, chance, until) })
}

// share stops a machine at random for a third of the time, as a busy host does.
func (m *machine) share(until time.Duration) {
	if m.now < until {
		length := m.between(5*ms, 80*ms)
		m.process.pause(m.now + length)
		m.after(length+m.around(2*length), func() { m.share(until) })
	}
}

const staysFor = 15 * time.Second

func (w *world) expectOneMove(within time.Duration, from ...*machine) {
	old, term := w.leader(), w.leader().process.said.Term
	for end := w.now + within; w.now < end && (w.leader() == nil || w.leader() == old); {
		w.offerFor(100, time.Second)
	}
	if now := w.leader(); now == nil || slices.Contains(from, now) || now.process.said.Term != term+1 {
		w.failf("%s leads, after %d elections", now, len(w.ledger.leaders)-1)
	}
	w.startLoad(w.now + staysFor)
	w.expectNoElection(staysFor)
}

// The region is preferred, so the lead would come back to one of the leader's neighbours.
func TestTheLeadLeavesARegionThatLosesPackets(t *testing.T) {
	t.Parallel()
	schedule(t, 9, func(w *world, _ *machine, _ []*machine) {
		w.prefer(regions[0].name)
		w.pass(5 * time.Second)
		const within = 10 * time.Second
		lossy := w.inRegion(regions[0])
		w.losePackets(lossy, 0.03, w.now+within+staysFor)
		w.expectOneMove(within, lossy...)
		w.pass(within)
	}, heavyLoad, threeRegions)
}

func TestALeaderStaysWhileAnotherRegionLosesPackets(t *testing.T) {
	t.Parallel()
	schedule(t, 9, func(w *world, _ *machine, _ []*machine) {
		w.prefer(regions[0].name)
		w.pass(5 * time.Second)
		w.losePackets(w.inRegion(regions[1]), 0.06, w.now+15*time.Second)
		w.startLoad(w.now + 15*time.Second)
		w.expectNoElection(15 * time.Second)
	}, heavyLoad, threeRegions)
}

// Its own work could make such pauses, and a successor would then have them too.
func TestALeaderStaysThoughItPausesNowAndThen(t *testing.T) {
	t.Parallel()
	schedule(t, 5, func(w *world, leader *machine, _ []*machine) {
		leader.share(w.now + 45*time.Second)
		w.startLoad(w.now + 45*time.Second)
		w.expectNoElection(45 * time.Second)
	}, heavyLoad)
}

func TestALeaderStaysWhileAllHostsAreBusy(t *testing.T) {
	t.Parallel()
	schedule(t, 5, func(w *world, _ *machine, _ []*machine) {
		for _, m := range w.machines {
			m.share(w.now + 40*time.Second)
		}
		w.startLoad(w.now + 40*time.Second)
		w.expectNoElection(40 * time.Second)
	}, heavyLoad)
}

// Equal hosts are all short of cores. Whichever leads has the most work, and so waits far longer than the others.
func TestALeaderStaysWhileAllAreShortOfCores(t *testing.T) {
	t.Parallel()
	schedule(t, 5, func(w *world, _ *machine, _ []*machine) {
		const lasts = 20 * time.Second
		for _, m := range w.machines {
			m.crowd(w.now + lasts)
		}
		w.startLoad(w.now + lasts)
		w.expectNoElection(lasts)
	}, heavyLoad)
}

// crowd has a machine wait for a core again and again.
func (m *machine) crowd(until time.Duration) {
	if m.now < until {
		wait := m.between(5*ms, 20*ms)
		if m.leader() == m {
			wait = m.between(70*ms, 100*ms)
		}
		m.process.pause(m.now + wait)
		m.after(wait+m.between(2*ms, 8*ms), func() { m.crowd(until) })
	}
}

// A large registration keeps any leader busier than its idle followers. The pauses stand for that work.
func TestALeaderStaysWhileItRegistersGateways(t *testing.T) {
	t.Parallel()
	schedule(t, 5, func(w *world, leader *machine, _ []*machine) {
		until, named := w.now+8*time.Second, 0
		for at := w.now; at < until; at += 70 * ms {
			w.at(at, func() { leader.process.pause(w.now + 68*ms) })
		}
		var register func(api.CommandResult, error)
		register = func(api.CommandResult, error) {
			more := make([]api.NewGateway, 300)
			for i := range more {
				named++
				_, public := w.newKey()
				more[i] = api.NewGateway{Name: fmt.Sprint("shop-", named), PublicKey: public}
			}
			if w.now < until {
				w.after(ms, func() { w.try(leader.process, w.newCommand(&api.Command{AddGateways: more}), register) })
			}
		}
		register(api.CommandResult{}, nil)
		w.expectNoElection(until - w.now)
	}, heavyLoad)
}
