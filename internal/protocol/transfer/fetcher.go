// Package transfer moves what Raft cannot bring between validators: the state,
// sealed IDs, and good copies of damaged entries. A Planner picks the pieces, a Fetcher
// asks for them with timeouts and failover, and a Server gives them.
package transfer

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
)

const (
	timeout = 3 * time.Second
	pause   = 100 * time.Millisecond // after a failure, and between looks for work
	// maxDoublings bounds how far the timeout grows for pieces that no source gives in time.
	maxDoublings = 4
)

// Want is one piece that a validator lacks.
type Want struct {
	Request *wire.Fetch
	// Sources names the peers that may have it, the best first.
	Sources []string
	// Take is given an answer that is no error. It must call Done, at once or through Store.
	Take func(*wire.Fetched)
}

// Fetcher holds one want at a time. Its owner works out the next from what the
// folder then holds, so a transfer resumes after any failure and from any peer.
type Fetcher struct {
	Now    func() time.Time
	Random *rand.Rand
	Send   func(peer string, lane wire.Lane, m *wire.Message)
	Go     func(worker host.Worker, work, done func())

	asked    *Want // nil while no answer is awaited
	source   string
	askedAt  time.Time
	storing  bool
	notUntil time.Time
	failures int // each moves on to another peer
	trouble  error
	// overdue counts the answers that were given up on, since one last came within timeout.
	overdue int
}

// Expire gives up on an answer that is overdue. Once every source has been too slow, it
// waits twice as long: a piece has the same size however slow the disks and links are.
func (f *Fetcher) Expire(now time.Time, roundTrip time.Duration) {
	if f.asked != nil && now.Sub(f.askedAt) > timeout<<min(f.overdue/len(f.asked.Sources), maxDoublings)+4*roundTrip {
		f.asked = nil
		f.overdue++
		f.Done(errors.New("no answer"))
	}
}

// TakeTurn reports whether it is time to look for the next want.
func (f *Fetcher) TakeTurn(now time.Time) bool {
	if f.asked != nil || f.storing || now.Before(f.notUntil) {
		return false
	}
	f.notUntil = now.Add(pause)
	return true
}

// Ask sends a want to its best source, or after failures to each in turn.
func (f *Fetcher) Ask(now time.Time, want Want) {
	if len(want.Sources) == 0 {
		return
	}
	want.Request.Request = f.Random.Uint64()
	f.asked, f.askedAt, f.source = &want, now, want.Sources[f.failures%len(want.Sources)]
	f.Send(f.source, wire.Control, &wire.Message{Fetch: want.Request})
}

// OnFetched takes an answer. One that is not awaited is ignored.
func (f *Fetcher) OnFetched(peer string, answer *wire.Fetched) {
	asked := f.asked
	if asked == nil || peer != f.source || answer.Request != asked.Request.Request {
		return
	}
	if f.asked = nil; answer.Error != "" {
		f.Done(errors.New(answer.Error))
		return
	}
	if f.Now().Sub(f.askedAt) <= timeout {
		f.overdue = 0
	}
	asked.Take(answer)
}

// OnLinkDown stops waiting for a peer.
func (f *Fetcher) OnLinkDown(peer string) {
	if f.asked != nil && f.source == peer {
		f.asked = nil
	}
}

// Store runs disk work off the loop. There is no turn until it has ended.
func (f *Fetcher) Store(work func() error, done func(error)) {
	var err error
	f.storing = true
	f.Go(host.Upkeep, func() { err = work() }, func() {
		f.storing = false
		done(err)
	})
}

// Done goes straight on after a success, and to another peer after a failure.
func (f *Fetcher) Done(err error) {
	if f.trouble = err; err != nil {
		f.failures++
		f.notUntil = f.Now().Add(pause)
		return
	}
	f.notUntil = time.Time{}
}

// Source is the peer that was last asked.
func (f *Fetcher) Source() string { return f.source }

// Trouble is why the last want failed, or nil if it did not.
func (f *Fetcher) Trouble() error { return f.trouble }
