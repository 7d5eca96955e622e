package sequencer

import (
	"cmp"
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
	key      sequenceKey
	sequence *sequence
	runs     []*run // those yet to pass
	// Its first write has this offset in the sequence, and this number in the session.
	offset, number uint64
	arrived        time.Time
	// started is its place among all the chains whose IDs have been checked.
	started uint64
	// delayed is set once a write's check has had to wait, and stopped once one has failed.
	delayed, stopped bool
}

// sequence is the chains of one gateway that follow each other.
type sequence struct {
	key     sequenceKey
	passed  uint64
	movedAt time.Time
	// last is the newest run to be checked, until a sweep finds it settled.
	last      *run
	settledAt time.Time
	// early holds the chains that wait for passed to reach them. They hold no IDs, so
	// the gateway's next attempt is not kept waiting by its last.
	early []*chain
	// brokenAt is the offset of the first write that was dropped after it had passed.
	// All that are gathered behind it must be dropped too.
	brokenAt uint64
	// refusedAt is the offset of a write that an ingress has refused. No chain waits for it.
	refusedAt uint64
	// returning counts its runs that wait for credit, which later ones must not overtake.
	returning int
	// waitsIn is the last walk that met a run of it which others must not overtake.
	waitsIn uint64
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
	started   uint64
	walk      uint64
}

var errBadChain = errors.New("a chain does not fit its Forward")

// find returns a sequence. If there are too many, it is one that is not remembered.
func (all *chains) find(now time.Time, key sequenceKey) (q *sequence, remembered bool) {
	if q = all.byKey[key]; q != nil {
		return q, true
	}
	q = &sequence{key: key, movedAt: now, settledAt: now, brokenAt: math.MaxUint64, refusedAt: math.MaxUint64}
	if remembered = len(all.sequences) < maxSequences; remembered {
		all.byKey[key], all.sequences = q, append(all.sequences, q)
	}
	return q, remembered
}

// onChain starts a chain, or has it wait for its turn.
func (s *Sequencer) onChain(now time.Time, c *chain) {
	q, remembered := s.chains.find(now, c.key)
	switch c.sequence, c.arrived = q, now; {
	case c.offset <= q.passed:
		s.startChain(now, c)
	case !remembered, q.passed <= q.refusedAt && q.refusedAt < c.offset,
		slices.ContainsFunc(c.runs, func(r *run) bool { return !r.setAsideForOrder() }):
		c.refuse()
	default:
		q.early = append(q.early, c)
	}
}

// onBreak spares the later requests of a sequence, which other ingresses may have accepted, their wait in vain.
func (s *Sequencer) onBreak(now time.Time, b *wire.Break) {
	if name, err := uuid.FromBytes(b.Sequence); err == nil {
		if q, _ := s.chains.find(now, sequenceKey{b.Gateway, name}); q.passed <= b.Offset {
			q.refusedAt = b.Offset
			q.refuseEarly(func(c *chain) bool { return c.offset > b.Offset })
		}
	}
}

func (q *sequence) refuseEarly(hopeless func(*chain) bool) {
	q.early = slices.DeleteFunc(q.early, func(c *chain) bool {
		refused := hopeless(c)
		if refused {
			c.refuse()
		}
		return refused
	})
}

func (s *Sequencer) startChain(now time.Time, c *chain) {
	s.chains.started++
	c.started = s.chains.started
	for i := 0; i < len(c.runs); i++ {
		r := c.runs[i]
		if s.check(r); r.parts != nil {
			c.runs = slices.Concat(c.runs[:i], r.parts, c.runs[i+1:])
			i += len(r.parts) - 1
		}
	}
	c.sequence.last = c.runs[len(c.runs)-1]
	if s.advanceChain(now, c); len(c.runs) > 0 {
		s.chains.checking = append(s.chains.checking, c)
	}
}

// refuse turns away a chain that has not started.
func (c *chain) refuse() {
	for _, w := range c.runs {
		w.refuse(wire.Receipt_OUT_OF_ORDER)
	}
}

// holdForOrder takes a chain's write whose ID has proved to be new.
func (s *Sequencer) holdForOrder(w *run) {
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
	all.checking = slices.DeleteFunc(all.checking, func(c *chain) bool { return len(c.runs) == 0 })
	if len(all.sequences) > 0 && now.Sub(all.sweptAt) >= sweepEvery {
		all.sweep(now)
	}
}

func (s *Sequencer) advanceChain(now time.Time, c *chain) {
	q := c.sequence
	for ; len(c.runs) > 0; c.runs = c.runs[1:] {
		if parts := c.runs[0].parts; parts != nil { // a bundle that has come loose
			c.runs = slices.Concat(parts, c.runs[1:])
		}
		r := c.runs[0]
		switch {
		case r.stage == forOrder:
			s.pass(r)
		case !r.keptOutOfLog(): // it is still being checked
			return
		case r.verdict != wire.Receipt_DUPLICATE:
			s.stopChain(c)
			return
		}
		q.passed, q.movedAt = max(q.passed, r.endOffset()), now
	}
	due := func(next *chain) bool { return next.offset <= q.passed }
	for i := slices.IndexFunc(q.early, due); i >= 0; i = slices.IndexFunc(q.early, due) {
		next := q.early[i]
		q.early = slices.Delete(q.early, i, i+1)
		s.startChain(now, next)
	}
}

// stopChain refuses the new writes behind a failure. Those still being checked
// come to holdForOrder.
func (s *Sequencer) stopChain(c *chain) {
	behind := slices.DeleteFunc(slices.Clone(c.runs), func(w *run) bool { return w.stage != forOrder })
	c.runs, c.stopped = nil, true
	for _, w := range behind {
		s.holdForOrder(w)
	}
}

// mayWaitFor reports whether a run that holds its IDs could be waiting, through its chain, for another. That one
// must then not wait for it. It takes a bundle, which holds none of its IDs while it waits, and so may be overtaken.
func (r *run) mayWaitFor(other *run) bool {
	return r.chain != nil && other.chain != nil && r.stage <= forOrder && !r.loose &&
		cmp.Or(cmp.Compare(r.chain.started, other.chain.started), cmp.Compare(r.from, other.from)) > 0
}

// offset is the place of a chain's run in its sequence, and endOffset that of what follows.
func (r *run) offset() uint64    { return r.chain.offset + r.number() - r.chain.number }
func (r *run) endOffset() uint64 { return r.offset() + uint64(r.count()) }

// breakOrder is for writes that are dropped after they have passed.
func (r *run) breakOrder() {
	if r.chain != nil {
		r.chain.sequence.brokenAt = min(r.chain.sequence.brokenAt, r.offset())
	}
}

// mustFollow reports whether any of some runs continues a sequence of earlier ones.
func (all *chains) mustFollow(runs, earlier []*run) bool {
	all.forgetWaiting()
	all.noteWaiting(earlier)
	return all.followWaiting(runs)
}

// forgetWaiting, noteWaiting and followWaiting are mustFollow for a walk along a queue.
func (all *chains) forgetWaiting() { all.walk++ }

func (all *chains) noteWaiting(runs []*run) {
	for _, r := range runs {
		if r.chain != nil {
			r.chain.sequence.waitsIn = all.walk
		}
	}
}

func (all *chains) followWaiting(runs []*run) bool {
	return slices.ContainsFunc(runs, func(r *run) bool { return r.chain != nil && r.offset() > 0 && r.chain.sequence.waitsIn == all.walk })
}

func (all *chains) sweep(now time.Time) {
	all.sweptAt = now
	all.sequences = slices.DeleteFunc(all.sequences, func(q *sequence) bool {
		idle := now.Sub(q.movedAt)
		q.refuseEarly(func(c *chain) bool {
			waited := now.Sub(c.arrived)
			return waited > longestEarly || min(waited, idle) > stalledSequence
		})
		if r := q.last; r != nil && r.holding(r.to-1).stage == settled {
			q.last, q.settledAt = nil, now
		}
		forgotten := len(q.early) == 0 && q.last == nil && now.Sub(q.settledAt) > sequenceMemory
		if forgotten {
			delete(all.byKey, q.key)
		}
		return forgotten
	})
}
