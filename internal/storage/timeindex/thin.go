package timeindex

import (
	"slices"

	"github.com/weirlog/weir/api"
)

const (
	// MostWriters is how many of the latest gateways a Wrote is sure to hear of, in any range.
	MostWriters = 16 * api.MaxShards
	// A part has so many quarters, each of which is thinned as a whole.
	quarters = 4
)

// ExpectTrims says whether trims will soon end all over the log, as under a retention. If not, a file keeps only the
// latest writers of each quarter, and a trim that ends inside one reads it. See journal/writers-by-the-quarter.md.
func (x *Index) ExpectTrims(soon bool) { x.trimsSoon = soon }

func (x *Index) quarterBlocks() uint64 { return (x.block + quarters - 1) / quarters }

func (x *Index) quarterOf(position uint64) uint64 { return x.blockOf(position) / x.quarterBlocks() }

func (x *Index) quarterEnd(position uint64) uint64 {
	blocksAfter := x.block - min((x.quarterOf(position)+1)*x.quarterBlocks(), x.block)
	return x.partEnd(position) - blocksAfter*x.block
}

// thinned returns a copy of a part for its file. A quarter stays as it is if it lacks a block, or would shrink by under half.
func (x *Index) thinned(p *part) *part {
	thin, quarter := *p, 0
	thin.writers = slices.Clone(p.writers)
	for blocks := range slices.Chunk(thin.writers, int(x.quarterBlocks())) {
		if !thin.thin[quarter] && !slices.ContainsFunc(blocks, func(w writers) bool { return w == nil }) {
			if latest := latestWriters(blocks, x.block); 2*sizeOf(latest) < sizeOf(blocks)-leastSaving {
				copy(blocks, latest)
				thin.thin[quarter] = true
			}
		}
		quarter++
	}
	return &thin
}

// leastSaving is in bytes. The lists of a few gateways take less, and are worth keeping.
const leastSaving = 4 << 10

func sizeOf(blocks []writers) (bytes int) {
	for _, w := range blocks {
		bytes += len(w)
	}
	return bytes
}

// latestWriters leaves out each gateway that writes in a later block, and all of a block that over MostWriters follow.
func latestWriters(blocks []writers, positions uint64) []writers {
	latest := make([]writers, len(blocks))
	var later []uint64 // a bit for each gateway
	var kept []uint32
	count := 0
	for i := len(blocks) - 1; i >= 0; i-- {
		if latest[i] = (writers{}); count > MostWriters {
			continue
		}
		var before uint64
		err := blocks[i].tell(1, positions, func(gateway uint32, position uint64) {
			if word := int(gateway / 64); word >= len(later) {
				later = append(later, make([]uint64, word+1-len(later))...)
			}
			if later[gateway/64]&gatewayBit(gateway) == 0 {
				latest[i], before = latest[i].with(position-before, gateway), position
				kept = append(kept, gateway)
			}
		})
		if err != nil {
			return blocks
		}
		for _, gateway := range kept {
			if word, bit := &later[gateway/64], gatewayBit(gateway); *word&bit == 0 {
				*word, count = *word|bit, count+1
			}
		}
		kept = kept[:0]
	}
	return latest
}
