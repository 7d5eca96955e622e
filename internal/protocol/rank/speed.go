package rank

import (
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
)

const (
	sampleEvery = 100 * time.Millisecond
	// samples is how many a median is taken of. So no pause that the election timeout allows counts.
	samples = 15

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
	// Delay is what full links and waits for a core add to that.
	Delay time.Duration
	// Tried is set if its links have just carried the leader's load in under half of the leader's Delay.
	Tried bool
	// Resting is set for a time after it has failed as a leader, since a follower's load may not show the cause.
	Resting bool
}

// Tell puts the speed in a pulse.
func (s Speed) Tell(p *wire.Pulse) {
	p.DistanceMicros, p.DelayMicros, p.Tried, p.Resting = s.Distance.Microseconds(), s.Delay.Microseconds(), s.Tried, s.Resting
}

// Meter measures this validator's Speed, by the beats on its bulk lanes.
type Meter struct {
	Peers *peers.Table

	speed             Speed
	sampledAt, wokeAt time.Time
	delays            [samples]time.Duration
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
	m.restUntil = now.Add(m.rest)
}

// Advance takes the leader, which is nil unless it is a peer, and its delay.
func (m *Meter) Advance(now time.Time, leader *peers.Peer, leadersDelay time.Duration) {
	t := &m.trial
	if t.against > 0 && t.took == 0 {
		m.awaitTrial(now)
	}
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
	m.lately, m.mostly = rate+(m.lately-rate)*math.Exp(-elapsed/0.2), rate+(m.mostly-rate)*math.Exp(-elapsed/3)
	m.sampledAt, m.appended = now, 0

	var distances, trips, inRegion []time.Duration
	roster := m.Peers.Roster()
	region := roster.Member(m.Peers.Self.Name).GetRegion()
	for _, p := range m.Peers.Voters(now) {
		delay := m.Peers.BulkDelay(now, p)
		distances, trips = append(distances, p.Floor()), append(trips, p.Floor()+delay)
		if roster.Member(p.Name).Region == region {
			inRegion = append(inRegion, delay)
		}
	}
	m.speed.Distance = m.toMajority(distances)
	delay := m.toMajority(trips) - m.speed.Distance
	if len(inRegion) > 0 { // a leader's entries leave through those
		delay = max(delay, slices.Min(inRegion))
	}
	copy(m.delays[:], m.delays[1:])
	m.delays[samples-1] = delay
	sorted := m.delays
	slices.Sort(sorted[:])
	m.speed.Delay = sorted[samples/2]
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
