package pace

import (
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// Gather is how long a steady sender collects writes for a request that is not full, while another is under way.
	Gather = 4 * time.Millisecond
	// Requests or sequences of SpreadFrom writes take turns among the near validators, so that no one of them checks all their signatures.
	SpreadFrom = 64

	// idleAfter is how long no write must have been held back before a sender counts as having nothing
	// waiting. One that sends one write after another has none waiting in between.
	idleAfter = 250 * time.Millisecond
	// firstBurst is how many writes of batches go at once before any is answered. Every
	// write that a full cluster refuses lengthens the pause that it asks for.
	firstBurst = 256
)

// Manner is how a sender treats the writes that cannot go at once.
type Manner uint8

// The manners. Only a sender that will wait for the rest can spare the cluster and the line.
const (
	NowOrNever Manner = iota
	AnyOrder
	InOrder
)

// Requests decides when a sender's next request leaves and how many writes it holds, from
// its Pacer and what it has in flight. It is not safe for concurrent use.
type Requests struct {
	pacer     *Pacer
	line      Line
	heldUntil time.Duration
	ahead     ahead
}

// Permit is leave to send one request. The zero value is none.
type Permit struct {
	Writes int
	// As it left, load bytes and inFlight writes were under way.
	bytes, load, inFlight int
}

// NewRequests takes the time after which a request is given up.
func NewRequests(pacer *Pacer, timeout time.Duration) Requests {
	return Requests{pacer: pacer, line: NewLine(timeout)}
}

// Arrive takes writes that find none held back before them. It ends the pacing if none has been for a while.
func (r *Requests) Arrive(now time.Duration) {
	if now > r.heldUntil+idleAfter {
		r.pacer.Idle(now)
	}
}

// Held takes a write that must wait for the Pacer.
func (r *Requests) Held(now time.Duration) { r.heldUntil = max(now, r.pacer.Next()) }

// Waited takes a write that has been held back until now.
func (r *Requests) Waited(now time.Duration) { r.heldUntil = max(r.heldUntil, now) }

// Take lets as many of the waiting writes through as may go now, given each one's size on the wire. The caller owes one
// Land, and the Pacer an answer for each write. If none may go, either too much is in flight until an answer, or Pacer.Next has the time.
func (r *Requests) Take(now time.Duration, waiting int, size func(i int) int, manner Manner, random float64) (p Permit, full bool) {
	if manner != NowOrNever {
		if waiting > 1 && r.pacer.InFlight()+waiting > firstBurst {
			r.pacer.Ramp(firstBurst)
		}
		switch {
		case now < r.pacer.Next():
		case manner == InOrder && r.pacer.Paced() && r.ahead.full(r.pacer.Pace(), r.pacer.InFlight()):
			waiting = 0
		default:
			waiting = r.forLine(waiting, size, manner == InOrder)
		}
	}
	if p.Writes = r.pacer.Take(now, waiting, random); p.Writes < waiting {
		r.Held(now)
	}
	for i := range p.Writes {
		p.bytes += size(i)
	}
	p.load, p.inFlight = r.line.Send(p.bytes), r.pacer.InFlight()
	return p, waiting == 0
}

// forLine returns how many of the writes the line has room for in one request.
func (r *Requests) forLine(waiting int, size func(i int) int, ordered bool) int {
	writes, bytes, most := 1, size(0), r.line.RequestBytes(ordered)
	for ; writes < waiting; writes++ {
		more := size(writes)
		if bytes+more > most {
			break
		}
		bytes += more
	}
	if !r.line.Fits(bytes, ordered) {
		return 0
	}
	return writes
}

// Committed takes a request whose first write has committed after so long.
func (r *Requests) Committed(p Permit, took time.Duration) {
	r.ahead.committed(r.pacer.Pace(), p, took)
}

// Break takes the first failure of a sequence, in place of Pacer.Answer.
func (r *Requests) Break(now time.Duration, p Permit, result *api.Result, random float64) {
	r.pacer.Break(now, result, p.inFlight, random)
	r.Held(now)
	if result.Reason == api.OverShare || result.Reason == api.OverCapacity {
		r.ahead.refused(r.pacer.Pace(), p)
	}
}

// Land ends the flight of a request, which has been answered or has failed after so long.
func (r *Requests) Land(p Permit, took time.Duration, answered bool) {
	r.line.Land(p.bytes, p.load, took, answered)
}
