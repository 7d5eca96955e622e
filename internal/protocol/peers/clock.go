package peers

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// ClockTolerance is how far apart clocks may be and still agree.
	ClockTolerance = time.Minute
	// jumpWait is how long the agreed time must keep to a jump before it is believed.
	// That rides out a slip of a time server that most validators share.
	jumpWait = time.Minute
	// longestLull is how long after the log's last date a new process's first reading may
	// be without counting as a jump. A clock that is set to the wrong zone is off by more.
	longestLull = time.Hour - 2*ClockTolerance
	// heldUp is far above the jitter of a link and the drift between two pulses.
	heldUp = 250 * time.Millisecond
)

// Span holds the readings of a majority's clocks at one moment. So while only a
// minority is wrong, it holds the true time too.
type Span struct{ Earliest, Latest time.Time }

func (s Span) width() time.Duration { return s.Latest.Sub(s.Earliest) }

func (s Span) add(d time.Duration) Span { return Span{s.Earliest.Add(d), s.Latest.Add(d)} }

// Clock is the time of day that a majority of the voters agree on. Its methods
// take the validator's monotonic time as now.
type Clock struct {
	// shown is nil while no majority agrees, and agreed also while a jump is not yet believed.
	shown, agreed atomic.Pointer[reading]
	// lastAgreed is never nil again once there has been one.
	lastAgreed atomic.Pointer[reading]
	// believed is the last reading that was agreed, and jumped the first since then that did not follow from it.
	believed, jumped *reading
	// former is what was believed before the last jump. Clocks that return to it are believed at once.
	former *reading
}

type reading struct {
	Span
	at time.Time
	// lull is how much later the true time may have been.
	lull time.Duration
}

func (r *reading) followsFrom(earlier *reading) bool {
	if earlier == nil {
		return false
	}
	ahead := r.Earliest.Sub(earlier.Earliest.Add(r.at.Sub(earlier.at)))
	return ahead >= -ClockTolerance && ahead-ClockTolerance <= earlier.lull
}

func (r *reading) movedTo(now time.Time) (span Span, ok bool) {
	if r == nil {
		return Span{}, false
	}
	return r.add(now.Sub(r.at)), true
}

// Read returns the agreed time, if there is one. Any goroutine may call it.
func (c *Clock) Read(now time.Time) (span Span, ok bool) { return c.agreed.Load().movedTo(now) }

// Shown is Read without the wait after a jump.
func (c *Clock) Shown(now time.Time) (span Span, ok bool) { return c.shown.Load().movedTo(now) }

// Steady is Read, but goes on from the last agreement while there is none.
func (c *Clock) Steady(now time.Time) (span Span, ok bool) { return c.lastAgreed.Load().movedTo(now) }

// Expect gives a new process the log's last date, which is zero if it has none. Clocks
// are most often wrong at boot, so until then every reading counts as a jump. settled is this machine's
// time if its boot is long past, or else zero. That explains a lull of any length.
func (c *Clock) Expect(now time.Time, lastUnixMilli int64, settled time.Time) {
	if c.believed != nil {
		return
	}
	last := time.UnixMilli(lastUnixMilli)
	if c.former = (&reading{Span{last, last}, now, max(longestLull, settled.Sub(last))}); lastUnixMilli == 0 {
		c.former.lull = math.MaxInt64
	}
}

// Believes reports whether a clock shows the agreed time.
func (c *Clock) Believes(now, shown time.Time) bool {
	return (&reading{Span: Span{shown, shown}, at: now}).followsFrom(c.agreed.Load())
}

// Adopt spares a new process the wait after a jump, if the majority's clocks show what a peer already believes. That peer
// would date records so if it led. Machines that are rebooted in turn would otherwise take a quiet night for a jump.
func (c *Clock) Adopt(now time.Time, believed []Span) {
	for _, span := range believed {
		if r := (&reading{Span: span, at: now}); c.believed == nil && r.followsFrom(c.shown.Load()) {
			c.believed = r
		}
	}
}

// Set takes the clocks of the voters in reach, this validator's among them if it votes.
func (c *Clock) Set(now time.Time, clocks []Span, majority int) {
	// An entry that is dated now commits once a majority is back, and monotonic time has not been lost meanwhile.
	if len(clocks) < majority && c.goesOn(now, clocks) {
		return
	}
	var r *reading
	if span, ok := closest(clocks, majority); ok {
		r = &reading{Span: span, at: now}
	}
	c.shown.Store(r)
	if r != nil && !c.believe(r) {
		r = nil
	}
	if c.agreed.Store(r); r != nil {
		c.lastAgreed.Store(r)
	}
}

// goesOn reports whether the agreed time is still near each of some clocks. It is not after a machine has slept.
func (c *Clock) goesOn(now time.Time, clocks []Span) bool {
	strays := func(s Span) bool { return !(&reading{Span: s, at: now}).followsFrom(c.agreed.Load()) }
	return len(clocks) > 0 && !slices.ContainsFunc(clocks, strays)
}

func (c *Clock) believe(r *reading) bool {
	switch {
	case r.followsFrom(c.believed):
	case r.followsFrom(c.former):
		c.former = c.believed
	case !r.followsFrom(c.jumped):
		c.jumped = r
		return false
	case r.at.Sub(c.jumped.at) < jumpWait:
		return false
	default:
		c.former = cmp.Or(c.believed, c.former)
	}
	c.believed, c.jumped = r, nil
	return true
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

// noteClock takes a pulse before it replaces the last. One that was held up, as while this process was paused,
// shows less than the last did. The clock was set back only if the pulse cannot have been under way for so long.
func (t *Table) noteClock(now time.Time, p *Peer, pulse *wire.Pulse) {
	said, reached := time.UnixMicro(pulse.UnixMicros), p.clockReached.Add(now.Sub(p.pulseAt))
	longest := now.Sub(t.origin) - time.Duration(pulse.EchoMicros)*time.Microsecond
	if behind := reached.Sub(said); pulse.EchoMicros == 0 || behind < heldUp || behind > longest {
		reached = said
	}
	p.clockReached = reached
}

// Clocks returns what the reachable voters' clocks can be showing now, and which of them their own validators
// believe. A pulse was sent before it arrived, and after the pulse of ours that it echoes.
func (t *Table) Clocks(now time.Time) (clocks, believed []Span) {
	for _, p := range t.Voters(now) {
		if p.Pulse.UnixMicros == 0 || p.Pulse.EchoMicros == 0 {
			continue // the link is new
		}
		said, echoed := time.UnixMicro(p.Pulse.UnixMicros), t.origin.Add(time.Duration(p.Pulse.EchoMicros)*time.Microsecond)
		least := now.Sub(p.pulseAt)
		span := Span{p.clockReached.Add(least), said.Add(max(least, now.Sub(echoed)))}
		if clocks = append(clocks, span); p.Pulse.BelievesClock {
			believed = append(believed, span)
		}
	}
	return clocks, believed
}
