package check

import (
	"math/bits"
	"sync"
)

// side is who makes a statement.
type side uint8

const (
	told  side = iota // a gateway, from its acknowledgement
	found             // a reader
)

const (
	pagePositions = 64
	stripes       = 256
	// mostSpare is how many empty pages a stripe keeps for reuse.
	mostSpare = 64
	// A record waits for its acknowledgement until one to two times sweepRecords more have been read.
	sweepRecords = 1 << 20
)

// page holds the statements that wait at some neighbouring positions.
type page struct {
	waiting [2]uint64 // by side, a bit for each position
	keys    [pagePositions]Key
	digests [pagePositions]uint64
}

type stripe struct {
	sync.Mutex
	pages map[uint64]*page // only those with a statement
	spare []*page
	_     [24]byte // keeps each lock on its own cache line
}

// pairs holds each statement until the other side makes the same one. It goes by position, which both
// sides bring nearly in order, so it works in a few pages that are already in the cache.
type pairs [stripes]stripe

// add gives up both statements if another one is at the same position. It calls unpaired under a lock.
func (p *pairs) add(by side, c statement, unpaired func(side, statement)) {
	number, slot := c.position/pagePositions, c.position%pagePositions
	s, bit := &p[number%stripes], uint64(1)<<slot
	s.Lock()
	defer s.Unlock()
	pg := s.page(number)
	if (pg.waiting[told]|pg.waiting[found])&bit == 0 {
		pg.waiting[by] |= bit
		pg.keys[slot], pg.digests[slot] = c.key, c.digest
		return
	}
	other, earlier := side(pg.waiting[found]>>slot&1), statement{pg.keys[slot], c.position, pg.digests[slot]}
	pg.waiting[other] &^= bit
	s.release(number, pg)
	if other == by || earlier.key != c.key || differ(earlier.digest, c.digest) {
		unpaired(other, earlier)
		unpaired(by, c)
	}
}

// evict gives up one side's statements at the positions from first up to end.
func (p *pairs) evict(by side, first, end uint64, unpaired func(side, statement)) {
	for i := range p {
		s := &p[i]
		s.Lock()
		for number, pg := range s.pages {
			if number*pagePositions >= end {
				continue
			}
			for rest := pg.waiting[by]; rest != 0; rest &= rest - 1 {
				slot := uint64(bits.TrailingZeros64(rest))
				if position := number*pagePositions + slot; first <= position && position < end {
					pg.waiting[by] &^= 1 << slot
					unpaired(by, statement{pg.keys[slot], position, pg.digests[slot]})
				}
			}
			s.release(number, pg)
		}
		s.Unlock()
	}
}

func (s *stripe) page(number uint64) *page {
	pg := s.pages[number]
	if pg != nil {
		return pg
	}
	if last := len(s.spare) - 1; last >= 0 {
		pg, s.spare = s.spare[last], s.spare[:last]
	} else {
		pg = new(page)
	}
	if s.pages == nil {
		s.pages = map[uint64]*page{}
	}
	s.pages[number] = pg
	return pg
}

// release drops a page if it is empty.
func (s *stripe) release(number uint64, pg *page) {
	if pg.waiting != [2]uint64{} {
		return
	}
	delete(s.pages, number)
	if len(s.spare) < mostSpare {
		s.spare = append(s.spare, pg)
	}
}
