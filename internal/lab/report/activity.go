package report

import (
	"slices"
	"time"
)

// Moments is a set of moments in a run, one bit for each millisecond.
type Moments []byte

// Set marks a moment.
func (m *Moments) Set(at time.Duration) {
	ms := int(at.Milliseconds())
	m.grow(ms/8 + 1)
	(*m)[ms/8] |= 1 << (ms % 8)
}

func (m *Moments) grow(size int) {
	if missing := size - len(*m); missing > 0 {
		*m = append(*m, make([]byte, missing)...)
	}
}

func (m *Moments) has(ms int) bool { return ms/8 < len(*m) && (*m)[ms/8]>>(ms%8)&1 != 0 }

func (m *Moments) merge(other Moments) {
	m.grow(len(other))
	for i, marks := range other {
		(*m)[i] |= marks
	}
}

const (
	// heldStep is the spacing of Activity.Held.
	heldStep = 50 * time.Millisecond
	// heldSlack is how long a request may take to be accepted or refused, and
	// an acknowledgement to come back, before the cluster counts as holding it.
	heldSlack = 250 * time.Millisecond
)

// Activity is what gateways saw, finer than by the second.
type Activity struct {
	// Asked marks when an honest write arrived or was sent, and Acked when one
	// was acknowledged.
	Asked Moments `json:"asked"`
	Acked Moments `json:"acked"`
	// Held counts, at every heldStep, the writes that the cluster must have been
	// holding: a lower bound on its backlog that owes nothing to its own counts.
	Held []int64 `json:"held"`
	// Slow marks the steps at which Held proves nothing, since requests may have
	// been lying in a socket or a proxy.
	Slow Moments `json:"slow"`
}

// Probed takes the timing of a request that needs no commit.
func (a *Activity) Probed(sent, answered time.Duration) {
	if answered-sent < heldSlack/4 {
		return
	}
	for at := max(sent-heldSlack, 0).Truncate(heldStep); at <= answered+2*heldSlack; at += heldStep {
		a.Slow.Set(at)
	}
}

// mostHeld is the highest count that stands.
func (a *Activity) mostHeld() (most int64) {
	for step, held := range a.Held {
		if !a.Slow.has(step * int(heldStep.Milliseconds())) {
			most = max(most, held)
		}
	}
	return most
}

// Committed takes an attempt that put a write into the log.
func (a *Activity) Committed(sent, answered time.Duration) {
	for step := int((sent+heldSlack)/heldStep) + 1; time.Duration(step)*heldStep <= answered-heldSlack; step++ {
		a.addHeld(step, 1)
	}
}

func (a *Activity) addHeld(step int, count int64) {
	for len(a.Held) <= step {
		a.Held = append(a.Held, 0)
	}
	a.Held[step] += count
}

// Merge adds what other gateways saw.
func (a *Activity) Merge(other *Activity) {
	a.Asked.merge(other.Asked)
	a.Acked.merge(other.Acked)
	a.Slow.merge(other.Slow)
	for step, count := range other.Held {
		a.addHeld(step, count)
	}
}

// blurred returns a copy that compresses better. It has no gap of up to shortest, and each so many
// steps of Held have their lowest count, which is still a lower bound.
func (a *Activity) blurred(shortest time.Duration, steps int) Activity {
	b := Activity{Asked: slices.Clone(a.Asked), Acked: slices.Clone(a.Acked), Slow: a.Slow}
	for ms, last := 0, -1; ms < 8*len(a.Acked); ms++ {
		if !a.Acked.has(ms) {
			continue
		}
		for hole := last + 1; last >= 0 && int64(ms-last-1) <= shortest.Milliseconds() && hole < ms; hole++ {
			b.Acked.Set(time.Duration(hole) * time.Millisecond)
		}
		last = ms
	}
	b.Asked.merge(b.Acked) // no gap begins there anyway
	for counts := range slices.Chunk(a.Held, steps) {
		b.Held = append(b.Held, slices.Repeat([]int64{slices.Min(counts)}, len(counts))...)
	}
	return b
}

// gap is a stretch in which writes were waiting and none was acknowledged.
type gap struct{ start, end time.Duration }

// gaps lists the gaps that start before the load ends. One that no
// acknowledgement closes runs to that end.
func (a *Activity) gaps(end time.Duration) (gaps []gap) {
	start := time.Duration(-1)
	for ms := range max(int(end.Milliseconds()), 8*len(a.Acked)) {
		now := time.Duration(ms) * time.Millisecond
		if start >= 0 && a.Acked.has(ms) {
			gaps = append(gaps, gap{start, now})
			start = -1
		} else if start < 0 && now < end && a.Asked.has(ms) && !a.Acked.has(ms) {
			start = now
		}
	}
	if start >= 0 {
		gaps = append(gaps, gap{start, end})
	}
	return gaps
}

// longestGap is the longest of the gaps that overlap from..to, in milliseconds.
func longestGap(gaps []gap, from, to time.Duration) (longest int64) {
	for _, g := range gaps {
		if g.start < to && g.end > from {
			longest = max(longest, (g.end - g.start).Milliseconds())
		}
	}
	return longest
}
