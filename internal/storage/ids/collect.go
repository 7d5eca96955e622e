package ids

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/internal/storage/record"
)

// collector turns records into sorted entries.
type collector interface {
	// collect returns the size of the records.
	collect(x *Index, e extent) (read int, err error)
	finish(*job)
}

type derivedCollector struct{ table *table }

func (c derivedCollector) collect(x *Index, e extent) (read int, err error) {
	err = x.scanHeads(e, func(_ uint64, h *record.Head, _ int64) {
		c.table.add([]probe{x.probeFor(h.Key)})
		read += h.Size()
	})
	return read, err
}

func (c derivedCollector) finish(j *job) {
	e := extent{c.table.first, c.table.last}
	j.entries = entriesOf(e, c.table)
	j.noteAll(c.table.sketchesOf(e))
}

type sealedCollector struct {
	first   uint64
	fast    bool
	entries []packedEntry
}

// packedEntry is a sealed entry in 32 bytes rather than 40.
type packedEntry struct {
	high, low, digest uint64
	gateway, offset   uint32
}

// limitOffset flags a packed limit.
const limitOffset = math.MaxUint32

// fastParts is how many cores share the digests and the sorting of a fast log, for which one is too slow.
const fastParts = 4

func (c *sealedCollector) collect(x *Index, e extent) (int, error) {
	size := e.count()
	if c.fast = x.fast(); c.fast {
		size = size/fastParts + 1
	}
	c.entries = extended(c.entries, int(e.last+1-c.first))
	var parts sync.WaitGroup
	var read atomic.Int64
	var failures [fastParts]error
	for first := e.first; first <= e.last; first += size {
		part := func() {
			var bytes int
			failures[(first-e.first)/size] = x.scan(extent{first, min(first+size-1, e.last)}, func(position uint64, r *record.Record) {
				c.entries[position-c.first], bytes = c.pack(&x.secret, position, r), bytes+r.Size()
			})
			read.Add(int64(bytes))
		}
		if first+size <= e.last {
			parts.Go(part)
		} else {
			part()
		}
	}
	parts.Wait()
	return int(read.Load()), cmp.Or(failures[:]...)
}

func (c *sealedCollector) pack(s *secret, position uint64, r *record.Record) packedEntry {
	k := sortKeyOf(r.Key)
	return packedEntry{k.high, k.low, s.digest(k, r), k.gateway, uint32(position - c.first)}
}

func (c *sealedCollector) append(e packedEntry) {
	c.entries = extended(c.entries, len(c.entries)+1)
	c.entries[len(c.entries)-1] = e
}

func (c *sealedCollector) finish(j *job) {
	first, entries := c.first, c.entries
	stretch := len(entries)
	if c.fast {
		stretch = stretch/fastParts + 1
	}
	sortPacked(entries, make([]packedEntry, len(entries)), stretch)
	if last := len(entries) - 1; last >= 0 {
		j.watermarks = make(watermarks, 0, min(entries[last].gateway, watermarkedGateways)+1)
	}
	j.size, j.entries = uint64(len(entries)), streamOf(entries, func(p *packedEntry, e *entry) {
		if p.offset == limitOffset {
			*e = limitEntry(p.gateway, limit{p.high, p.low})
			return
		}
		e.high, e.low, e.gateway, e.place, e.digest, e.limit = p.high, p.low, p.gateway, first+uint64(p.offset), p.digest, limit{}
	})
}

// sortPacked deals the entries into piles by gateway, and a large pile by time. That keeps
// the order of the log, in which a gateway's IDs mostly rise, and leaves little to sort.
//
// The spare has as much room as the pile. Each stretch of so many entries gets a goroutine, unless that is all of them.
func sortPacked(pile, spare []packedEntry, stretch int) {
	const leastDealt = 32
	if len(pile) < leastDealt || slices.IsSortedFunc(pile, packedEntry.compare) {
		slices.SortFunc(pile, packedEntry.compare)
		return
	}
	ends := deal(pile, spare)
	if ends == nil {
		slices.SortFunc(pile, packedEntry.compare)
		return
	}
	sortPiles := func(start uint32, ends []uint32) {
		for _, end := range ends {
			if end-start > 1 {
				sortPacked(pile[start:end], spare[start:end], stretch)
			}
			start = end
		}
	}
	if len(pile) <= stretch {
		sortPiles(0, ends)
		return
	}
	var stretches sync.WaitGroup
	defer stretches.Wait()
	for start := uint32(0); len(ends) > 0; {
		count, _ := slices.BinarySearch(ends[:len(ends)-1], start+uint32(stretch))
		from, some := start, ends[:count+1]
		stretches.Go(func() { sortPiles(from, some) })
		start, ends = ends[count], ends[count+1:]
	}
}

// deal makes smaller piles of one, in place, and returns where each ends. It gives nil if all are of one rank.
func deal(pile, spare []packedEntry) (ends []uint32) {
	const mostPileBits = 11
	byGateway := slices.ContainsFunc(pile, func(e packedEntry) bool { return e.gateway != pile[0].gateway })
	least, most := uint64(math.MaxUint64), uint64(0)
	for i := range pile {
		least, most = min(least, pile[i].rank(byGateway)), max(most, pile[i].rank(byGateway))
	}
	if least == most {
		return nil
	}
	shift := max(bits.Len64(most-least)-min(mostPileBits, bits.Len(uint(len(pile)))), 0)
	next := make([]uint32, (most-least)>>shift+2) // where each smaller pile's next entry goes
	for i := range pile {
		next[(pile[i].rank(byGateway)-least)>>shift+1]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	copy(spare, pile)
	for i := range spare {
		at := &next[(spare[i].rank(byGateway)-least)>>shift]
		pile[*at] = spare[i]
		*at++
	}
	return next
}

// rank agrees with compare: among all entries if it is by gateway, and otherwise among one gateway's.
func (a *packedEntry) rank(byGateway bool) uint64 {
	switch {
	case byGateway:
		return uint64(a.gateway)
	case a.offset == limitOffset:
		return math.MaxUint64
	}
	return a.high
}

// compare is the order of entry.compare, without its copies.
func (a packedEntry) compare(b packedEntry) int {
	switch {
	case a.gateway != b.gateway:
		return cmp.Compare(a.gateway, b.gateway)
	case a.offset == limitOffset || b.offset == limitOffset:
		return cmp.Compare(a.offset, b.offset)
	case a.high != b.high:
		return cmp.Compare(a.high, b.high)
	}
	return cmp.Or(cmp.Compare(a.low, b.low), cmp.Compare(a.offset, b.offset))
}
