package check

import (
	"cmp"
	"slices"
	"sync"
)

// Sum is a Chunk's digest over only Count of its records. A checker that reads
// IDs alone sums what its own gateways sent, and leaves the comparing to CompareSums.
type Sum struct {
	// From is the first position of the stretch that the records lie in.
	From   uint64 `json:"from"`
	Count  uint64 `json:"count"`
	Digest uint64 `json:"digest"`
}

// sums has one Sum for each chunk. It is safe for concurrent use, and a nil one keeps nothing.
type sums struct {
	mu    sync.Mutex
	pages map[uint64]*[sumsPerPage]Sum
}

const sumsPerPage = 256

func (s *sums) add(position, digest uint64) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	chunk := position / ChunkRecords
	page := s.pages[chunk/sumsPerPage]
	if page == nil {
		page = new([sumsPerPage]Sum)
		s.pages[chunk/sumsPerPage] = page
	}
	sum := &page[chunk%sumsPerPage]
	*sum = Sum{chunk * ChunkRecords, sum.Count + 1, sum.Digest + digestAt(position, digest)}
}

// KeepSums is for a ledger that is one of several. Call it before any attempt.
func (l *Ledger) KeepSums() { l.sums = &sums{pages: map[uint64]*[sumsPerPage]Sum{}} }

// Sums covers the writes that have their place in the log, as they were sent. Call it after Finish.
func (l *Ledger) Sums() (all []Sum) {
	if l.sums == nil {
		return nil
	}
	for _, page := range l.sums.pages {
		all = append(all, page[:]...)
	}
	return JoinSums(all, ChunkRecords)
}

// JoinSums returns one Sum for each stretch of so many positions, in order.
func JoinSums(all []Sum, positions uint64) (joined []Sum) {
	for _, s := range slices.SortedFunc(slices.Values(all), func(a, b Sum) int { return cmp.Compare(a.From, b.From) }) {
		s.From -= s.From % positions
		if n := len(joined) - 1; n >= 0 && joined[n].From == s.From {
			joined[n].Count, joined[n].Digest = joined[n].Count+s.Count, joined[n].Digest+s.Digest
		} else if s.Count > 0 {
			joined = append(joined, s)
		}
	}
	return joined
}

// CompareSums checks what was read against what all ledgers say was sent, both joined to stretches of so
// many positions. It counts the writes that it cannot check, as their stretch was not read whole or has others' records.
func CompareSums(read []Chunk, sent []Sum, positions uint64, violations *Violations) (unchecked uint64) {
	chunks := make(map[uint64]Chunk, len(read))
	for _, c := range read {
		chunks[c.First-c.First%positions] = c
	}
	for _, s := range sent {
		if c := chunks[s.From]; c.First == 0 || c.Last+1-c.First != s.Count {
			unchecked += s.Count
		} else if c.Digest != s.Digest {
			violations.Add(ChangedBytes, "some record at %d to %d has another ID, payload or signature than was sent", c.First, c.Last)
		}
	}
	return unchecked
}
