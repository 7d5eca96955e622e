package timeindex

import (
	"slices"

	"github.com/weirlog/weir/api"
)

const (
	// These keep one call of NextOf to a fraction of a millisecond, from the page cache.
	mostInverses, mostListBytes, mostRunBlocks = 32, 256 << 10, 16
	// To load the times of a part's blocks costs about as much as to read fewBlocks of them.
	fewBlocks = 8
)

// NextOf is Next for a filter with a gateway, which need have no range. It also passes over the blocks that lack
// the gateway. Listed says that each block of the stretch is known to have it.
func (x *Index) NextOf(from, last uint64, f *api.Filter, gateway uint32) (s Stretch, listed bool) {
	s, listed, few := x.nextWritten(from, last, f, gateway)
	if few || !f.HasRange() || s.From > s.Through {
		return s, listed
	}
	inRange := x.Next(s.From, last, f, gateway)
	inRange.Through = max(min(inRange.Through, s.Through), inRange.From-1)
	return inRange, listed
}

func (x *Index) nextWritten(from, last uint64, f *api.Filter, gateway uint32) (s Stretch, listed, few bool) {
	for opened := 0; from <= last && opened < mostInverses; from = min(x.partEnd(from), last) + 1 {
		if p := x.held(x.partOf(from)); p != nil && p.complete && f.HasRange() {
			if undated, ok := p.whole.Skippable(f, gateway); ok && undated == 0 {
				continue
			}
		}
		opened++
		blocks, ok := x.blocksFrom(from, last, gateway)
		if !ok {
			s, listed = x.nextInLists(from, min(x.partEnd(from), last), gateway)
			return s, listed, false
		} else if len(blocks) == 0 {
			continue
		}
		run, start := 1, x.PartStart(from)+blocks[0]*x.block
		for run < len(blocks) && blocks[run] == blocks[0]+uint64(run) {
			run++
		}
		return Stretch{From: max(from, start), Through: start + uint64(run)*x.block - 1}, true, len(blocks) <= fewBlocks
	}
	return Stretch{From: from, Through: from - 1}, false, false
}

// blocksFrom returns a gateway's blocks from a position to the end of its part, if a file has them.
func (x *Index) blocksFrom(from, last uint64, gateway uint32) (blocks []uint64, ok bool) {
	if x.partEnd(from) > last {
		return nil, false
	}
	v := x.inverseOf(x.partOf(from))
	if v == nil {
		x.missed.Store(true)
		return nil, false
	} else if x.blockOf(from) < uint64(v.FirstBlock) {
		return nil, false
	}
	blocks, err := v.blocksOf(x.fs, gateway)
	if err != nil {
		x.setInverse(v.Part, nil)
		x.missed.Store(true)
		return nil, false
	}
	at, _ := slices.BinarySearch(blocks, x.blockOf(from))
	return blocks[at:], true
}

// Missed reports, once, that a search by gateway has met a whole part with no file of gateways. Any goroutine may call it.
func (x *Index) Missed() bool { return x.missed.Swap(false) }

// nextInLists goes through the writers of one part's blocks. Those with no whole list must be read.
func (x *Index) nextInLists(from, end uint64, gateway uint32) (s Stretch, listed bool) {
	p := x.load(x.partOf(from))
	for bytes := 0; from <= end && bytes < mostListBytes; from = min(x.blockEnd(from), end) + 1 {
		list := x.wholeWriters(p, from)
		if bytes += len(list); list != nil && !list.mayHave(gateway) {
			continue
		}
		s, listed = Stretch{From: from, Through: min(x.blockEnd(from), end)}, list != nil
		for run := 1; s.Through < end && (!listed || run < mostRunBlocks); run++ {
			if list = x.wholeWriters(p, s.Through+1); listed != (list != nil) || listed && !list.mayHave(gateway) {
				break
			}
			s.Through = min(s.Through+x.block, end)
		}
		return s, listed
	}
	return Stretch{From: from, Through: from - 1}, false
}

// wholeWriters lists every gateway of a position's block, or is nil.
func (x *Index) wholeWriters(p *part, position uint64) writers {
	if p.thin[x.quarterOf(position)] {
		return nil
	}
	return p.writers[x.blockOf(position)]
}
