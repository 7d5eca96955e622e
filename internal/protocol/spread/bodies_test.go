package spread

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// newClusterOfOrigins is in a rush that enters by every validator.
func newClusterOfOrigins(t *testing.T, regions string) *cluster {
	c := newCluster(t, regions, true)
	c.enterBy(c.validators...)
	return c
}

func (c *cluster) enterBy(origins ...*validator) {
	c.origins = origins
	c.run(time.Second, rushRate)
	c.reset()
}

func TestACommitOfABodyTakesOneRoundTrip(t *testing.T) {
	for regions, wait := range map[string]float64{"aaa": 5, "aaaaaaaaa": 7, "aaabbbccc": 16, "aaccddee": 36} {
		t.Run(regions, func(t *testing.T) {
			c := newClusterOfOrigins(t, regions)
			if c.run(time.Second, rushRate); c.behind(c.validators...) {
				t.Error("some are behind")
			}
			c.atMost("longest commit", c.wait(1), wait)
			c.atMost("copies from the busiest", c.mostCopies(), 1.05)
		})
	}
}

func TestUnderALightLoadTheLeaderSendsStraightToAll(t *testing.T) {
	c := newCluster(t, "aaabbbccc", true)
	const rate = 200 // with each entry's overhead, eight copies are just under defaultLightRate
	c.run(5*time.Second, rate)
	c.reset()
	c.run(time.Second, rate)
	if c.atMost("longest commit", c.wait(1), 11); slices.ContainsFunc(c.validators[1:], func(v *validator) bool { return v.sentBytes > 0 }) {
		t.Error("a follower has relayed")
	}
}

func TestNoTrialBuriesAThinLink(t *testing.T) {
	c := newCluster(t, "aaaaaaaaa", true)
	c.run(time.Second, 0)
	for _, v := range c.validators {
		v.linkRate = rushRate / 5
	}
	c.reset()
	c.run(30*time.Second, rushRate/10)
	c.atMost("median commit", c.wait(0.5), 15)
	c.atMost("longest commit", c.wait(1), 150)
}

// A queue shows only in half a second, by when eight copies would have made it seconds long.
func TestALinkThatNarrowsAtAStrokeIsNotBuried(t *testing.T) {
	const rate = rushRate / 10
	for name, origins := range map[string][]int{"whole entries": nil, "the leader's bodies": {0}, "a follower's bodies": {4}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "aaaaaaaaa", true)
			for _, at := range origins {
				c.origins = append(c.origins, c.validators[at])
			}
			c.run(6*time.Second, rate)
			for _, v := range c.validators {
				v.linkRate = 2 * rate
			}
			c.reset()
			if c.run(5*time.Second, rate); c.behind(c.validators...) {
				t.Error("some are behind")
			}
			c.atMost("longest commit", c.wait(1), 40)
		})
	}
}

func TestNoCommitWaitsLongForAFaultyOrigin(t *testing.T) {
	losesBodies := func(c *cluster, origin *validator, to ...*validator) {
		c.lost = func(from, at *validator, m *wire.Message) bool {
			return from == origin && m.Body != nil && slices.Contains(to, at)
		}
	}
	for name, fault := range map[string]func(*cluster, *validator){
		"silent":                     func(c *cluster, v *validator) { c.cutOff(v) },
		"whose bodies are all lost":  func(c *cluster, v *validator) { losesBodies(c, v, c.validators...) },
		"that reaches no neighbour":  func(c *cluster, v *validator) { losesBodies(c, v, c.validators[3:6]...) },
		"that is cut from one voter": func(c *cluster, v *validator) { losesBodies(c, v, c.validators[1]) },
		"on a thin link":             func(_ *cluster, v *validator) { v.linkRate = rushRate / 4 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOfOrigins(t, "aaabbbccc")
			fault(c, c.validators[4])
			c.run(5*time.Second, rushRate)
			c.atMost("longest commit", c.wait(1), 40)
			c.atMost("median commit", c.wait(0.5), 14)
			c.atMost("copies from the leader", c.copies(c.leader().sentBytes), 1.9)
		})
	}
}

// If each follower got its own copy for asking, the leader's full link would make every later entry late.
func TestLateBodiesDoNotMakeTheLeaderSendEveryCopy(t *testing.T) {
	c := newClusterOfOrigins(t, "aaabbbccc")
	c.leader().linkRate = 3 * rushRate
	c.lost = func(_, _ *validator, m *wire.Message) bool { return m.Body != nil }
	if c.run(10*time.Second, rushRate); c.copies(c.leader().sentBytes) < 1 {
		t.Error("the leader has sent too little for the log")
	}
	c.atMost("copies from the leader", c.copies(c.leader().sentBytes), 1.7)
	c.atMost("median commit", c.wait(0.5), 20)
	c.atMost("longest commit", c.wait(1), 300)
}

func TestNoValidatorSendsMuchMoreForUnevenWrites(t *testing.T) {
	for _, want := range []struct {
		origins []int // -1 is the leader's own packing
		wait    float64
	}{
		{[]int{0}, 16}, {[]int{4}, 16}, {[]int{4, 7}, 16}, {[]int{4, 4, 1, 2, 3, 5, 6, 7, 8}, 16}, {[]int{-1, -1, -1, 0, 1, 2, 3, 4, 5, 6, 7}, 18},
	} {
		t.Run(fmt.Sprint(want.origins), func(t *testing.T) {
			c := newCluster(t, "aaabbbccc", true)
			origins := make([]*validator, len(want.origins))
			for i, at := range want.origins {
				if at >= 0 {
					origins[i] = c.validators[at]
				}
			}
			c.enterBy(origins...)
			c.run(2*time.Second, rushRate)
			c.atMost("longest commit", c.wait(1), want.wait)
			c.atMost("copies from the busiest", c.mostCopies(), originLogs)
		})
	}
}

func TestFullLinesCarryEachBodyOnce(t *testing.T) {
	c := newClusterOfOrigins(t, "aaabbbccc")
	c.lineRate, c.window = rushRate*2/3, 100
	c.run(3*time.Second, rushRate)
	c.reset()
	if c.run(5*time.Second, rushRate); c.behind(c.validators...) {
		t.Error("some are behind")
	}
	c.atMost("copies between regions", c.copies(c.crossedBytes), 2.05)
	c.atMost("longest commit", c.wait(1), 25)
	for _, v := range c.validators {
		if !v.layer.SparesLines(c.now) {
			t.Errorf("%s would try the lines again, if it came to lead", v.name)
		}
	}
	if c.run(10*time.Second, rushRate/20); c.leader().layer.SparesLines(c.now) {
		t.Error("the lines are spared under a light load")
	}
}

// To spare the lines would send the bodies through those very hosts.
func TestBusyHostsDoNotPassForAFullLine(t *testing.T) {
	c := newClusterOfOrigins(t, "aaabbbccc")
	for _, v := range c.validators[6:] {
		v.wait = 60 * ms
	}
	if c.run(4*time.Second, rushRate/2); c.leader().layer.SparesLines(c.now) {
		t.Error("the lines are spared")
	}
}

func TestBodiesShortenCommitsAmidNoise(t *testing.T) {
	c := newClusterOfOrigins(t, "aaabbbccc")
	for _, v := range c.validators {
		v.linkRate = rushRate * 5 / 2
	}
	c.runAmidNoise(rand.New(rand.NewPCG(1, 2)), 10*time.Second)
	c.atMost("copies from the leader", c.copies(c.leader().sentBytes), 1.6)
	c.atMost("median commit", c.wait(0.5), 25)
	c.atMost("p99 of commits", c.wait(0.99), 100)
}

func TestABodyThatIsNotTheLeadersIsNotTaken(t *testing.T) {
	c := newClusterOfOrigins(t, "aaa")
	c.lost = func(_, _ *validator, m *wire.Message) bool {
		if m.Body != nil {
			m.Body.Data = bytes.Clone(m.Body.Data)
			m.Body.Data[len(m.Body.Data)-1]++
		}
		return false
	}
	c.run(100*ms, rushRate) // Append checks each entry
	if c.run(time.Second, 0); c.behind(c.validators...) {
		t.Error("some are behind")
	}
}

func TestBodiesThatAreNeverOrderedAreLetGo(t *testing.T) {
	c := newClusterOfOrigins(t, "aaa")
	c.lost = func(_, _ *validator, m *wire.Message) bool { return m.Forward != nil }
	c.run(900*ms, rushRate)
	shelf := &c.validators[1].layer.shelf
	if shelf.bytes == 0 || shelf.bytes > shelfBytes {
		t.Errorf("a follower holds %d bytes of them", shelf.bytes)
	}
	if c.run(2*shelfLife, 0); shelf.bytes+len(shelf.bodies) > 0 {
		t.Errorf("an idle follower holds %d bytes of them", shelf.bytes)
	}
}
