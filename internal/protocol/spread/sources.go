package spread

import (
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/peers"
)

const (
	// A source is passed over for so long after it has had nothing to give, or has been too slow.
	refusalPause    = 100 * time.Millisecond
	slowSourcePause = 30 * time.Second
	// busyDelay is how much longer than others' a source's queues may be. Commits may be waiting in them.
	busyDelay = 50 * time.Millisecond
	// wordDue is how long a follower that has been away gives the others to be heard, before it loads the leader's link.
	wordDue = 300 * time.Millisecond

	// A follower stops waiting for its neighbours, for alonePeriod, once it has not gained
	// in a trialPeriod for a part of which its disk had nothing to do.
	trialPeriod = time.Second
	idlePart    = 0.4
	alonePeriod = 10 * time.Second
)

// sources chooses whom a follower asks: a neighbour if one has the entries, and the leader only if no other does.
type sources struct {
	links    links
	outlet   *outlet
	notUntil map[string]time.Time
	turn     int
	// The present catch-up has been asking from beganAt until lastAt.
	beganAt, lastAt time.Time

	trial      trial
	aloneUntil time.Time
	// hadFetcherAt is when a neighbour was last fit to bring the entries in.
	hadFetcherAt time.Time
}

// trial measures a follower that waits for a neighbour.
type trial struct {
	since, lastAt time.Time
	backlog       uint64
	idle          time.Duration
}

// avoid reports false if it was avoiding that source already.
func (c *sources) avoid(now time.Time, name string, period time.Duration) bool {
	if now.Before(c.notUntil[name]) {
		return false
	}
	c.notUntil[name] = now.Add(period + c.links.RoundTripTo(name)*time.Duration(len(c.links.Linked()))) // so that each has its turn
	return true
}

// want is an entry that a follower lacks.
type want struct {
	// backlog is how many it lacks in all.
	index, backlog uint64
	// urgent is set if a commit may be about to need it.
	urgent bool
	// open is what the follower has asked for already.
	open []request
}

// choose returns a peer that has an entry, if any should be asked now, and the last that it has.
func (c *sources) choose(now time.Time, s Standing, w want) (source *peers.Peer, holds uint64) {
	index, backlog, urgent := w.index, w.backlog, w.urgent
	if now.Sub(c.lastAt) > trialPeriod {
		c.beganAt = now
	}
	c.lastAt = now
	l, thinLines := c.links, c.outlet.thinLines(now)
	// Over thin lines a neighbour is asked for all that it has, or each entry would cross them again while its disk is busy.
	last := func(p *peers.Peer) uint64 {
		if thinLines && l.near(p) && p.Pulse.LastTerm == s.Term {
			return p.Pulse.LastIndex
		}
		return p.Pulse.Applied.GetIndex()
	}
	others := slices.DeleteFunc(l.Members(now), func(p *peers.Peer) bool {
		return p == s.Leader || p.Pulse.Term != s.Term || p.In(api.PhaseRecovering) ||
			p.Pulse.Base.GetIndex() >= index || now.Before(c.notUntil[p.Name]) || l.Lagging(now, p)
	})
	holders := slices.DeleteFunc(slices.Clone(others), func(p *peers.Peer) bool { return last(p) < index })
	everyHolder, all := slices.Clone(holders), append(slices.Clone(holders), s.Leader)
	leastDelay := time.Duration(math.MaxInt64)
	for _, p := range all {
		leastDelay = min(leastDelay, l.BulkDelay(now, p))
	}
	busy := func(p *peers.Peer) bool { return l.BulkDelay(now, p) > 2*leastDelay+busyDelay }
	all, holders = slices.DeleteFunc(all, busy), slices.DeleteFunc(holders, busy)
	// When a whole region is behind, its first by name brings the entries in, unless that lacks twice as many.
	fetchesFirst := func(p *peers.Peer) bool {
		return p.Name < l.Self.Name && l.near(p) && !p.Pulse.ShortOfSpace && p.Pulse.LastIndex+backlog >= s.Matched.Index
	}
	// Over thin lines that is the quickest way even when commits wait, unless its disk holds it back.
	if slices.ContainsFunc(others, func(p *peers.Peer) bool { return fetchesFirst(p) && p.SyncDelay() < trialPeriod/2 }) {
		c.hadFetcherAt = now
	}
	switch {
	case slices.ContainsFunc(all, l.near):
		holders = slices.DeleteFunc(holders, func(p *peers.Peer) bool { return !l.near(p) })
	case thinLines && now.Sub(c.hadFetcherAt) < wordDue,
		(thinLines || !urgent) && slices.ContainsFunc(others, fetchesFirst) && c.waitingPays(now, s, backlog):
		return nil, 0
	case thinLines:
		holders = c.overEmptiestLine(everyHolder, w.open)
	default:
		holders = slices.DeleteFunc(holders, func(p *peers.Peer) bool {
			return slices.ContainsFunc(all, func(other *peers.Peer) bool { return farther(p, other) })
		})
	}
	if len(holders) == 0 && !urgent && now.Sub(c.beganAt) < wordDue {
		return nil, 0
	}
	if len(holders) == 0 {
		return c.leader(now, s)
	}
	c.turn++
	source = holders[c.turn%len(holders)]
	return source, last(source)
}

// overEmptiestLine keeps the holders in the regions that owe the fewest answers, since one line may be slower than the log.
func (c *sources) overEmptiestLine(holders []*peers.Peer, open []request) []*peers.Peer {
	owed, least := map[string]int{}, len(open)
	for _, r := range open {
		owed[c.links.regionOf(r.source.Name)]++
	}
	for _, p := range holders {
		least = min(least, owed[c.links.regionOf(p.Name)])
	}
	return slices.DeleteFunc(holders, func(p *peers.Peer) bool { return owed[c.links.regionOf(p.Name)] > least })
}

func (c *sources) leader(now time.Time, s Standing) (source *peers.Peer, holds uint64) {
	if now.Before(c.notUntil[s.Leader.Name]) {
		return nil, 0
	}
	return s.Leader, math.MaxUint64
}

func (c *sources) waitingPays(now time.Time, s Standing, backlog uint64) bool {
	t := &c.trial
	if s.Idle && !t.lastAt.IsZero() {
		t.idle += min(now.Sub(t.lastAt), tellEvery/4) // a longer gap was spent on something else
	}
	if t.lastAt = now; now.Sub(t.since) >= trialPeriod {
		if backlog >= t.backlog && t.idle.Seconds() > idlePart*now.Sub(t.since).Seconds() {
			c.aloneUntil = now.Add(alonePeriod)
		}
		*t = trial{since: now, backlog: backlog}
	}
	return now.After(c.aloneUntil)
}
