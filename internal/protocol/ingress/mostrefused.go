package ingress

import (
	"cmp"
	"slices"
	"time"
)

const (
	refusedPeriod = 2 * time.Second
	refusedShown  = 10
	// A cell takes a sample whenever its count has grown by a quarter. Only the first sampledCells to
	// reach each count do, and those are the ones that are shown. That makes a few hundred checks a second at most.
	sampleGrowth, sampledCells = 4, 16
	// sampleRounds is enough for any count.
	sampleRounds = 100
)

// mostRefused finds the gateways refused most, in fixed memory. Each cell keeps
// the gateway that has a majority of the refusals hashed to it. A refusal checks no
// signature, so a gateway's count holds only as far as samples of it prove genuine and new.
type mostRefused struct {
	cells   [512]refusedCell
	sampled [sampleRounds]uint8
	since   time.Time
	last    []refusedCell // the top of the last period
}

type refusedCell struct {
	gateway, lead, count uint32
	// It has been due so many samples, and the last at the count dueAt.
	rounds, dueAt uint32
	// These count the refusals for which its samples stand.
	checked, genuine uint32
}

// sample is a refused write that stands for so many.
type sample struct {
	candidate
	refusals uint32
}

func (m *mostRefused) cell(gateway uint32) *refusedCell {
	return &m.cells[gateway%uint32(len(m.cells))]
}

// note takes a candidate of so many writes. It returns for how many refusals that is to stand as a sample, or zero.
func (m *mostRefused) note(gateway, writes uint32) (refusals uint32) {
	cell := m.cell(gateway)
	switch {
	case cell.gateway == gateway:
	case cell.lead >= writes:
		cell.lead -= writes
		return 0
	default:
		*cell = refusedCell{gateway: gateway}
	}
	cell.lead += writes
	cell.count += writes
	if refusals = cell.count - cell.dueAt; refusals <= cell.dueAt/sampleGrowth {
		return 0
	}
	taken := &m.sampled[cell.rounds]
	if cell.rounds, cell.dueAt = cell.rounds+1, cell.count; *taken == sampledCells {
		return 0
	}
	*taken++
	return refusals
}

func (m *mostRefused) learn(s sample, genuine bool) {
	if cell := m.cell(s.gateway); cell.gateway == s.gateway {
		if cell.checked += s.refusals; genuine {
			cell.genuine += s.refusals
		}
	}
}

// proved is how many of the refusals were the gateway's own.
func (c refusedCell) proved() float64 {
	return float64(c.count) * float64(c.genuine) / float64(c.checked)
}

func (m *mostRefused) age(now time.Time) {
	if now.Sub(m.since) < refusedPeriod {
		return
	}
	top := slices.DeleteFunc(slices.Clone(m.cells[:]), func(c refusedCell) bool { return c.genuine == 0 })
	slices.SortFunc(top, func(a, b refusedCell) int { return cmp.Compare(b.proved(), a.proved()) })
	*m = mostRefused{since: now, last: top[:min(len(top), refusedShown)]}
}

func (in *Ingress) countRefusal(c *candidate, s *scratch) {
	if refusals := in.tally.refused.note(c.gateway, uint32(c.count)); refusals > 0 {
		s.samples = append(s.samples, sample{*c, refusals})
	}
}

// checkSamples runs after a request's last step. They are too few to wait for a turn.
func (in *Ingress) checkSamples(g *group, s *scratch) {
	s.candidates = s.candidates[:0]
	for _, each := range s.samples {
		s.candidates = append(s.candidates, each.candidate)
	}
	defer g.forgetVerifications()
	g.addVerifications(in.State.Cluster(), s)
	in.check(&g.verifications, g.each, true)
	in.askIndex(g, s, s.candidates)
	lost := in.State.Cluster().GetLostIds()
	for i := range s.candidates {
		g.each[i].Genuine = g.each[i].Genuine && s.isSurelyNew(&s.candidates[i], lost)
	}
	in.step(func() {
		for i, each := range s.samples {
			in.tally.refused.learn(each, g.each[i].Genuine)
		}
	})
}
