package check

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/api"
)

// statement is what one side says of a write: the gateway or the log. Position zero is no statement.
type statement struct {
	key              Key
	position, digest uint64
}

// Ledger compares what gateways were told with what the log holds. Every acknowledgement must
// pair off with the record at its position, and every record with an acknowledgement or with an
// attempt that ended in doubt. A pair is forgotten at once, and a refusal is never kept, so memory
// does not grow with a run's length. It is safe for concurrent use.
type Ledger struct {
	names      Names
	violations *Violations
	pairs      pairs
	histories  []history
	sums       *sums
	// due is, for a sender that keeps an order, one more than the lowest sequence number that
	// the log may show next. It is zero for the others.
	due        []uint32
	generation atomic.Uint32
	// forgotten is the highest position that a too_old has named.
	forgotten struct {
		sync.Mutex
		through uint64
	}
	_      [64]byte // keeps the reader's counter off the line that senders read
	logged uint64
}

// NewLedger returns a ledger for senders with indexes below count.
func NewLedger(count int, names Names, violations *Violations) *Ledger {
	return &Ledger{names: names, violations: violations, histories: make([]history, count), due: make([]uint32, count)}
}

// KeepsOrder says that a sender's writes must be in the log in the order of their sequence
// numbers. Call it before anything is Logged.
func (l *Ledger) KeepsOrder(sender uint32) { l.due[sender] = 1 }

func (l *Ledger) lock(key Key) *history {
	h := &l.histories[key.Sender]
	h.Lock()
	return h
}

func (l *Ledger) report(kind Kind, key Key, format string, args ...any) {
	l.violations.Add(kind, "write %d of %s %s", key.Seq, l.names.Name(key.Sender), fmt.Sprintf(format, args...))
}

// Sending must be called before an attempt leaves, and Answered after it. A write has at most
// one Honest attempt out at a time.
func (l *Ledger) Sending(a *Attempt) {
	sent := &l.histories[a.Sender].sent
	for old := sent.Load(); old <= a.Seq && !sent.CompareAndSwap(old, a.Seq+1); {
		old = sent.Load()
	}
}

// Prefetch brings a sender's history into the processor's cache. A loop of these fetches many at once, and one of locks cannot.
func (l *Ledger) Prefetch(sender uint32) { l.histories[sender].sent.Load() }

// Answered takes the outcome of an attempt. No answer is the outcome Unknown.
func (l *Ledger) Answered(a *Attempt, r *api.Result) {
	committed, invalid := r.Outcome == api.Committed, r.Outcome == api.Invalid
	if r.Reason == api.TooOld && a.Purpose != Forged {
		l.TooOld(a, r.Position)
		invalid = false
	}
	switch a.Purpose {
	case Honest:
		l.answered(a, r)
	case Forged:
		if committed {
			l.report(CommittedForgery, a.Key, "had a wrong signature, but was acknowledged at %d", r.Position)
		}
	case Resend:
		if invalid || committed && (!r.Duplicate || r.Position != a.Position) {
			l.report(BadResend, a.Key, "was acknowledged at %d, but a resend got %+v", a.Position, *r)
		}
	case Conflict:
		if committed || invalid && (r.Reason != api.Conflict || r.Position != a.Position) {
			l.report(BadConflict, a.Key, "was acknowledged at %d, but its ID with another payload got %+v", a.Position, *r)
		}
	}
}

func (l *Ledger) answered(a *Attempt, r *api.Result) {
	switch {
	case r.Outcome == api.Committed:
		l.acknowledged(a, r)
	case r.Outcome == api.Unknown:
		h := l.lock(a.Key)
		defer h.Unlock()
		q := h.questions[a.Seq]
		q.doubted, q.dropped, q.sentDigest = true, a.Last, a.Digest
		l.weigh(h, a.Key, q)
	case r.Reason == api.TooOld:
		l.leftBehind(a, r.Position)
	case r.Outcome == api.Invalid:
		l.report(WronglyInvalid, a.Key, "was valid, but got %s: %s", r.Reason, r.Message)
	}
}

func (l *Ledger) acknowledged(a *Attempt, r *api.Result) {
	if r.Position == 0 {
		l.report(WrongPosition, a.Key, "was acknowledged with no position")
		return
	}
	l.sums.add(r.Position, a.Digest)
	h := l.lock(a.Key)
	h.setPlaced(a.Seq, l.generation.Load())
	q, open := h.questions[a.Seq]
	if r.Duplicate && a.Retry && !a.Resent && !q.doubted {
		l.report(CommittedRefusal, a.Key, "had only been refused, but a retry found it at %d", r.Position)
	}
	if q.foundAt != 0 {
		q.toldAt, q.sentDigest = r.Position, a.Digest
		l.weigh(h, a.Key, q)
		h.Unlock()
		return
	}
	if open {
		h.close(a.Seq)
	}
	h.Unlock()
	l.pairs.add(told, statement{a.Key, r.Position, a.Digest}, l.unpaired)
}

// Overtaken takes an acknowledgement of an attempt that its sender had given up, since an ordered
// request before it failed. Given is the outcome that was assumed for it.
func (l *Ledger) Overtaken(a *Attempt, given api.Outcome, r *api.Result) {
	if given != api.Unknown && !r.Duplicate {
		l.report(BrokenOrder, a.Key, "was acknowledged at %d, though a write before it had been turned down", r.Position)
	}
}

// Confirmed takes the positions in two acknowledgements of one write.
func (l *Ledger) Confirmed(key Key, first, second uint64) {
	if first != second {
		l.report(WrongPosition, key, "was acknowledged at both %d and %d", first, second)
	}
}

// Logged takes the log's side, once for each record. Calls must not overlap, and must come in the
// log's order if any sender keeps an order.
func (l *Ledger) Logged(key Key, position, digest uint64) {
	if due := l.due[key.Sender]; due != 0 {
		if key.Seq+1 < due {
			l.report(BrokenOrder, key, "is at %d, after its sender's write %d", position, due-2)
		}
		l.due[key.Sender] = max(due, key.Seq+2)
	}
	l.pairs.add(found, statement{key, position, digest}, l.unpaired)
	if l.logged++; l.logged%sweepRecords == 0 {
		// These are mostly writes that ended in doubt, for which no acknowledgement will come.
		l.pairs.evict(found, 0, position-min(position, sweepRecords), l.unpaired)
		l.generation.Store(uint32(l.logged / generationRecords))
	}
}

// Unread says that the positions from first up to end will never be Logged.
func (l *Ledger) Unread(first, end uint64) { l.pairs.evict(told, first, end, func(side, statement) {}) }

// ReadBack checks what a lookup of an acknowledged write found: nil for nothing.
func (l *Ledger) ReadBack(a *Attempt, found *api.Record) {
	switch {
	case found == nil:
		l.report(BadReadBack, a.Key, "was acknowledged at %d, and then not found", a.Position)
	case found.Position != a.Position:
		l.report(BadReadBack, a.Key, "was acknowledged at %d, and read back at %d", a.Position, found.Position)
	case !found.Trimmed && digestOf(found) != a.Digest:
		l.report(BadReadBack, a.Key, "was read back with other bytes")
	}
}

// Finish reports the acknowledgements and records that are left over, but for the writes that went
// unread. Call it once every attempt is Answered and the whole log is Logged.
func (l *Ledger) Finish(unread func(position uint64) bool) {
	for _, s := range []side{told, found} {
		l.pairs.evict(s, 0, math.MaxUint64, l.unpaired)
	}
	for sender := range l.histories {
		h := l.lock(Key{Sender: uint32(sender)})
		for seq, q := range h.questions {
			l.conclude(Key{uint32(sender), seq}, q, unread)
		}
		h.Unlock()
	}
}
