package peers

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// beat is the message that goes with each pulse, on the bulk lane.
func (p *Peer) beat(clockMicros int64) *wire.Message {
	return &wire.Message{Beat: &wire.Beat{ClockMicros: clockMicros, EchoMicros: p.lastBeat.GetClockMicros(), WeighsEpochs: true}}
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
	return lag-t.Distance(p) > t.timeout*3/2
}
