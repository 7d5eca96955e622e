// Package flow holds the laws of flow control: the window that follows the
// commit rate, its split among the validators, the fair rate, and the gate and
// hints that apply that rate to gateways. It is pure logic, fed with commits,
// demand and the time, and knows nothing of disks or of a configured capacity.
package flow

import "time"

const (
	// DefaultTarget is how much work the window holds, in time, beyond what the
	// round trip and the fixed cost of a sync require. In a rush the window is
	// about half full, and the slowest writes wait some three quarters of this.
	DefaultTarget = 105 * time.Millisecond
	// meanDelay is the part of the horizon that the mean commit delay may take.
	// It holds the waits down under a flood that keeps the window full.
	meanDelay  = 0.6
	slowGrowth = 1.0 / 12 // of the shortfall, each round
	headroom   = 1.5      // over the present rate, on a disk that is plainly busy
	plainQueue = 0.15     // of the target: a commit this much slower than the base met a queue

	minWindow = 32 << 10
	// startRate sizes the first window, in bytes a second. It only has to be
	// within reach of the truth.
	startRate = 6 << 20

	baseMultiple   = 4  // an acknowledgement spans two round trips and up to two syncs
	periodHorizons = 40 // the base delay is measured again after this many horizons
	slackRate      = 0.8
)

// Window is the leader's limit on admitted but uncommitted bytes. It moves
// toward what the cluster commits in one horizon.
type Window struct {
	target time.Duration
	size   float64
	limit  float64 // the bound

	// base is the commit delay of an empty pipeline. Group commit makes every other
	// delay grow with the window, so only a probe can raise it.
	base, lastProbe time.Duration
	periodStart     time.Time

	round  round
	delay  time.Duration // the mean of the last round
	latest time.Duration // the last commit's

	// While the cluster gives slack, size is frozen and scale steers the commit
	// rate to slackRate of what size stands for.
	slack bool
	scale float64
}

// round measures the commit rate over time in which there was work to commit.
type round struct {
	start     time.Time
	busy      time.Duration
	bytes     float64
	byteDelay float64 // the sum of bytes times seconds of delay
}

// NewWindow starts from the delay of the leader's first, empty entry.
func NewWindow(now time.Time, target, firstDelay time.Duration, limit float64) *Window {
	w := &Window{
		target: target, scale: 1, limit: limit,
		base: firstDelay, lastProbe: firstDelay, periodStart: now,
		round: round{start: now},
	}
	w.size = startRate * w.Horizon().Seconds()
	return w
}

// Resume starts from the size that the last leader had found, if that is larger.
func (w *Window) Resume(size float64) { w.size = min(max(w.size, size), w.limit) }

// Size is the window in bytes.
func (w *Window) Size() float64 { return max(w.size*w.scale, minWindow) }

// Horizon is how long the window lasts at the commit rate.
func (w *Window) Horizon() time.Duration {
	return w.target + baseMultiple*w.base
}

// Delay is the recent mean time from proposal to commit.
func (w *Window) Delay() time.Duration { return w.delay }

// Slack reports whether the window is holding back.
func (w *Window) Slack() bool { return w.slack }

// SetSlack gives up part of the commit rate, or takes it back.
func (w *Window) SetSlack(slack bool) {
	if w.slack = slack; !slack {
		w.scale = 1
	}
}

// StartProbe reports whether it is time to measure an empty pipeline, and if
// so begins a new period.
func (w *Window) StartProbe(now time.Time) bool {
	if now.Sub(w.periodStart) < min(periodHorizons*w.Horizon(), 10*time.Second) {
		return false
	}
	w.periodStart = now
	return true
}

// Probed records the delay of a probe. One that meets other work on a disk is
// far too slow, so the base creeps up, unless two running show a wholly new floor.
func (w *Window) Probed(delay time.Duration) {
	if both := min(delay, w.lastProbe); both > w.target/2 {
		w.base = both
	} else {
		w.base = min(delay, w.base+w.base/8+250*time.Microsecond)
	}
	w.lastProbe = delay
}

// queued is the part of the commit delay that an empty pipeline would not have.
// Near zero the delay is all distance, and the cluster has capacity to spare.
// A short delay says no such thing: a throttled disk is quick until its quota is spent.
func (w *Window) queued() float64 {
	if w.delay == 0 { // no round has ended yet
		return 0
	}
	return 1 - float64(w.base)/float64(max(w.delay, w.base, w.target/4))
}

// strain runs from 0 to 1 as the latest commit shows that the cluster is behind.
// If the window fills without it, the window is too small, and will soon have grown.
func (w *Window) strain() float64 {
	wait := clamp(float64(w.latest-w.base)/(plainQueue*float64(w.target)), 0, 1)
	return wait * wait
}

// Commit records an entry that was proposed at one time and committed at
// another. busy is how long the log has had uncommitted entries since the last
// call.
func (w *Window) Commit(proposed, now time.Time, busy time.Duration, bytes int) {
	delay := now.Sub(proposed)
	w.base, w.latest = min(w.base, delay), delay
	if max(delay, w.delay) < w.Horizon()/4 && !w.slack {
		// One entry's speed is a floor under the cluster's, so a fast disk need
		// not wait for whole rounds.
		w.size = max(w.size, min(float64(bytes)*float64(w.Horizon())/float64(delay+time.Millisecond), 2*w.size, w.limit))
	}
	w.round.busy += busy
	w.round.bytes += float64(bytes)
	w.round.byteDelay += float64(bytes) * delay.Seconds()
}

// Adjust ends the round if it is long enough and has seen its own effect: an
// entry proposed in it has committed. It is called after a group of commits,
// with the time at which the last of them was proposed.
func (w *Window) Adjust(now, lastProposed time.Time, limit float64) {
	w.limit = limit
	horizon := w.Horizon()
	if w.round.busy < horizon || w.round.bytes == 0 || lastProposed.Before(w.round.start) {
		return
	}
	want := w.round.bytes / w.round.busy.Seconds() * horizon.Seconds()
	w.delay = time.Duration(w.round.byteDelay / w.round.bytes * float64(time.Second))
	neverIdle := w.round.busy > now.Sub(w.round.start)*9/10
	w.round = round{start: now}

	if !w.slack {
		want = min(want, w.size*meanDelay*float64(horizon)/float64(w.delay))
	}
	switch {
	case w.delay > horizon && !w.slack:
		w.size = min(w.size, want)
	case w.slack && w.delay < horizon:
		w.scale = clamp(w.scale*clamp(slackRate*w.size/want, 0.7, 1.3), minWindow/w.size, 1)
	case want > w.size && w.delay > horizon/3:
		// Near the top it grows slowly, so that the first seconds of a rush, when
		// the window is always full, are no slower than the rest.
		w.size += (want - w.size) * slowGrowth
	case want > w.size || w.delay > horizon/2:
		// A low rate with a short delay is low demand, and says nothing of capacity.
		w.size += (want - w.size) * max(0.5, 1-w.queued())
	case w.size > headroom*want && neverIdle && w.delay > 2*w.base+time.Millisecond:
		// Syncs this much longer than an empty one show a disk that is about half used.
		// A window that no overload has tested yet may be many times what it can take.
		w.size += (headroom*want - w.size) / 4
	}
	w.size = clamp(w.size, minWindow, limit)
}

func clamp(x, lo, hi float64) float64 { return max(lo, min(x, hi)) }
