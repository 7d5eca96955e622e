package spread

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
)

func TestEachEntryEntersEachRegionOnce(t *testing.T) {
	for _, want := range []struct {
		regions               string
		labelled              bool
		crossed, copies, wait float64
	}{
		{"aaa", false, 0, 2, 5},
		{"aaaaaaaaa", false, 0, 1, 7},
		{"aaabbbccc", true, 2, 1.5, 16},
		{"aaabbbccc", false, 6, 2.2, 16},
		{"aabbc", true, 2, 2, 15},
		{"abc", true, 2, 2, 14},
		{"abcde", true, 4, 2.1, 34},
	} {
		t.Run(fmt.Sprint(want.regions, " ", want.labelled), func(t *testing.T) {
			c := newCluster(t, want.regions, want.labelled)
			if c.run(2*time.Second, rushRate); c.behind(c.validators...) {
				t.Error("some are behind")
			}
			c.atMost("copies between regions", c.copies(c.crossedBytes), want.crossed+0.05)
			c.atMost("copies from the busiest", c.mostCopies(), want.copies+0.05)
			c.atMost("longest commit", c.wait(1), want.wait)
		})
	}
}

func TestAFaultyRelayIsSoonPassedOver(t *testing.T) {
	faults := map[string]func(*cluster, *validator){
		"silent": func(c *cluster, v *validator) { c.cutOff(v) },
		"heard only by the leader": func(c *cluster, v *validator) {
			c.lost = func(from, to *validator, _ *wire.Message) bool { return from == v && to != c.leader() }
		},
		"on a thin link":   func(_ *cluster, v *validator) { v.linkRate = diskRate / 20 },
		"with a hung disk": func(_ *cluster, v *validator) { v.diskRate = 0 },
	}
	for name, fault := range faults {
		for _, place := range []struct {
			regions string
			relay   int
		}{{"aaaaaaaaa", 3}, {"aaabbbccc", 1}, {"aaabbbccc", 4}} {
			t.Run(fmt.Sprint(name, place), func(t *testing.T) {
				c := newCluster(t, place.regions, true)
				fault(c, c.validators[place.relay])
				c.run(12*time.Second, rushRate)
				c.atMost("longest commit", c.wait(1), 110)
				c.reset()
				c.run(3*time.Second, rushRate)
				c.atMost("longest commit later", c.wait(1), 20)
				c.atMost("copies from the busiest", c.mostCopies(), 2.5)
			})
		}
	}
}

func TestNeighboursWithNoFarLinksArePassedOver(t *testing.T) {
	for _, regions := range []string{"aabbc", "aaabbbccc"} {
		t.Run(regions, func(t *testing.T) {
			c := newCluster(t, regions, true)
			c.lost = func(from, to *validator, _ *wire.Message) bool {
				return from != c.leader() && to != c.leader() && (from.region == "a") != (to.region == "a")
			}
			c.run(6*time.Second, rushRate)
			c.reset()
			c.run(3*time.Second, rushRate)
			c.atMost("p90 of commits", c.wait(0.9), 20)
		})
	}
}

func TestAFarRegionWithNoLinksOfItsOwnIsFedFromOutside(t *testing.T) {
	c := newCluster(t, "aabbbb", true)
	c.lost = func(from, to *validator, _ *wire.Message) bool { return from.region == "b" && to.region == "b" }
	c.run(6*time.Second, rushRate)
	c.reset()
	c.run(3*time.Second, rushRate)
	c.atMost("p90 of commits", c.wait(0.9), 20)
}

func TestALinkThatPulsesCallCutNeedsNoTrial(t *testing.T) {
	for name, cut := range map[string]func(a, b *validator) bool{
		"inside the far region": func(a, b *validator) bool { return a.region == "b" && b.region == "b" },
		"between the regions":   func(a, b *validator) bool { return a.region != b.region && a.name != "v0" && b.name != "v0" },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "aabbbb", true)
			c.tellsLinks, c.lost = true, func(from, to *validator, _ *wire.Message) bool { return cut(from, to) }
			c.run(time.Second, rushRate/10) // so that the disks are left no backlog
			c.reset()
			c.run(5*time.Second, rushRate)
			c.atMost("longest commit", c.wait(1), 25)
			c.heal()
			c.run(3*time.Second, rushRate)
			c.reset()
			c.run(time.Second, rushRate)
			c.atMost("copies between regions once it is back", c.copies(c.crossedBytes), 1.05)
		})
	}
}

// Each follower stalls in its turn, as virtual machines do.
func TestAStalledRelayCostsNextToNothing(t *testing.T) {
	for regions, usual := range map[string]float64{"aaaaaaaaa": 5, "aaabbbccc": 14, "aaaccc": 34 + 30} { // a far receipt takes a round trip
		t.Run(regions, func(t *testing.T) {
			c := newCluster(t, regions, true)
			for _, v := range c.validators[1:] {
				v.stalledUntil = c.now.Add(150 * ms)
				c.run(time.Second, rushRate)
			}
			c.atMost("longest commit", c.wait(1), usual+20)
			c.atMost("copies between regions", c.copies(c.crossedBytes), 2.05)
		})
	}
}

// A validator's link may carry tails too, and its host may withhold its cores.
func TestABusyRelayGetsASmallerShare(t *testing.T) {
	for name, burden := range map[string]func(*validator){
		"little room on its link": func(v *validator) { v.linkRate = rushRate * 6 / 10 },
		"a wait at each step":     func(v *validator) { v.wait = 8 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "aaabbbccc", true)
			burden(c.validators[1])
			burden(c.validators[4])
			c.run(3*time.Second, rushRate)
			c.reset()
			c.run(10*time.Second, rushRate)
			c.atMost("median commit", c.wait(0.5), 22)
			c.atMost("p99 of commits", c.wait(0.99), 34)
			c.atMost("copies from the busy one", c.copies(c.validators[1].sentBytes), 0.6)
			c.atMost("copies from the busiest", c.mostCopies(), 2.5)
		})
	}
}

func TestAFarRegionDelaysNoCommit(t *testing.T) {
	c := newCluster(t, "aaabbbccc", true)
	c.cutOff(c.validators[6:]...)
	c.run(2*time.Second, rushRate)
	c.heal()
	c.run(5*time.Second, rushRate)
	c.atMost("longest commit", c.wait(1), 25)
}

func TestAReturningRegionCatchesUpAtItsDisksRateOnOneCopy(t *testing.T) {
	const absence = 3 * time.Second
	for name, first := range map[string]int{"near": 3, "far": 6} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "aaabbbccc", true)
			region := c.validators[first:][:3]
			c.cutOff(region...)
			c.run(absence, rushRate)
			c.heal()
			back := c.now
			for c.behind(region...) && c.now.Sub(back) < time.Minute {
				c.run(100*ms, rushRate)
			}
			const floor = rushRate / float64(diskRate-rushRate)
			c.atMost("absences until it is current", float64(c.now.Sub(back))/float64(absence), 1.2*floor)
			c.atMost("copies between regions", c.copies(c.crossedBytes), 2.2)
			c.atMost("copies from the busiest", c.mostCopies(), 2)
		})
	}
}

func TestOneThatIsBehindAloneCatchesUpInsideItsRegion(t *testing.T) {
	c := newCluster(t, "aaabbbccc", true)
	c.cutOff(c.validators[7])
	c.run(2*time.Second, rushRate)
	c.heal()
	if c.run(10*time.Second, rushRate); c.behind(c.validators...) {
		t.Error("it is still behind")
	}
	c.atMost("copies between regions", c.copies(c.crossedBytes), 2.05)
}

func TestASlowNeighbourHoldsNobodyBack(t *testing.T) {
	for _, rate := range []int{0, diskRate / 2} {
		c := newCluster(t, "aaabbbccc", true)
		c.cutOff(c.validators[6:]...)
		c.run(2*time.Second, rushRate)
		c.heal()
		c.validators[6].diskRate = rate
		if c.run(20*time.Second, rushRate); c.behind(c.validators[7:]...) {
			t.Errorf("beside a disk of %d bytes a millisecond, the others are still behind", rate)
		}
	}
}

func TestFullLinksDoNotMakeTheLeaderSendEveryCopy(t *testing.T) {
	c := newCluster(t, "aaaaaaaaa", false)
	for _, v := range c.validators {
		v.linkRate = rushRate * 11 / 10
	}
	c.run(time.Second, diskRate)
	c.run(10*time.Second, rushRate*9/10)
	if c.atMost("copies from the busiest", c.mostCopies(), 1.2); c.behind(c.validators...) {
		t.Error("the links have not recovered from the overload")
	}
}

func TestLostMessagesAreMadeUpFor(t *testing.T) {
	c, random := newCluster(t, "aaabbbccc", true), rand.New(rand.NewPCG(1, 2))
	c.lost = func(_, _ *validator, _ *wire.Message) bool { return random.IntN(10) == 0 }
	c.run(2*time.Second, rushRate)
	c.run(time.Minute, 0)
	for _, v := range c.validators {
		if r := &v.layer.receiver; v.durable != uint64(len(c.entries)) || r.bytes+len(r.rises)+len(r.requests.open) > 0 {
			t.Errorf("%s has stored %d of %d entries, and holds %d bytes", v.name, v.durable, len(c.entries), r.bytes)
		}
	}
	if kept := len(c.leader().layer.sender.batches); kept > 0 {
		t.Errorf("an idle leader keeps %d batches", kept)
	}
}

func TestStalledDisksBoundWhatIsSentAndHeld(t *testing.T) {
	c := newCluster(t, "aaaaa", false)
	for _, v := range c.validators {
		v.diskRate = 0
	}
	c.run(2*time.Second, rushRate)
	c.atMost("MiB sent", float64(c.leader().sentBytes>>20), aheadBytes>>20)
	for _, v := range c.validators {
		v.diskRate = diskRate
	}
	if c.run(3*time.Second, 0); c.behind(c.validators...) {
		t.Error("some are behind")
	}
	c.atMost("copies from the busiest", c.mostCopies(), 1.1)
}

func TestARunThatDoesNotFollowTheLogIsNotTaken(t *testing.T) {
	c := newCluster(t, "aaa", false)
	c.run(time.Second, 0)
	v := c.validators[1]
	alien := []*raftpb.Entry{{Index: new(v.last + 1), Term: new(uint64(term))}}
	for _, run := range []*wire.Run{{Term: term + 1, AfterTerm: term}, {Term: term, AfterTerm: term + 1}} {
		run.AfterIndex, run.Entries = v.last, alien
		v.layer.Receive(c.now, v.table.Named("v2"), &wire.Message{Run: run})
	}
	c.run(time.Second, rushRate) // Append checks each entry
}
