package check

import (
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/weirlog/weir/api"
)

// Key names a write of this run: its gateway's index and its sequence number there.
type Key struct{ Gateway, Seq uint32 }

// Digest stands for all of a write's bytes.
func Digest(gateway string, id *api.ID, payload, signature []byte) uint64 {
	digest := xxh3.HashString(gateway)
	digest = xxh3.HashSeed(id[:], digest)
	digest = xxh3.HashSeed(signature, digest)
	return xxh3.HashSeed(payload, digest)
}

// Names connects keys with what is in the log.
type Names interface {
	// Key finds the write that a gateway and an ID would be, if the gateway is
	// one of this run's.
	Key(gateway string, id *api.ID) (key Key, ours bool)
	Name(gateway uint32) string
}

// Purpose is why a gateway makes an attempt.
type Purpose uint8

// The purposes.
const (
	Honest   Purpose = iota // a write not yet acknowledged
	Forged                  // the same, with a wrong signature
	Resend                  // an acknowledged write, unchanged
	Conflict                // an acknowledged ID with another payload
)

// Attempt is one sending of a write.
type Attempt struct {
	Key
	Purpose Purpose
	// Retry is true if an earlier attempt with this purpose failed.
	Retry bool
	// Resent is true if a proxy said that it sent this attempt twice.
	Resent bool
	// Position is where the write was acknowledged, for Resend and Conflict.
	Position uint64
	Digest   uint64
}

// flags is all that is kept of a write once its two sides have been compared.
type flags uint8

const (
	inFlight flags = 1 << iota // an honest attempt is out
	doubted                    // an honest attempt ended unknown
	acked
	inLog

	flagBits = 4
	flagMask = 1<<flagBits - 1
)

// history holds one gateway's flags, two writes a byte.
type history struct {
	sent   uint32
	packed []uint8
}

func (h *history) get(seq uint32) flags {
	return flags(h.packed[seq/2] >> (seq % 2 * flagBits) & flagMask)
}

func (h *history) set(seq uint32, f flags) {
	shift := seq % 2 * flagBits
	h.packed[seq/2] = h.packed[seq/2]&^(flagMask<<shift) | uint8(f)<<shift
}

// claim is what one side said of a write: the gateway or the log. A gateway in
// doubt knows the bytes but not the position.
type claim struct{ position, digest uint64 }

// stripe guards the gateways whose index it shares, modulo stripes.
type stripe struct {
	sync.Mutex
	// waiting holds the log's claim for a write with the flag inLog, and
	// otherwise the gateway's.
	waiting map[Key]claim
	// tooOld holds the last position that a write may have, if it got that answer and no other.
	tooOld map[Key]uint64
	_      [40]byte // keeps each lock on its own cache line
}

const stripes = 256

// Ledger compares what gateways were told with what the log holds. It keeps
// half a byte for each write sent, and a claim only until the other side's
// arrives. It is safe for concurrent use.
type Ledger struct {
	names      Names
	violations *Violations
	histories  []history
	stripes    [stripes]stripe
	// forgotten is the highest position that a too_old has named.
	forgotten struct {
		sync.Mutex
		through uint64
	}
}

// NewLedger returns a ledger for gateways with indexes below count.
func NewLedger(count int, names Names, violations *Violations) *Ledger {
	l := &Ledger{names: names, violations: violations, histories: make([]history, count)}
	for i := range l.stripes {
		l.stripes[i].waiting, l.stripes[i].tooOld = map[Key]claim{}, map[Key]uint64{}
	}
	return l
}

func (l *Ledger) lock(key Key) (*stripe, *history) {
	s := &l.stripes[key.Gateway%stripes]
	s.Lock()
	return s, &l.histories[key.Gateway]
}

func (l *Ledger) report(kind Kind, key Key, format string, args ...any) {
	l.violations.Add(kind, "write %d of %s %s", key.Seq, l.names.Name(key.Gateway), fmt.Sprintf(format, args...))
}

// Sending must be called before an attempt leaves. A write has at most one
// Honest attempt out at a time.
func (l *Ledger) Sending(a *Attempt) {
	s, h := l.lock(a.Key)
	defer s.Unlock()
	h.sent = max(h.sent, a.Seq+1)
	for len(h.packed) <= int(a.Seq/2) {
		h.packed = append(h.packed, 0)
	}
	if a.Purpose == Honest {
		h.set(a.Seq, h.get(a.Seq)|inFlight)
	}
}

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
	s, h := l.lock(a.Key)
	defer s.Unlock()
	f := h.get(a.Seq) &^ inFlight
	switch r.Outcome {
	case api.Committed:
		if r.Duplicate && a.Retry && !a.Resent && f&doubted == 0 {
			l.report(CommittedRefusal, a.Key, "had only been refused, but a retry found it at %d", r.Position)
		}
		if r.Position == 0 {
			l.report(WrongPosition, a.Key, "was acknowledged with no position")
		}
		f |= acked
		l.claimed(s, a.Key, f, claim{r.Position, a.Digest})
	case api.Unknown:
		f |= doubted
		l.claimed(s, a.Key, f, claim{digest: a.Digest})
	default:
		if r.Reason == api.TooOld {
			l.leftBehind(s, h, a.Key, r.Position)
		} else if r.Outcome == api.Invalid {
			l.report(WronglyInvalid, a.Key, "was valid, but got %s: %s", r.Reason, r.Message)
		}
		if f == inLog {
			l.report(CommittedRefusal, a.Key, "was %s on every attempt, but is at %d", r.Outcome, s.waiting[a.Key].position)
		}
	}
	h.set(a.Seq, f)
}

// claimed takes the gateway's side.
func (l *Ledger) claimed(s *stripe, key Key, f flags, sent claim) {
	if f&inLog == 0 {
		s.waiting[key] = sent
		return
	}
	l.compare(key, sent, s.waiting[key])
	if f&acked != 0 {
		delete(s.waiting, key)
	}
}

// Logged takes the log's side, once for each record, in any order.
func (l *Ledger) Logged(key Key, position, digest uint64) {
	found := claim{position, digest}
	s, h := l.lock(key)
	defer s.Unlock()
	if key.Seq >= h.sent {
		l.report(NeverSent, key, "is at %d, but was never sent", found.position)
		return
	}
	if through, told := s.tooOld[key]; told && found.position > through {
		l.report(BadTooOld, key, "was too old for any position after %d, but is at %d", through, found.position)
	}
	f := h.get(key.Seq)
	switch {
	case f&inLog != 0:
		l.report(Duplicate, key, "is in the log a second time, at %d", found.position)
		return
	case f == 0:
		l.report(CommittedRefusal, key, "was refused or invalid on every attempt, but is at %d", found.position)
	case f&(acked|doubted) != 0:
		l.compare(key, s.waiting[key], found)
	}
	h.set(key.Seq, f|inLog)
	if f&acked != 0 {
		delete(s.waiting, key)
	} else {
		s.waiting[key] = found
	}
}

func (l *Ledger) compare(key Key, sent, found claim) {
	if sent.position != 0 && sent.position != found.position {
		l.report(WrongPosition, key, "was acknowledged at %d, but is at %d", sent.position, found.position)
	}
	if sent.digest != found.digest {
		l.report(ChangedBytes, key, "is at %d with another ID, payload or signature than was sent", found.position)
	}
}

// ReadBack checks what a lookup of an acknowledged write found: nil for nothing.
func (l *Ledger) ReadBack(a *Attempt, found *api.Record) {
	switch {
	case found == nil:
		l.report(BadReadBack, a.Key, "was acknowledged at %d, and then not found", a.Position)
	case found.Position != a.Position:
		l.report(BadReadBack, a.Key, "was acknowledged at %d, and read back at %d", a.Position, found.Position)
	case !found.Trimmed && Digest(found.Gateway, &found.ID, found.Payload, found.Signature) != a.Digest:
		l.report(BadReadBack, a.Key, "was read back with other bytes")
	}
}

// ReportLost reports the acknowledged writes that were never Logged, but for those that went unread.
func (l *Ledger) ReportLost(unread func(position uint64) bool) {
	for i := range l.stripes {
		s := &l.stripes[i]
		s.Lock()
		for key, sent := range s.waiting {
			if l.histories[key.Gateway].get(key.Seq)&(acked|inLog) == acked && !unread(sent.position) {
				l.report(LostWrite, key, "was acknowledged at %d, but is not in the log", sent.position)
			}
		}
		s.Unlock()
	}
}
