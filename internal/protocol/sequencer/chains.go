package sequencer

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// A chain that has overtaken the one before it waits for so long after its
	// sequence last moved, and never longer than longestEarly.
	stalledSequence = 250 * time.Millisecond
	longestEarly    = time.Second
	// A sequence is remembered for so long after its last write is settled, by when
	// its gateway has heard and would start another. Forgetting one is always safe:
	// its next chain is refused.
	sequenceMemory = 500 * time.Millisecond
	maxSequences   = 1 << 18
)

// chain is the writes of an ordered request that came in one Forward. Their IDs are
// checked all at once, like any others, but a write passes into the gathered
// ones only when those before it have passed or proved to be duplicates. So what
// is proposed is a prefix, and Raft commits a prefix of that.
type chain struct {
	sequence *sequence
	writes   []*write // those yet to pass
	// Its first write has this offset in the sequence, and this number in the session.
	offset, number uint64
	arrived        time.Time
	// delayed is set once a write's check has had to wait, and stopped once one has failed.
	delayed, stopped bool
}

// sequence is the chains of one gateway that follow each other.
type sequence struct {
	key     sequenceKey
	passed  uint64
	movedAt time.Time
	// last is the newest write to be checked, until a sweep finds it settled.
	last      *write
	settledAt time.Time
	// early holds the chains that wait for passed to reach them. They hold no IDs, so
	// the gateway's next attempt is not kept waiting by its last.
	early []*chain
	// brokenAt is the offset of the first write that was dropped after it had passed.
	// All that are gathered behind it must be dropped too.
	brokenAt uint64
}

type sequenceKey struct {
	gateway uint32
	name    uuid.UUID
}

// chains is the ordered writing of one term.
type chains struct {
	checking []*chain
	// sequences is byKey's values, in an order that the simulation can repeat.
	sequences []*sequence
	byKey     map[sequenceKey]*sequence
	sweptAt   time.Time
}

var errBadChain = errors.New("a chain does not fit its Forward")

// linkChains marks the writes of a Forward that belong to chains.
func linkChains(now time.Time, writes []*write, described []*wire.Chain) error {
	next := uint64(0)
	for _, d := range described {
		from, to := uint64(d.At), uint64(d.At)+uint64(d.Count)
		name, err := uuid.FromBytes(d.Sequence)
		if err != nil || from < next || from == to || to > uint64(len(writes)) {
			return errBadChain
		}
		c := &chain{
			sequence: &sequence{key: sequenceKey{writes[from].key.Gateway, name}, movedAt: now, brokenAt: math.MaxUint64},
			writes:   writes[from:to], offset: d.Offset, number: writes[from].number, arrived: now,
		}
		for _, w := range c.writes {
			w.chain = c
		}
		next = to
	}
	return nil
}

// onChain starts a chain, or has it wait for its turn.
func (s *Sequencer) onChain(c *chain) {
	all := &s.chains
	if known := all.byKey[c.sequence.key]; known != nil {
		c.sequence = known
	} else if len(all.sequences) < maxSequences {
		all.byKey[c.sequence.key], all.sequences = c.sequence, append(all.sequences, c.sequence)
	} else if c.offset > 0 {
		c.refuse()
		return
	}
	if c.offset <= c.sequence.passed {
		s.startChain(c)
		return
	}
	for _, w := range c.writes {
		if !w.setAsideForOrder() {
			c.refuse()
			return
		}
	}
	c.sequence.early = append(c.sequence.early, c)
}

func (s *Sequencer) startChain(c *chain) {
	s.chains.checking, c.sequence.last = append(s.chains.checking, c), c.writes[len(c.writes)-1]
	for w := range s.pending.prefetched(c.writes) {
		s.check(w)
	}
}

// refuse turns away a chain that has not started.
func (c *chain) refuse() {
	for _, w := range c.writes {
		w.refuse(wire.Receipt_OUT_OF_ORDER)
	}
}

// holdForOrder takes a chain's write whose ID has proved to be new.
func (s *Sequencer) holdForOrder(w *write) {
	if w.chain.stopped {
		s.drop(w, wire.Receipt_OUT_OF_ORDER)
		return
	}
	if w.stage = forOrder; w.chain.delayed {
		w.setAsideForOrder() // or else it keeps its credit, for as long as a lookup may take
	}
}

// advanceChains passes on the writes whose turn has come.
func (s *Sequencer) advanceChains(now time.Time) {
	all := &s.chains
	for i := 0; i < len(all.checking); i++ { //nolint:intrange // a chain that ends may start others
		s.advanceChain(now, all.checking[i])
	}
	all.checking = slices.DeleteFunc(all.checking, func(c *chain) bool { return len(c.writes) == 0 })
	if len(all.sequences) > 0 && now.Sub(all.sweptAt) >= sweepEvery {
		all.sweep(now)
	}
}

func (s *Sequencer) advanceChain(now time.Time, c *chain) {
	q := c.sequence
	for ; len(c.writes) > 0; c.writes = c.writes[1:] {
		w := c.writes[0]
		switch {
		case w.stage == forOrder:
			s.pass(w)
		case !w.keptOutOfLog(): // it is still being checked
			return
		case w.verdict != wire.Receipt_DUPLICATE:
			s.stopChain(c)
			return
		}
		q.passed, q.movedAt = max(q.passed, w.offset()+1), now
	}
	q.early = slices.DeleteFunc(q.early, func(next *chain) bool {
		if next.offset > q.passed {
			return false
		}
		s.startChain(next)
		return true
	})
}

// stopChain refuses the new writes behind a failure. Those still being checked
// come to holdForOrder.
func (s *Sequencer) stopChain(c *chain) {
	behind := slices.DeleteFunc(slices.Clone(c.writes), func(w *write) bool { return w.stage != forOrder })
	c.writes, c.stopped = nil, true
	for _, w := range behind {
		s.holdForOrder(w)
	}
}

// offset is the place of a chain's write in its sequence.
func (w *write) offset() uint64 { return w.chain.offset + w.number - w.chain.number }

// keepOrder has the last word on a gathered write, given the verdict that it has earned by itself.
func (w *write) keepOrder(verdict wire.Receipt_Verdict) wire.Receipt_Verdict {
	switch {
	case w.chain == nil:
	case verdict != wire.Receipt_COMMITTED:
		w.chain.sequence.brokenAt = min(w.chain.sequence.brokenAt, w.offset())
	case w.offset() > w.chain.sequence.brokenAt:
		return wire.Receipt_OUT_OF_ORDER
	}
	return verdict
}

func (all *chains) sweep(now time.Time) {
	all.sweptAt = now
	all.sequences = slices.DeleteFunc(all.sequences, func(q *sequence) bool {
		idle := now.Sub(q.movedAt)
		q.early = slices.DeleteFunc(q.early, func(c *chain) bool {
			waited := now.Sub(c.arrived)
			overdue := waited > longestEarly || min(waited, idle) > stalledSequence
			if overdue {
				c.refuse()
			}
			return overdue
		})
		if w := q.last; w != nil && w.stage == settled {
			q.last, q.settledAt = nil, now
		}
		forgotten := len(q.early) == 0 && q.last == nil && now.Sub(q.settledAt) > sequenceMemory
		if forgotten {
			delete(all.byKey, q.key)
		}
		return forgotten
	})
}
