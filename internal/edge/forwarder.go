package edge

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/shield"
	"github.com/weirlog/weir/internal/frontend/submit"
	"github.com/weirlog/weir/internal/protocol/ingress"
)

const (
	// gatherFor is the least time between two messages of small requests. The first after a lull leaves at once.
	gatherFor = time.Millisecond
	// A message this large leaves at once, since its fixed cost is already small beside that of its writes.
	fullWrites, fullBytes = ingress.MostStarts, 128 << 10
	// mostGathering allows two messages for each epoch. Clients name at most three: none, the last and the present.
	mostGathering = 8
	// sampleWrites go ahead of the rest of a request that may be forged.
	sampleWrites = 16
)

var (
	errHeld      = hint.Errorf(api.OverCapacity, hint.Vacancy, "this edge holds back this connection, since its signatures keep failing")
	errTwoEpochs = hint.Errorf(api.WrongEpoch, hint.Moment, "the request and its order name different epochs")
)

// forwarder turns clients' requests into messages, and their answers into results.
type forwarder struct {
	// send takes a message, which then ends in answer or fail.
	send   func(*message)
	shield *shield.Shield
	counts *metrics.Edge
	// bytes is charged for the writes that wait for an earlier step.
	bytes *limits.Quota

	mu        sync.Mutex
	gathering []*message // by epoch, and by whether they are suspect
	wake      chan struct{}
}

func newForwarder(counts *metrics.Edge, bytes *limits.Quota) *forwarder {
	return &forwarder{shield: shield.New(), counts: counts, bytes: bytes, wake: make(chan struct{}, 1)}
}

// Forward is submit.Forwarder's.
func (f *forwarder) Forward(batches ...*submit.Batch) {
	now := time.Now()
	for _, b := range batches {
		named, size := b.Writes[0].Epoch, sizeOf(b.Writes)
		switch verdict := f.shield.Judge(now, &b.From.Standing, b.From); {
		case verdict == shield.Hold:
			f.counts.HeldBack.Add(uint64(len(b.Writes)))
			f.finishWith(b, submit.Failure(errHeld))
		case named != 0 && headOf(b).Epoch != named:
			f.finishWith(b, submit.Failure(errTwoEpochs))
		case verdict == shield.Sample && len(b.Writes) > sampleWrites:
			f.sendAlone(b, sampleWrites)
		case len(b.Writes) >= fullWrites || size >= fullBytes || !mayShareMessage(b) || !f.gather(b):
			f.sendAlone(b, len(b.Writes))
		}
	}
}

// mayShareMessage is false for a request that a validator judges as a whole: an ordered
// one, or one with an undated report, which may come from an outbox of release 0.4.0.
func mayShareMessage(b *submit.Batch) bool {
	for i := range b.Writes {
		if report := &b.Writes[i].Outbox; report.Source != 0 && report.TimeUS == 0 {
			return false
		}
	}
	return b.Order == nil
}

func (f *forwarder) sendAlone(b *submit.Batch, firstAtMost int) {
	m := inSteps(b, 0, firstAtMost)
	for rest := m.shares[0].then; rest != nil; rest = rest.shares[0].then {
		rest.head.Doubted = firstAtMost < len(b.Writes) // a sample may pass with no signature checked
	}
	if f.bytes.Take(m.shares[0].thenBytes) {
		f.send(m)
	} else {
		f.finishWith(b, clogged)
	}
}

// inSteps encodes a request's writes from one on. Any that do not fit the first message wait for its answer.
func inSteps(b *submit.Batch, first, count int) *message {
	for count > 1 && sizeOf(b.Writes[first:][:count]) > api.MaxRequestBytes {
		count = (count + 1) / 2
	}
	count = betweenBundles(b.Writes[first:], count)
	if w := &b.Writes[first]; sizeOf(b.Writes[first:][:1]) > api.MaxRequestBytes {
		// It would end the stream for all. Cut to just over each limit, it gets the same verdict.
		w.Gateway = w.Gateway[:min(len(w.Gateway), api.MaxNameBytes+1)]
		w.Payload = w.Payload[:min(len(w.Payload), api.MaxPayloadBytes+1)]
		w.Signature = w.Signature[:min(len(w.Signature), api.SignatureBytes+1)]
	}
	s, head := share{batch: b, first: first, count: count}, headOf(b)
	if next := first + count; next < len(b.Writes) {
		if w := &b.Writes[next]; !w.Outbox.Given && b.Writes[0].Outbox.Given && w.Gateway == b.Writes[0].Gateway { // a validator knows an old outbox by its report
			w.Outbox = b.Writes[0].Outbox
		}
		s.then, s.thenBytes = inSteps(b, next, len(b.Writes)-next), int64(sizeOf(b.Writes[next:]))
	}
	if head.Sequence != (api.ID{}) {
		head.Offset += uint32(first)
	}
	m := newMessage(head, sizeOf(b.Writes[first:][:count]))
	m.add(s)
	return m
}

// betweenBundles moves the end of a step back out of a bundle, or past it if it begins the step.
// One that is too large for any request is invalid, and stays so when it is cut.
func betweenBundles(writes []api.Write, end int) int {
	for at := 0; at < end && end < len(writes); {
		count, _ := api.SignedTogether(writes[at:])
		switch {
		case at+count <= end:
			at += count
		case at > 0:
			return at
		case sizeOf(writes[:count]) <= api.MaxRequestBytes:
			return count
		default:
			return end
		}
	}
	return end
}

func (f *forwarder) gather(b *submit.Batch) (taken bool) {
	head, suspect := headOf(b), b.From.Standing.Suspect()
	head.MoreParts = true // or one gateway's slow resend would hold up every other's answer
	f.mu.Lock()
	i := slices.IndexFunc(f.gathering, func(m *message) bool { return m.head.Epoch == head.Epoch && m.suspect == suspect })
	if i < 0 {
		if i = len(f.gathering); i == mostGathering {
			f.mu.Unlock()
			return false
		}
		f.gathering = append(f.gathering, newMessage(head, fullBytes/4))
		f.gathering[i].suspect = suspect
		pause.Wake(f.wake)
	}
	m := f.gathering[i]
	m.add(share{batch: b, count: len(b.Writes)})
	full := m.writes >= fullWrites || len(*m.encoded) >= fullBytes
	if full {
		f.gathering = slices.Delete(f.gathering, i, i+1)
	}
	if f.mu.Unlock(); full {
		f.send(m)
	}
	return true
}

// run sends what gathers, until ctx ends.
func (f *forwarder) run(ctx context.Context) {
	var due []*message
	for {
		select {
		case <-f.wake:
		case <-ctx.Done():
			return
		}
		f.mu.Lock()
		due, f.gathering = f.gathering, due[:0]
		f.mu.Unlock()
		for _, m := range due {
			f.send(m)
		}
		clear(due)
		time.Sleep(gatherFor)
	}
}
