package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// beatGaps is the longest that a beat waits for the next to leave, at both ends together, with some slack.
const beatGaps = 350 * time.Millisecond

// beats is what a link's beats have shown.
type beats struct {
	lastAt time.Time
	// trips is the last round trips, the newest first.
	trips    [KeptBeats]time.Duration
	paddedAt time.Time
}

// floor is the shortest round trip of the last few seconds.
type floor struct {
	since         time.Time
	latest, prior time.Duration
}

func (f *floor) note(now time.Time, trip time.Duration) {
	if now.Sub(f.since) > 2*time.Second {
		*f = floor{now, trip, cmp.Or(f.latest, trip)}
	}
	f.latest = min(f.latest, trip)
}

// Floor is the round trip with no queues. It follows a change of route within seconds.
func (p *Peer) Floor() time.Duration { return min(p.floor.latest, p.floor.prior) }

// beat is the message that goes with each pulse, on the bulk lane.
func (t *Table) beat(now time.Time, p *Peer) *wire.Message {
	beat := &wire.Beat{ClockMicros: t.clockMicros(now), WeighsEpochs: true}
	if p.lastBeat != nil {
		beat.EchoMicros, beat.HeldMicros = p.lastBeat.ClockMicros, now.Sub(p.beats.lastAt).Microseconds()+1
	}
	return &wire.Message{Beat: beat}
}

func (t *Table) onBeat(now time.Time, p *Peer, beat *wire.Beat) {
	p.lastBeat, p.beats.lastAt = beat, now
	if beat.HeldMicros > 0 {
		copy(p.beats.trips[1:], p.beats.trips[:])
		p.beats.trips[0] = time.Duration(t.clockMicros(now)-beat.EchoMicros-beat.HeldMicros) * time.Microsecond
	}
	if len(beat.Padding) > 0 {
		t.Send(p.Name, wire.Bulk, t.beat(now, p))
	}
}

// BulkDelay is how much longer than the Floor a message takes to go to a peer's loop and back, on the bulk lane.
func (t *Table) BulkDelay(now time.Time, p *Peer) time.Duration {
	unanswered, _ := t.BulkLag(now, p)
	// A process that runs in bursts reads several beats at once, of which the last has hardly waited.
	return max(p.beats.trips[0], p.beats.trips[1], unanswered-beatGaps, p.Floor()) - p.Floor()
}

// KeptBeats is how many round trips a link remembers.
const KeptBeats = 8

// Queue is the delay that none of the last so many beats has escaped. A full line shows in it, and a host's pauses hardly do.
func (p *Peer) Queue(beats int) time.Duration {
	return max(slices.Min(p.beats.trips[:beats])-p.leastTrip, 0)
}

// WorstDelay is the longest that any of the kept beats has met.
func (p *Peer) WorstDelay() time.Duration { return max(slices.Max(p.beats.trips[:])-p.leastTrip, 0) }

// SendPadding loads a peer's bulk lane.
func (t *Table) SendPadding(now time.Time, p *Peer, bytes int) {
	m := t.beat(now, p)
	m.Beat.Padding, p.beats.paddedAt = make([]byte, bytes), now
	t.Send(p.Name, wire.Bulk, m)
}

// CarriedPadding reports whether padding that was sent at a time is known to have arrived.
func (t *Table) CarriedPadding(p *Peer, sentAt time.Time) bool {
	return p.beats.paddedAt.Equal(sentAt) && p.lastBeat.GetEchoMicros() >= t.clockMicros(sentAt)
}

// clockMicros is never zero.
func (t *Table) clockMicros(now time.Time) int64 { return now.Sub(t.origin).Microseconds() + 1 }

// BulkLag is the age of the newest beat that has been to a peer and back. It is the
// round trip, what is queued on the bulk lane either way, and up to two gaps between
// pulses. It is not known on a new link.
func (t *Table) BulkLag(now time.Time, p *Peer) (lag time.Duration, known bool) {
	if p == nil || p.lastBeat.GetEchoMicros() == 0 {
		return 0, false
	}
	return now.Sub(t.origin) - time.Duration(p.lastBeat.EchoMicros)*time.Microsecond, true
}

// InTermSince reports whether a majority, this validator included, was in no later term at some time
// after since. An echo is the earliest that its pulse can have been sent, by this validator's clock.
func (t *Table) InTermSince(now, since time.Time, term uint64) bool {
	agreed := 0
	if t.Votes(t.Self.Name, t.Self.RaftID) {
		agreed++
	}
	for _, p := range t.Voters(now) {
		if !p.Pulse.Unproved && p.Pulse.Term <= term && time.Duration(p.Pulse.EchoMicros)*time.Microsecond > since.Sub(t.origin) {
			agreed++
		}
	}
	return agreed >= t.roster.Majority()
}

// Distance is the part of a link's lag that no queue explains. A queue raises the
// round trip too, so that counts only up to the timeout, unless it has never been less.
func (t *Table) Distance(p *Peer) time.Duration { return max(min(p.RoundTrip, t.timeout), p.leastTrip) }

// Lagging reports whether a peer is heard, but its bulk lane is late by more than
// distance and any pause that the election timeout allows.
func (t *Table) Lagging(now time.Time, p *Peer) bool {
	if !t.Reachable(now, p) {
		return false
	}
	lag, known := t.BulkLag(now, p)
	if !known {
		lag = now.Sub(p.LinkedAt)
	}
	return t.Pauses.Without(now, lag)-t.Distance(p) > t.timeout*3/2
}

// Overdue reports whether a peer's pulse is late, which shows well before the peer is out of reach.
func (p *Peer) Overdue(now time.Time) bool { return now.Sub(p.heard[wire.Control]) > beatGaps/2 }
