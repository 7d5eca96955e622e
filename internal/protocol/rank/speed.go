package rank

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
)

const (
	sampleEvery = 100 * time.Millisecond

	// A trial that was passed is repeated sooner, since the links may narrow before the leader acts on it.
	trialLasts, passLasts = 10 * time.Second, 2 * time.Second
	// A trial sends each voter between these many bytes.
	leastPadding, mostPadding = 2 << 10, 1 << 20
	// leastWidth, in bytes a second, is asked of every link, since a stuck leader's load says little.
	leastWidth = 64 << 10

	// A validator rests for firstRest after a fault has cost it the lead. If that is repeated
	// within longestRest, or the fault was slowness, it rests for longRest, and then twice as long each time.
	firstRest, longRest, longestRest = 5 * time.Second, time.Minute, time.Hour
)

// Speed is how soon a validator would hear from a majority.
type Speed struct {
	// Distance is the round trip with no queues. It is zero if unknown.
	Distance time.Duration
	// Delay is what lost packets, full links and waits for a core add to that. A leader's includes what its writes lose.
	Delay time.Duration
	// CoreWait is how late its loop runs, for want of a core or for its own work.
	CoreWait time.Duration
	// RegionSlow is set if it is slow or resting only for its links to other regions, which its neighbours probably share.
	RegionSlow bool
	// Harmful is set if another leader would surely escape the Delay. It is not in pulses.
	Harmful bool
	// Tried is set if its links have just carried the leader's load in under half of the leader's Delay.
	Tried bool
	// Resting is set for a time after it has failed as a leader, since a follower's load may not show the cause.
	Resting bool
}

// Cause says in words why a validator is slow.
func (s Speed) Cause() string {
	if s.RegionSlow {
		return "its links to other regions are full or lose packets"
	}
	return "its links are full or lose packets, or its host is busy"
}

// Tell puts the speed in a pulse.
func (s Speed) Tell(p *wire.Pulse) {
	p.DistanceMicros, p.DelayMicros, p.Tried, p.Resting = s.Distance.Microseconds(), s.Delay.Microseconds(), s.Tried, s.Resting
	p.RegionSlow, p.CoreWaitMicros = s.RegionSlow, s.CoreWait.Microseconds()
}

// Meter measures this validator's Speed, by the beats on its bulk lanes.
type Meter struct {
	Peers *peers.Table

	speed                        Speed
	sampledAt, watchedAt, wokeAt time.Time
	links                        map[string]*lateness
	pauses                       lateness
	coreWait                     coreWait
	// writers has when each validator last had writes waiting for this one.
	writers map[string]time.Time
	// commandedAt is when the log last gained much with no writer, as in a registration.
	commandedAt time.Time
	// appended is the bytes that the log has gained since the last sample. Its rate is averaged over a short time and a long one.
	appended       int
	lately, mostly float64

	trial     trial
	rest      time.Duration
	restUntil time.Time
}

// trial loads a follower's links, since an idle link shows nothing of its width.
type trial struct {
	began time.Time
	// against is the leader's delay at that time. took is zero until the trial has ended.
	against, allowed, took time.Duration
}

// Speed is as of the last Advance.
func (m *Meter) Speed() Speed { return m.speed }

// OnAppend counts bytes that the log has gained.
func (m *Meter) OnAppend(bytes int) { m.appended += bytes }

// Rest notes that the validator is losing the lead through a fault of its own.
func (m *Meter) Rest(now time.Time, wasSlow bool) {
	if now.Before(m.restUntil) || now.Sub(m.wokeAt) < time.Second { // after a pause, any disk seems to have stalled
		return
	}
	if now.Sub(m.restUntil) > longestRest {
		m.rest = 0
	}
	if m.rest == 0 && !wasSlow {
		m.rest = firstRest
	} else {
		m.rest = min(max(2*m.rest, longRest), longestRest)
	}
	m.restUntil, m.speed.Resting, m.speed.RegionSlow = now.Add(m.rest), true, m.speed.RegionSlow && wasSlow
}

// Advance takes the leader, which is nil unless it is a peer, and its delay.
func (m *Meter) Advance(now time.Time, leader *peers.Peer, leadersDelay time.Duration) {
	t := &m.trial
	if t.against > 0 && t.took == 0 {
		m.awaitTrial(now)
	}
	m.watchLinks(now)
	if now.Sub(m.sampledAt) >= sampleEvery {
		m.sample(now)
		outdated := t.took > 0 && (leadersDelay > 2*t.against || m.speed.Tried && now.Sub(t.began) > passLasts)
		if leader != nil && leadersDelay > leastDelay && (now.Sub(t.began) > trialLasts || outdated) {
			m.beginTrial(now, leader, leadersDelay)
		}
	}
	// A pass stands while it is being repeated.
	passed := t.took == 0 && m.speed.Tried || t.took > 0 && t.took < t.allowed
	m.speed.Tried = passed && now.Sub(t.began) <= trialLasts && leadersDelay <= 2*t.against
	m.speed.Resting = now.Before(m.restUntil)
}

func (m *Meter) sample(now time.Time) {
	if now.Sub(m.sampledAt) > m.Peers.Timeout() {
		m.wokeAt = now
	}
	elapsed := now.Sub(m.sampledAt).Seconds()
	rate := float64(m.appended) / elapsed
	if m.appended > largeCommands && len(m.writers) == 0 {
		m.commandedAt = now
	}
	m.lately, m.mostly = rate+(m.lately-rate)*math.Exp(-elapsed/0.2), rate+(m.mostly-rate)*math.Exp(-elapsed/3)
	m.sampledAt, m.appended = now, 0

	var distances, delays, queues, inRegion []time.Duration
	roster, voters, links := m.Peers.Roster(), m.Peers.Voters(now), map[string]*lateness{}
	region := roster.Member(m.Peers.Self.Name).GetRegion()
	for _, p := range voters {
		link := cmp.Or(m.links[p.Name], new(lateness))
		link.note(m.Peers.BulkDelay(now, p))
		delay := link.mean()
		links[p.Name], distances, delays = link, append(distances, p.Floor()), append(delays, delay)
		if queues = append(queues, link.queue()); roster.Member(p.Name).Region == region {
			inRegion = append(inRegion, delay)
		}
	}
	m.links, m.speed.Distance = links, m.toMajority(distances)
	delay, betweenRegions := m.toMajority(delays), false
	if len(inRegion) > 0 { // a leader's entries leave through those
		delay = max(delay, slices.Min(inRegion))
		betweenRegions = region != "" && slowerBy*slices.Min(inRegion) < delay
	}
	m.speed.Delay = max(delay, m.toll(now, voters, delay))
	m.speed.CoreWait = time.Duration(m.coreWait.mean)
	m.pauses.note(0)
	m.speed.Harmful = symptoms{
		delay: m.speed.Delay, late: delay, queue: m.toMajority(queues), pauses: m.pauses.mean(), logRate: m.mostly,
		betweenRegions: betweenRegions, writes: len(m.writers) > 0, registering: now.Sub(m.commandedAt) < writersMemory,
	}.harmful()
	if !m.speed.Resting {
		m.speed.RegionSlow = betweenRegions && m.speed.Delay > leastDelay
	}
}

// toMajority is when enough of the peers have answered, or else the last of them.
func (m *Meter) toMajority(trips []time.Duration) time.Duration {
	needed := min(m.Peers.Roster().Majority()-1, len(trips))
	if needed == 0 {
		return 0
	}
	slices.Sort(trips)
	return trips[needed-1]
}

// beginTrial shares two copies of what the log gains during the leader's delay among the voters.
func (m *Meter) beginTrial(now time.Time, leader *peers.Peer, against time.Duration) {
	if !m.Peers.Votes(m.Peers.Self.Name, m.Peers.Self.RaftID) {
		return
	}
	m.trial = trial{began: now, against: against}
	if 2*m.speed.Delay >= against {
		m.trial.took = m.speed.Delay
		return
	}
	voters := m.Peers.Voters(now)
	share := int(min(max(2*max(m.lately, m.mostly)*against.Seconds()/float64(max(len(voters), 1)), leastPadding), mostPadding))
	m.trial.allowed = min(against/2, time.Duration(share)*time.Second/leastWidth)
	for _, p := range voters {
		if p != leader {
			m.Peers.SendPadding(now, p, share)
		}
	}
}

func (m *Meter) awaitTrial(now time.Time) {
	// TCP takes about so many round trips to open an idle connection's window.
	const slowStart = 6
	t, answered := &m.trial, 1
	for _, p := range m.Peers.Voters(now) {
		if m.Peers.CarriedPadding(p, t.began) {
			answered++
		}
	}
	if took := max(now.Sub(t.began)-slowStart*m.speed.Distance, 1); answered >= m.Peers.Roster().Majority() || took > t.against {
		t.took = took
	}
}
