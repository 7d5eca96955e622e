package spread

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/peers"
)

const (
	// Any validator may send defaultLightRate bytes a second, unless its link proves full. That is so little because a link
	// may narrow at any time, and eight copies of the log would bury it before its queue showed.
	defaultLightRate = 4e6
	// Beyond that, an origin may send so many copies of the log, and the leader, and its neighbours together.
	originLogs, leaderLogs, neighbourLogs = 2.5, 1.75, 3.5
	// rateMemory is the time over which those are measured.
	rateMemory = 200 * time.Millisecond

	// The queues are looked at once in lookEvery. The longest, and the log's highest rate, fade over about peakMemory looks.
	lookEvery, peakMemory = 50 * time.Millisecond, 30
	// A link or a line with a longer standing queue than this is full.
	fullLinkQueue, fullLineQueue = 25 * time.Millisecond, 40 * time.Millisecond
	// It is then spared, down to one part in sparedPart of the log's rate. That is lowered again only after drainTime.
	sparedPart, drainTime = 4, time.Second
	// A queue that is barely full may be a busy host's, and is trusted for shortestSpared. Both the
	// certainty and the harm of another trial grow with the queue, so that time goes by its square.
	shortestSpared, longestSpared = 2 * time.Second, 10 * time.Minute
	// Busy hosts can pass for full lines. Up to this rate of the log, even a starved one can fetch for its whole region.
	mostThinRate = 40e6
)

// way is how a validator sends something that many followers need.
type way int

const (
	// direct has the fewest hops.
	direct way = iota
	// relayed has one more. A body goes through a follower in each other region, and a run through a neighbour of the leader's.
	relayed
	// byTree has up to three, and the fewest copies.
	byTree
)

// outlet chooses the quickest way for which this validator's link, and the lines between regions, have room.
// Each entry waits for those before it, so it would gain nothing to send only some the quick way.
type outlet struct {
	links     links
	lightRate float64
	// logged is the growth of the log.
	logged flow.Meter
	// These are what it would send: of its bodies by each way, and of whole runs by the direct one.
	direct, relayed, whole flow.Meter

	lookedAt time.Time
	// peakRate is that of the log. A stall must not pass for a light load.
	peakRate    float64
	hostDelay   time.Duration
	link, lines limit
	// lineQueue is zero unless they have lately been full.
	lineQueue time.Duration
}

func newOutlet(l links, lightRate float64) outlet {
	meter := flow.Meter{Memory: rateMemory}
	return outlet{links: l, lightRate: lightRate, logged: meter, direct: meter, relayed: meter, whole: meter}
}

// wayOfBody takes its size, and the copies of it that would leave by each way.
func (o *outlet) wayOfBody(now time.Time, bytes, directCopies, relayedCopies int) way {
	o.direct.Add(now, bytes*directCopies)
	o.relayed.Add(now, bytes*relayedCopies)
	switch room := max(o.lightRate, originLogs*o.logged.At(now)); {
	case o.link.binds(now, o.peakRate) || o.relayed.At(now) > room:
		return byTree
	case o.sparesLines(now) || o.direct.At(now) > room:
		return relayed
	}
	return direct
}

// wayOfRun takes its size, and how many followers need it whole.
func (o *outlet) wayOfRun(now time.Time, bytes, copies int) way {
	o.whole.Add(now, bytes*copies)
	switch logged, whole := o.logged.At(now), o.whole.At(now); {
	case o.sparesLines(now):
	case !o.link.binds(now, o.peakRate) && whole+o.direct.At(now) <= max(o.lightRate, leaderLogs*logged):
		return direct
	case whole <= neighbourLogs*logged:
		return relayed
	}
	return byTree
}

func (o *outlet) sparesLines(now time.Time) bool { return o.lines.binds(now, o.peakRate) }

func (o *outlet) linesWereFull(now time.Time) bool { return now.Before(o.lines.until) }

// thinLines reports whether a catch-up should spare them. It holds under a light load too, since the catch-up would fill them again.
func (o *outlet) thinLines(now time.Time) bool {
	return o.linesWereFull(now) && max(o.lines.rate*sparedPart, o.peakRate) < mostThinRate
}

func (o *outlet) linesQueue() bool { return o.lineQueue > fullLineQueue }

// lineDelay is how much later than usual something may come that is only waiting for the lines, of which
// it may cross two. To ask for it would lengthen their queues.
func (o *outlet) lineDelay() time.Duration { return 2 * o.lineQueue }

func (o *outlet) advance(now time.Time, log Log) {
	if now.Sub(o.lookedAt) < lookEvery {
		return
	}
	o.lookedAt, o.peakRate = now, max(o.peakRate-o.peakRate/peakMemory, o.logged.At(now))
	voters := o.links.Voters(now)
	o.hostDelay = o.links.hostDelay(voters)
	switch own, lines := o.links.ownQueue(voters), o.links.lineQueue(voters, peers.KeptBeats); {
	case own > fullLinkQueue:
		o.link.noteFull(now, o.peakRate, float64(own)/float64(fullLinkQueue))
	case lines > fullLineQueue:
		o.lines.noteFull(now, o.peakRate, float64(lines)/float64(fullLineQueue))
	}
	if o.lineQueue -= o.lineQueue / peakMemory; o.linesWereFull(now) {
		o.lineQueue = max(o.lineQueue, o.links.lineQueue(voters, 1))
	}
	o.learnLines(now, log.Standing().Leader)
}

func (o *outlet) describeLines(now time.Time) *wire.Lines {
	if !o.linesWereFull(now) {
		return nil
	}
	return &wire.Lines{Limit: int64(o.lines.rate), LastsMs: o.lines.until.Sub(now).Milliseconds(), QueueMicros: o.lineQueue.Microseconds()}
}

// learnLines takes the leader's word, so that all spare the lines together, and the next leader needs no trial of its own.
func (o *outlet) learnLines(now time.Time, leader *peers.Peer) {
	if leader == nil || leader.Pulse.Lines == nil {
		return
	}
	told := leader.Pulse.Lines
	o.lineQueue = max(o.lineQueue, time.Duration(told.QueueMicros)*time.Microsecond)
	if !o.linesWereFull(now) || float64(told.Limit) < o.lines.rate {
		o.lines.rate = float64(told.Limit)
	}
	o.lines.extend(now, time.Duration(told.LastsMs)*time.Millisecond)
}

// limit is a rate of the log from which on, for a time, something has no room for extra copies.
type limit struct {
	rate         float64
	setAt, until time.Time
}

func (l *limit) binds(now time.Time, rate float64) bool { return now.Before(l.until) && rate >= l.rate }

func (l *limit) noteFull(now time.Time, rate, fullness float64) {
	if !l.binds(now, rate) && now.Sub(l.setAt) > drainTime {
		l.rate, l.setAt = rate/sparedPart, now
	}
	l.extend(now, time.Duration(fullness*fullness*float64(shortestSpared)))
}

func (l *limit) extend(now time.Time, length time.Duration) {
	if until := now.Add(min(length, longestSpared)); until.After(l.until) {
		l.until = until
	}
}
