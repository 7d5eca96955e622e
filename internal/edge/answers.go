package edge

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/shield"
	"github.com/weirlog/weir/internal/frontend/submit"
)

// answer takes a part of a validator's answer, as one result for each of the message's writes. The
// outcome is empty for those that are in another part. Only one goroutine at a time may have a message.
func (f *forwarder) answer(m *message, epoch uint64, part []api.Result) {
	now := time.Now()
	for i := range m.shares {
		s := &m.shares[i]
		given := part[:s.count]
		if part = part[s.count:]; s.batch == nil {
			continue
		}
		b, results, missing := s.batch, s.results(), 0
		for at := range given {
			if results[at].Outcome != "" {
				continue
			}
			if results[at] = given[at]; given[at].Outcome == "" {
				missing++
			}
		}
		if !slices.ContainsFunc(given, func(r api.Result) bool { return r.Outcome != "" }) {
			continue
		}
		// Positions of earlier steps keep their epoch. A later step in another epoch commits nothing.
		if b.Epoch == 0 || s.first > 0 && epoch != 0 && !slices.ContainsFunc(b.Results[:s.first], func(r api.Result) bool { return r.Position != 0 }) {
			b.Epoch = epoch
		}
		if f.shield.Learn(now, &b.From.Standing, b.From, given); missing == 0 {
			f.conclude(s)
		} else if s.count == len(b.Results) {
			b.TellFirstPart()
		}
	}
}

// fail gives a result to each of a message's writes that has none.
func (f *forwarder) fail(m *message, result api.Result) {
	for i := range m.shares {
		if s := &m.shares[i]; s.batch != nil {
			fillIn(s.results(), result)
			f.conclude(s)
		}
	}
}

// conclude takes a share that has all its results.
func (f *forwarder) conclude(s *share) {
	b, results := s.batch, s.results()
	if s.batch = nil; s.then == nil {
		f.finish(b)
	} else if refusal, stop := stopAfter(b, results); stop {
		f.bytes.Give(s.thenBytes)
		f.finishWith(b, refusal)
	} else {
		f.bytes.Give(s.thenBytes - s.then.shares[0].thenBytes)
		f.send(s.then)
	}
}

// stopAfter decides whether the rest of a request is refused, after the results of one step.
func stopAfter(b *submit.Batch, results []api.Result) (refusal api.Result, stop bool) {
	for i := range results {
		switch r := &results[i]; {
		case r.Outcome == api.Committed:
		case b.Order != nil && r.Outcome == api.Refused:
			return *r, true
		case b.Order != nil:
			return api.Result{Outcome: api.Refused, Reason: api.OutOfOrder, RetryAfterMS: notSent.RetryAfterMS}, true
		case r.Outcome == api.Unknown:
			return notSent, true
		case shield.IsForgery(r) && b.From.Standing.Suspect():
			return submit.Failure(errHeld), true
		}
	}
	return api.Result{}, false
}

func fillIn(results []api.Result, result api.Result) {
	for i := range results {
		if results[i].Outcome == "" {
			results[i], result.Message = result, "" // only the first has it, to keep the answer small
		}
	}
}

func (f *forwarder) finishWith(b *submit.Batch, result api.Result) {
	fillIn(b.Results, result)
	f.finish(b)
}

func (f *forwarder) finish(b *submit.Batch) {
	f.counts.Count(b.Results)
	b.Finish()
}
