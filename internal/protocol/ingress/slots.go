package ingress

import (
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

// slot is an accepted write. Those of a bundle are consecutive in one Forward, and each has the whole bundle's figures.
type slot struct {
	request *request // nil once answered, which a timeout does without settling it
	attempt attemptKey
	at      int32
	gateway uint32
	size    int32
	charge  float32
	// It is the nth, from zero, of count writes that share a signature.
	nth, count uint16
	offer      flow.Offer
	novelty    novelty
	settled    bool
	// released is set in the first of them, once any is settled.
	released bool
}

// amount is the write's even part of its candidate's.
func (w *slot) amount() record.Amount {
	if w.count == 1 {
		return record.OneWrite(int(w.size))
	}
	size, count := int(w.size), int(w.count)
	return record.OneWrite((size + int(w.nth)) / count)
}

// usualCharge is what a pace goes by, which counts writes.
func (w *slot) usualCharge() float32 { return w.charge / float32(w.count) }

// rowBuffers are held only from a request's check to its acceptance, so the many that wait for a check hold none.
var rowBuffers = sync.Pool{New: func() any { return new([]byte) }}

// prepare does all that it can of a verified request's acceptance, so that the step need not.
func (in *Ingress) prepare(s *scratch) {
	if len(s.candidates) == 0 {
		return
	}
	in.attempts.hold(s)
	s.waiting = &request{results: s.Results, done: s.Done}
	if s.Order == nil { // or a later write's commit may have to be hidden
		s.waiting.onPart = s.OnPart
	}
	s.rows = rowBuffers.Get().(*[]byte)
	rows := (*s.rows)[:0]
	for i := range s.candidates {
		c := &s.candidates[i]
		c.rowsAt = int32(len(rows))
		rows = s.appendRows(rows, c)
		c.rowsEnd = int32(len(rows))
		s.waiting.holdOutboxReports(s, c)
	}
	*s.rows = rows
}

func (s *scratch) appendRows(rows []byte, c *candidate) []byte {
	first := &s.Writes[c.at]
	r := record.Record{Key: record.Key{Gateway: c.gateway}, KeyVersion: c.keyVersion, Bundle: api.BundlePlace{Bundle: first.Bundle}, Signature: first.Signature}
	for nth := range c.count {
		w := &s.Writes[c.at+nth]
		r.ID, r.Void, r.Payload, r.Bundle.Index = w.ID, w.Void, w.Payload, uint16(nth)
		rows = r.Append(rows)
	}
	return rows
}

// enqueue puts a request's accepted candidates into open Forwards.
func (in *Ingress) enqueue(s *scratch, now time.Time) {
	// An ordered request's writes must all go the way of its first, since a chain is consecutive writes of a Forward.
	allMaybeKnown := s.Order != nil && (s.candidates[0].index.maybeKnown() || in.packsLately.Load() && in.chainEnds.mayBeEarly(s.Order))
	maybeKnown := func(c *candidate) bool { return allMaybeKnown || s.Order == nil && c.index.maybeKnown() }
	for rest := s.candidates; len(rest) > 0; {
		first := &rest[0]
		f, together := in.openForward(maybeKnown(first), now), 1
		for ; together < len(rest) && len(f.rows)+int(rest[together-1].rowsEnd-first.rowsAt) < fullForward; together++ {
			if next := &rest[together]; next.rowsAt != rest[together-1].rowsEnd || maybeKnown(next) != f.maybeKnown {
				break
			}
		}
		if s.Order != nil {
			in.chain(f, s.Order, places{first.at, rest[together-1].end() - first.at})
		}
		in.session.take(f, s, rest[:together])
		rest = rest[together:]
	}
}

func (in *Ingress) openForward(maybeKnown bool, now time.Time) *forward {
	s := in.session
	open := &s.open
	if maybeKnown {
		open = &s.openMaybeKnown
	}
	if *open == nil {
		*open = &forward{rows: takeSpare(&in.spares.rows), slots: takeSpare(&in.spares.slots), maybeKnown: maybeKnown, since: now, openedAt: now}
		s.due = s.due || !s.expecting
	}
	return *open
}

// take adds candidates whose rows are consecutive to an open Forward.
func (s *session) take(f *forward, from *scratch, candidates []candidate) {
	if version := from.gateways.Version(); len(f.slots) == 0 || version < f.gatewaysVersion {
		f.gatewaysVersion = version
	}
	f.rows = append(f.rows, (*from.rows)[candidates[0].rowsAt:candidates[len(candidates)-1].rowsEnd]...)
	slots := slices.Grow(f.slots, len(candidates))
	for i := range candidates {
		c := &candidates[i]
		for nth := range c.count {
			slots = append(slots, slot{
				request: from.waiting, attempt: c.attempt, at: c.at + nth, gateway: c.gateway, size: c.size, charge: c.charge,
				nth: uint16(nth), count: uint16(c.count), offer: c.offer, novelty: c.novelty,
			})
		}
	}
	if f.slots = slots; len(f.rows) >= fullForward {
		if s.close(&s.openMaybeKnown); !f.maybeKnown { // a request that may be known can be followed by a new one
			s.close(&s.open)
		}
	}
}
