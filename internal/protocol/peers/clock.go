package peers

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// ClockTolerance is how far apart clocks may be and still agree.
	ClockTolerance = time.Minute
	// jumpWait is how long the agreed time must keep to a jump before it is believed.
	// That rides out a slip of a time server that most validators share.
	jumpWait = time.Minute
)

// Span holds the readings of a majority's clocks at one moment. So while only a
// minority is wrong, it holds the true time too.
type Span struct{ Earliest, Latest time.Time }

func (s Span) width() time.Duration { return s.Latest.Sub(s.Earliest) }

func (s Span) add(d time.Duration) Span { return Span{s.Earliest.Add(d), s.Latest.Add(d)} }

// Clock is the time of day that a majority of the voters agree on. Its methods
// take the validator's monotonic time as now.
type Clock struct {
	agreed atomic.Pointer[reading] // nil while there is none
	// believed is the last reading that was agreed, and jumped the first since then that did not follow from it.
	believed, jumped *reading
}

type reading struct {
	Span
	at time.Time
}

func (r *reading) followsFrom(earlier *reading) bool {
	return earlier != nil && r.Earliest.Sub(earlier.Earliest.Add(r.at.Sub(earlier.at))).Abs() <= ClockTolerance
}

// Read returns the agreed time, if there is one. Any goroutine may call it.
func (c *Clock) Read(now time.Time) (span Span, ok bool) {
	r := c.agreed.Load()
	if r == nil {
		return Span{}, false
	}
	return r.add(now.Sub(r.at)), true
}

// Set takes the clocks of the voters in reach, this validator's among them if it votes.
func (c *Clock) Set(now time.Time, clocks []Span, majority int) {
	span, ok := closest(clocks, majority)
	r := &reading{span, now}
	switch {
	case !ok:
		r = nil
	case c.believed == nil || r.followsFrom(c.believed) || r.followsFrom(c.jumped) && now.Sub(c.jumped.at) >= jumpWait:
		c.believed, c.jumped = r, nil
	case r.followsFrom(c.jumped):
		r = nil
	default:
		c.jumped, r = r, nil
	}
	c.agreed.Store(r)
}

// closest returns the span of the count clocks that are nearest each other, if they agree.
func closest(clocks []Span, count int) (best Span, ok bool) {
	slices.SortFunc(clocks, func(a, b Span) int { return a.Earliest.Compare(b.Earliest) })
	for ; len(clocks) >= count; clocks = clocks[1:] {
		latest := slices.MaxFunc(clocks[:count], func(a, b Span) int { return a.Latest.Compare(b.Latest) })
		if span := (Span{clocks[0].Earliest, latest.Latest}); span.width() <= ClockTolerance && (!ok || span.width() < best.width()) {
			best, ok = span, true
		}
	}
	return best, ok
}

// Clocks returns what the reachable voters' clocks can be showing now. A pulse
// was sent before it arrived, and after the pulse of ours that it echoes.
func (t *Table) Clocks(now time.Time) (clocks []Span) {
	for _, p := range t.Voters(now) {
		if p.Pulse.UnixMicros == 0 || p.Pulse.EchoMicros == 0 {
			continue // release 0.1.0 does not tell its time of day
		}
		said, echoed := time.UnixMicro(p.Pulse.UnixMicros), t.origin.Add(time.Duration(p.Pulse.EchoMicros)*time.Microsecond)
		least := now.Sub(p.pulseAt)
		clocks = append(clocks, Span{said.Add(least), said.Add(max(least, now.Sub(echoed)))})
	}
	return clocks
}
