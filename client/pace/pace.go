// Package pace decides when a gateway may send, from the answers that it gets.
//
// A gateway sends freely until a write fails. Then all of it pauses, sends one
// write, and works through what is waiting at the pace that the cluster names.
// Where the cluster names none, it ramps up from what last got through, so that
// a large outbox is never sent all at once. A failure that speaks of one validator
// does none of this, unless the next few attempts fail too.
package pace

import (
	"math"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// quantum is how much of its pace a gateway with a backlog sends at once. A request costs as much as dozens of writes.
	quantum = 8 * time.Millisecond
	// lateness is how much of a late timer's delay the next gaps make up for.
	lateness = 5 * time.Millisecond
	// patience is how long unanswered writes can hold up a ramp.
	patience = time.Second

	// A failure without a hint pauses for up to firstBackoff, and for twice as
	// long each time in a row, up to maxDoublings times.
	firstBackoff = 50 * time.Millisecond
	maxDoublings = 4
	// If a probe fails slowly, its own time is doubled instead, up to longestBackoff. Each
	// timeout costs a validator a new connection, so quick retries would keep it swamped.
	longestBackoff = 4 * time.Second

	// The window doubles with each round trip up to steepUntil, and then grows
	// by gentleGrowth of itself, so that it overshoots the cluster by little.
	// A setback leaves keptOnSetback of it.
	steepUntil    = 64
	gentleGrowth  = 1.0 / 16
	keptOnSetback = 0.75
	// A gateway that has met no failure yet grows its window by firstGrowth instead, so that a far one is soon at full speed.
	firstGrowth = 0.5

	// detours is how often each write in flight may be turned away by one validator,
	// with nothing committing in between, before the whole cluster is taken to be out.
	detours = 3

	// Hints are held to these, so that a wrong one cannot stop a gateway for long.
	longestPause = time.Minute
	slowestPace  = 0.1
	// A pace is for writes as large as the one that was answered, which may be far larger than the rest of
	// a group. So it counts in full for one write, and the others together take at most longestGroup.
	longestGroup = 100 * time.Millisecond
)

type phase uint8

const (
	free    phase = iota // nothing has failed since the gateway was last idle
	paused               // one write may go at resume
	probing              // that write is out, and nothing has committed since
	flowing              // at the pace, or within the window if there is none
)

// Pacer paces one gateway. The zero value is a gateway that may send freely.
// Times are durations since any fixed moment, and each random argument is a
// fresh draw from [0, 1). A Pacer is not safe for concurrent use.
type Pacer struct {
	resume   time.Duration // the end of the last pause
	sent     time.Duration // when the last group was due
	gap      float32       // after that group, in writes: a new pace rescales it
	pace     float32       // writes a second; zero is no limit
	window   float32       // the most in flight while there is no pace
	inFlight int32
	// detoursLeft counts down while detouring, which lasts until a commit.
	detoursLeft int32
	detouring   bool
	unbroken    bool // no failure has ended its ramp
	strikes     uint8
	phase       phase
}

// Take returns how many of the waiting writes may be sent now, and counts them
// as in flight. The caller owes one Answer for each.
func (p *Pacer) Take(now time.Duration, waiting int, random float64) int {
	due := p.Next()
	if waiting <= 0 || now < due {
		return 0
	}
	n := 1
	switch {
	case p.phase == free:
		n = waiting
	case p.phase == paused:
		p.phase = probing
	case p.pace > 0:
		n = int(min(math.Ceil(float64(p.pace)*quantum.Seconds()), float64(waiting)))
	default:
		n = min(max(p.room(), 1), waiting)
	}
	p.inFlight += int32(n)
	p.sent = max(due, now-lateness)
	p.gap = float32(float64(n) - 0.5 + random) // more jitter would add up to a queue
	return n
}

// Charge counts toward the pace some writes that go with those which Take has just given, and have no Answer of their own.
func (p *Pacer) Charge(writes int) { p.gap += float32(writes) }

// Next returns the time from which Take gives something, which may be past.
// Take, Answer and Idle can each move it either way.
func (p *Pacer) Next() time.Duration {
	switch {
	case p.phase == free:
		return 0
	case p.phase == paused:
		return p.resume
	case p.pace > 0:
		others := max(float32(math.Floor(float64(p.gap)-0.5)), 0)
		wait := min(p.gap/p.pace, (p.gap-others)/p.pace+float32(longestGroup.Seconds()))
		return p.sent + time.Duration(float64(wait)*float64(time.Second))
	case p.room() > 0:
		return p.sent
	}
	return p.sent + patience
}

// room is how many more writes the window holds.
func (p *Pacer) room() int {
	if p.phase == probing && p.inFlight > 0 {
		return 0
	}
	return int(p.window) - int(p.inFlight)
}

// Answer takes the result of one write in flight. A timeout or a dead
// connection is a Result with the outcome api.Unknown and nothing else.
func (p *Pacer) Answer(now time.Duration, result *api.Result, random float64) {
	switch outcome := result.Outcome; {
	case outcome == api.Committed, result.Reason == api.Conflict, result.Reason == api.TooOld: // the leader has judged its ID
		p.setPace(result.Pace)
		p.advance()
	case result.Scope == api.ScopeValidator && p.detour():
	case outcome == api.Refused:
		p.setPace(result.Pace)
		p.pause(now, result.RetryAfterMS, random)
	case outcome == api.Unknown:
		// A pace that no answer renews may be far too high, and puts no limit on writes in flight.
		if result.Pace > 0 || p.phase == probing {
			p.setPace(result.Pace)
		}
		p.pause(now, result.RetryAfterMS, random)
	}
	p.inFlight--
}

// Break is Answer for the failure that ends a sequence of ordered requests. It stands for all the writes that were
// in flight as its request left, although those before it have been answered since. Those behind it get Skip.
func (p *Pacer) Break(now time.Duration, result *api.Result, wereInFlight int, random float64) {
	behind := p.inFlight - 1
	p.inFlight = max(p.inFlight, int32(wereInFlight))
	if _, alone := Alone(result, 0); alone { // there is no pause, but all behind it were sent in vain
		p.window, p.unbroken = max(min(p.window, float32(p.inFlight))*keptOnSetback, 1), false
	} else {
		p.Answer(now, result, random)
	}
	p.detoursLeft, p.inFlight = max(p.detoursLeft-p.inFlight, 0), behind
}

// Idle says that the gateway has nothing waiting, which ends its pacing. A
// pause still runs to its end.
func (p *Pacer) Idle(now time.Duration) {
	if now >= p.resume {
		p.phase = free
	}
}

// Ramp has a free gateway ramp up from a window of at least n writes, as it would
// after a failure. It is for one that starts with a large outbox.
func (p *Pacer) Ramp(n int) {
	if p.phase == free {
		p.phase, p.window, p.gap, p.unbroken = flowing, max(p.window, float32(n)), 0, true
	}
}

// Paced reports whether a failure still governs when the gateway sends.
func (p *Pacer) Paced() bool { return p.phase != free }

// Pace returns the cluster's latest pace, in writes a second. Zero is no limit.
func (p *Pacer) Pace() float64 { return float64(p.pace) }

// InFlight returns how many writes were taken and are not yet answered.
func (p *Pacer) InFlight() int { return int(p.inFlight) }

func (p *Pacer) setPace(pace float64) {
	p.pace = 0
	if pace > 0 {
		p.pace = float32(max(pace, slowestPace))
	}
}

// detour reports whether a write that one validator turned away may go again with no pause.
func (p *Pacer) detour() bool {
	if !p.detouring {
		p.detouring, p.detoursLeft = true, detours*p.inFlight
	}
	if p.detoursLeft <= 0 {
		return false
	}
	p.detoursLeft--
	if p.phase == probing {
		p.phase = paused // the probe has shown nothing, so another goes
	}
	return true
}

func (p *Pacer) advance() {
	p.strikes, p.detouring = 0, false
	if p.phase == probing {
		p.phase = flowing
	}
	// Only a window that is in use grows. Writes answered together leave it one
	// by one, so "in use" has to be generous.
	if p.phase != flowing || p.window > float32(max(8*p.inFlight, 2)) {
		return
	}
	switch {
	case p.window < steepUntil:
		p.window++
	case p.unbroken && p.pace == 0:
		p.window += firstGrowth
	default:
		p.window += gentleGrowth
	}
}

// pause stops the whole gateway. Writes that were in flight together fail
// together, so only the first failure counts as a new setback.
func (p *Pacer) pause(now time.Duration, hintMS int64, random float64) {
	var probeTook time.Duration
	if p.phase == probing {
		probeTook = now - p.sent
	}
	first := p.phase != paused
	if first {
		if p.phase != probing {
			p.window = float32(p.inFlight)
		}
		p.window = max(p.window*keptOnSetback, 1)
		p.phase, p.unbroken = paused, false
	}
	wait := time.Duration(min(hintMS, longestPause.Milliseconds())) * time.Millisecond
	if wait <= 0 && first {
		backoff := min(max(firstBackoff, probeTook)<<p.strikes, longestBackoff)
		wait = time.Duration(float64(backoff) * (1 + random) / 2)
		p.strikes = min(p.strikes+1, maxDoublings)
	}
	p.resume = max(p.resume, now+wait)
}
