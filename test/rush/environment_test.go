//go:build extras

package rush

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// environment is a scenario drawn from a seed: normal load, the onset of an
// overload, and then the phases that are scored.
type environment struct {
	scenario
	about string
}

const (
	firstScored = 2
	// mostWrites keeps a run quick. Faster disks get larger records instead.
	mostWrites = 8000
)

type chooser struct{ *rand.Rand }

// between is uniform on a logarithmic scale.
func (c chooser) between(lo, hi float64) float64      { return lo * math.Pow(hi/lo, c.Float64()) }
func (c chooser) millis(lo, hi float64) time.Duration { return seconds(c.between(lo, hi) / 1000) }
func (c chooser) chance(p float64) bool               { return c.Float64() < p }

func (c chooser) machine() machine {
	m := machine{roundTrip: c.millis(0.1, 3), sync: c.millis(0.1, 100), rate: c.between(0.5, 300) * (1 << 20)}
	switch {
	case c.chance(0.12):
		m.rate = unlimited
	case c.chance(0.15):
		m.sliced = true
	}
	if c.chance(0.2) {
		m.sync, m.syncsPerSecond = min(m.sync, c.millis(0.3, 3)), c.between(20, 1000)
	}
	if c.chance(0.2) {
		m.stall, m.stallEvery = c.millis(20, 200), c.millis(1000, 10_000)
	}
	if c.chance(0.3) {
		m.roundTrip = c.millis(3, 150)
	}
	return m
}

// spread gives each validator the machine, or if they are unequal, something like it.
func (c chooser) spread(m machine, validators int) (machines []machine, about string) {
	unequal, far := c.chance(0.3), c.chance(0.15)
	for i := range validators {
		own := m
		if unequal {
			own.sync, own.rate = seconds(m.sync.Seconds()*c.between(0.5, 2)), m.rate*c.between(0.5, 2)
			own.roundTrip = min(seconds(m.roundTrip.Seconds()*c.between(0.5, 2)), 150*time.Millisecond)
		}
		if far && i == 1 {
			own.roundTrip = 150 * time.Millisecond
		}
		machines = append(machines, own)
	}
	machines[0].roundTrip = 0
	about = fmt.Sprintf("sync %.1fms %.1fMiB/s trip %.1fms", 1000*m.sync.Seconds(), m.rate/(1<<20), 1000*m.roundTrip.Seconds())
	about += mention(m.sliced, " sliced") + mention(m.syncsPerSecond > 0, fmt.Sprintf(" %.0fsyncs/s", m.syncsPerSecond))
	about += mention(m.stall > 0, fmt.Sprintf(" stalls %dms/%.0fs", m.stall.Milliseconds(), m.stallEvery.Seconds()))
	return machines, about + mention(unequal, " unequal") + mention(far, " one far")
}

func mention(is bool, text string) string {
	if is {
		return text
	}
	return ""
}

func drawEnvironment(seed uint64) environment {
	c := chooser{rand.New(rand.NewPCG(seed, 7))}
	s := scenario{
		seed: seed, validators: 3 + c.IntN(13), merchants: int(c.between(10, 1e6)),
		even: c.chance(0.25), obeysHints: c.chance(0.5),
	}
	if c.chance(0.25) {
		s.largeEvery = 20
	}
	first := c.machine()
	before, about := c.spread(first, s.validators)
	after := before
	if c.chance(0.35) {
		next := c.machine()
		if first.rate != unlimited && next.rate != unlimited {
			next.rate = min(max(next.rate, first.rate/4), 4*first.rate)
		} else {
			next.rate = first.rate
		}
		var aboutNext string
		after, aboutNext = c.spread(next, s.validators)
		about += ", then " + aboutNext
	}

	// Loads are set by the disks' byte rates. With no limit, any load will do.
	limit := func(machines []machine) float64 { return min(byteLimit(machines), 100<<20) }
	if first.rate != unlimited {
		limit = byteLimit
	}
	most, overload := max(limit(before), limit(after)), c.between(1.2, 4)
	s.recordBytes = max(typicalRecord, int(most/mostWrites))
	perByte := 1 / float64(s.recordBytes)
	if s.largeEvery > 0 {
		s.recordBytes = max(typicalRecord, s.recordBytes/4)
		perByte = 1 / s.mixedMeanBytes()
	}
	set := func(machines []machine) func([]machine) { return func(to []machine) { copy(to, machines) } }
	s.phases = []phase{
		{length: 2 * second, rate: c.between(0.05, 0.5) * limit(before) * perByte, change: set(before)},
		{length: 3 * second, rate: overload * limit(before) * perByte},
		{length: 5 * second, rate: overload * limit(before) * perByte},
		{length: 10 * second, rate: overload * limit(after) * perByte, change: set(after)},
	}
	about = fmt.Sprintf("%d validators, %s; %d gateways%s%s%s, %.1f times the limit", s.validators, about, s.merchants,
		mention(s.even, " even"), mention(s.largeEvery > 0, " mixed"), mention(s.obeysHints, " obedient"), overload)
	return environment{s, about}
}

// mixedMeanBytes is the mean size of the merchants' writes.
func (s *scenario) mixedMeanBytes() float64 {
	var bytes, writes float64
	for g := range s.merchants {
		bytes, writes = bytes+s.popularity(g)*float64(s.meanBytes(g)), writes+s.popularity(g)
	}
	return bytes / writes
}
