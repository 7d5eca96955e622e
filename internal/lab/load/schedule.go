package load

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/lab/scenario"
)

const never = time.Duration(math.MaxInt64)

// schedule says when phases run and writes arrive. Times count from the start
// of the load.
//
// Arrivals are placed by expected count: the number of writes that their group is
// expected to have offered so far. A sender's expected counts are a Poisson process of
// fixed rate, so they need not change when a phase does, or ends early.
type schedule struct {
	scenario *scenario.Scenario
	spans    []report.Span
	rates    [][]float64 // by group and phase
	ends     [][]float64 // by group and phase: the expected count at which it ends
}

// newSchedule lays out phases of the given lengths.
func newSchedule(s *scenario.Scenario, lengths []time.Duration) *schedule {
	c := &schedule{scenario: s, rates: make([][]float64, len(s.Gateways)), ends: make([][]float64, len(s.Gateways))}
	var start time.Duration
	for p, length := range lengths {
		c.spans = append(c.spans, report.Span{Name: s.Phases[p].Name, Start: start, End: start + length})
		start += length
	}
	for g := range s.Gateways {
		var expectedCount float64
		for p, length := range lengths {
			// A period that has begun has had all its writes.
			if every := s.Gateways[g].Arrivals.Every; every > 0 {
				length = min(length.Truncate(every)+every, s.Phases[p].For)
			}
			expectedCount += s.Rate(p, g) * length.Seconds()
			c.rates[g], c.ends[g] = append(c.rates[g], s.Rate(p, g)), append(c.ends[g], expectedCount)
		}
	}
	return c
}

func fullSchedule(s *scenario.Scenario) *schedule {
	lengths := make([]time.Duration, len(s.Phases))
	for p := range lengths {
		lengths[p] = s.Phases[p].For
	}
	return newSchedule(s, lengths)
}

// cut ends a phase at a time inside it, and brings the later ones forward.
func (c *schedule) cut(phase int, at time.Duration) *schedule {
	lengths := make([]time.Duration, len(c.spans))
	for p, span := range c.spans {
		lengths[p] = span.End - span.Start
	}
	lengths[phase] = min(lengths[phase], at-c.spans[phase].Start)
	return newSchedule(c.scenario, lengths)
}

func (c *schedule) end() time.Duration { return c.spans[len(c.spans)-1].End }

// phase returns the phase that runs at a time, or their number after the last.
func (c *schedule) phase(at time.Duration) int {
	return sort.Search(len(c.spans), func(p int) bool { return at < c.spans[p].End })
}

// bounds returns when a phase runs. The one after the last has no end.
func (c *schedule) bounds(phase int) (from, to time.Duration) {
	if phase == len(c.spans) {
		return c.end(), never
	}
	return c.spans[phase].Start, c.spans[phase].End
}

// arrival returns when a group reaches an expected count above zero.
func (c *schedule) arrival(g *group, expectedCount float64) time.Duration {
	ends := c.ends[g.index]
	p, _ := slices.BinarySearch(ends, expectedCount)
	if p == len(ends) {
		return never
	}
	if p > 0 {
		expectedCount -= ends[p-1]
	}
	offset := time.Duration(expectedCount / c.rates[g.index][p] * float64(time.Second)).Truncate(g.Arrivals.Every)
	return min(c.spans[p].Start+offset, c.spans[p].End-1)
}

// cursor points at one of a sender's writes.
type cursor struct {
	seq           uint32
	expectedCount float64
}

func (g *identity) gap(seq uint32) float64 {
	return max(-math.Log(1-g.draw(seq, drawGap)), 1e-12) / g.share
}

func (g *identity) advance(c *cursor) {
	c.seq++
	c.expectedCount += g.gap(c.seq)
}
