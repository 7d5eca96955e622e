package check

import (
	"slices"
	"sync"
	"sync/atomic"
)

// generationRecords is how many records pass, at least, before a history forgets which writes are in the log.
const generationRecords = 1 << 25

// history is what the ledger knows of one sender.
type history struct {
	sync.Mutex
	sent atomic.Uint32 // one more than the highest sequence number
	// placed has a bit for each write from 64*firstWord that has its one place in the log. It only
	// tells a duplicate from a refused write, since a stray record is a violation either way.
	placed    []uint64
	firstWord uint32
	// When a generation begins, firstWord moves to where the sender was as the last one began.
	generation, nextFirstWord uint32
	// questions holds the writes that did not simply pair off, by sequence number.
	questions map[uint32]question
}

// question is a write that ended in doubt, or whose acknowledgement or record found no partner.
type question struct {
	toldAt, sentDigest   uint64
	foundAt, foundDigest uint64
	// barredFrom is the first position that a too_old ruled out.
	barredFrom uint64
	// doubted means that an attempt ended unknown, and dropped that no other will follow.
	doubted, dropped bool
	// was is what the history said of the write when its record was found.
	was standing
}

type standing uint8

const (
	unplaced standing = iota
	unsent
	placed
	forgotten
)

func (h *history) standing(seq uint32) standing {
	switch word := int(seq/64) - int(h.firstWord); {
	case seq >= h.sent.Load():
		return unsent
	case word < 0:
		return forgotten
	case word < len(h.placed) && h.placed[word]>>(seq%64)&1 != 0:
		return placed
	}
	return unplaced
}

func (h *history) setPlaced(seq, generation uint32) {
	if generation > h.generation {
		h.placed = slices.Delete(h.placed, 0, min(int(h.nextFirstWord-h.firstWord), len(h.placed)))
		h.generation, h.firstWord, h.nextFirstWord = generation, h.nextFirstWord, h.sent.Load()/64
	}
	word := int(seq/64) - int(h.firstWord)
	for len(h.placed) <= word {
		h.placed = append(h.placed, 0)
	}
	if word >= 0 {
		h.placed[word] |= 1 << (seq % 64)
	}
}

func (h *history) close(seq uint32) {
	if delete(h.questions, seq); len(h.questions) == 0 {
		h.questions = nil // a map never shrinks
	}
}

// unpaired takes a statement that found no partner at its position. It may yet find one by its key.
func (l *Ledger) unpaired(by side, c statement) {
	h := l.lock(c.key)
	defer h.Unlock()
	q := h.questions[c.key.Seq]
	switch {
	case by == told:
		q.toldAt, q.sentDigest = c.position, c.digest
	case q.foundAt != 0:
		l.report(Duplicate, c.key, "is in the log at both %d and %d", q.foundAt, c.position)
	default:
		q.foundAt, q.foundDigest, q.was = c.position, c.digest, h.standing(c.key.Seq)
	}
	l.weigh(h, c.key, q)
}

// weigh settles a question if nothing more can be learnt of it, and otherwise keeps it.
func (l *Ledger) weigh(h *history, key Key, q question) {
	if q.foundAt != 0 && (q.toldAt != 0 || q.dropped) {
		l.compare(key, q)
		h.setPlaced(key.Seq, l.generation.Load())
		h.close(key.Seq)
		return
	}
	if h.questions == nil {
		h.questions = map[uint32]question{}
	}
	h.questions[key.Seq] = q
}

// compare judges the record of a write that had a right to be in the log.
func (l *Ledger) compare(key Key, q question) {
	if q.toldAt != 0 && q.toldAt != q.foundAt {
		l.report(WrongPosition, key, "was acknowledged at %d, but is at %d", q.toldAt, q.foundAt)
	}
	if q.barredFrom != 0 && q.foundAt >= q.barredFrom {
		l.report(BadTooOld, key, "was too old for any position after %d, but is at %d", q.barredFrom-1, q.foundAt)
	}
	if q.toldAt == 0 {
		l.sums.add(q.foundAt, q.sentDigest)
	}
	if differ(q.sentDigest, q.foundDigest) {
		l.report(ChangedBytes, key, "is at %d with another ID, payload or signature than was sent", q.foundAt)
	}
}

// conclude judges a question that is still open at the end.
func (l *Ledger) conclude(key Key, q question, unread func(position uint64) bool) {
	switch {
	case q.foundAt == 0:
		if q.toldAt != 0 && !unread(q.toldAt) {
			l.report(LostWrite, key, "was acknowledged at %d, but is not in the log", q.toldAt)
		}
	case q.doubted:
		l.compare(key, q)
	case q.was == unsent:
		l.report(NeverSent, key, "is at %d, but was never sent", q.foundAt)
	case q.was == placed:
		l.report(Duplicate, key, "is in the log a second time, at %d", q.foundAt)
	case q.was == forgotten:
		l.report(Duplicate, key, "is at %d, long after it had been acknowledged elsewhere or refused for good", q.foundAt)
	default:
		l.report(CommittedRefusal, key, "was refused or invalid on every attempt, but is at %d", q.foundAt)
	}
}
