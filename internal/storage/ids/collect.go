package ids

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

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
	j.noteAll(c.table.marksOf(e))
}

type sealedCollector struct {
	first   uint64
	entries []packedEntry
}

// packedEntry is a sealed entry in 32 bytes rather than 40.
type packedEntry struct {
	high, low, digest uint64
	gateway, offset   uint32
}

// limitOffset marks a packed limit.
const limitOffset = math.MaxUint32

func (c *sealedCollector) collect(x *Index, e extent) (read int, err error) {
	err = x.scan(e, func(position uint64, r *record.Record) {
		c.add(&x.secret, position, r)
		read += r.Size()
	})
	return read, err
}

func (c *sealedCollector) add(s *secret, position uint64, r *record.Record) {
	k := sortKeyOf(r.Key)
	c.entries = append(c.entries, packedEntry{k.high, k.low, s.digest(k, r.Payload, r.Void), k.gateway, uint32(position - c.first)})
}

func (c *sealedCollector) finish(j *job) {
	first := c.first
	j.size, j.entries = uint64(len(c.entries)), streamOf(sortPacked(c.entries), func(p packedEntry) entry {
		if p.offset == limitOffset {
			return limitEntry(p.gateway, limit{p.high, p.low})
		}
		return entry{sortKey: sortKey{p.high, p.low, p.gateway}, place: first + uint64(p.offset), digest: p.digest}
	})
}

// sortPacked first deals the entries out by gateway, in the order of the log.
// A gateway's IDs mostly rise, which leaves little to sort.
func sortPacked(entries []packedEntry) []packedEntry {
	const maxPileBits = 16
	var highest uint32
	for i := range entries {
		highest = max(highest, entries[i].gateway)
	}
	shift := max(bits.Len32(highest)-maxPileBits, 0)
	next := make([]int, highest>>shift+2) // where each pile's next entry goes
	for i := range entries {
		next[entries[i].gateway>>shift+1]++
	}
	for pile := 1; pile < len(next); pile++ {
		next[pile] += next[pile-1]
	}
	sorted := make([]packedEntry, len(entries))
	for _, e := range entries {
		sorted[next[e.gateway>>shift]] = e
		next[e.gateway>>shift]++
	}
	start := 0
	for _, end := range next {
		slices.SortFunc(sorted[start:end], packedEntry.compare)
		start = end
	}
	return sorted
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
