package timeindex

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk"
)

const (
	// DefaultBlock makes a block about one read of the disk, and a part a few segments of the log.
	DefaultBlock = 1024
	// keptParts is how many saved parts stay in memory block by block. Of the rest, one summary stays.
	keptParts = 8
)

// Log is the committed records.
type Log interface {
	Walk(from, through uint64, visit batches.Visitor) error
}

// Index holds a Summary and the writers of each block, which is a fixed run of positions. A part is as
// many blocks as a block has positions, and is one file. Any block may be missing, which
// only means that it must be read. One goroutine at a time may change the index, while any others read it.
type Index struct {
	fs    disk.FS
	log   Log
	block uint64

	mu    sync.Mutex
	parts map[uint64]*part
	kept  []uint64 // the parts that have their blocks, oldest first
	// inverses has nil for a part that is known to have none.
	inverses map[uint64]*inverse
	missed   atomic.Bool
	// lacking is set when blocks that Fill has passed turn out to be missing.
	lacking atomic.Bool
	// prunedBelow is the first part that Prune has left.
	prunedBelow uint64
	saving      saving
	trimsSoon   bool
}

// part never changes once it is in the index.
type part struct {
	// blocks has nil for each that is missing. It is nil itself if it has left memory.
	blocks []*Summary
	// writers is like blocks, but also lacks those from a file of version 1.
	writers []writers
	// thin marks the quarters whose writers are good only for a range that reaches their end.
	thin [quarters]bool
	// whole covers the blocks, and is complete if none is missing.
	whole    Summary
	complete bool
	seal     seal
	// unsavedBytes is how much log was read for the blocks that its file lacks.
	unsavedBytes int
}

func (x *Index) emptyPart() *part {
	return &part{blocks: make([]*Summary, x.block), writers: make([]writers, x.block)}
}

// New reads nothing yet. A block has so many positions.
func New(fs disk.FS, log Log, block int) *Index {
	return &Index{fs: fs, log: log, block: uint64(block), parts: map[uint64]*part{}, inverses: map[uint64]*inverse{}}
}

// Block is how many positions a block has.
func (x *Index) Block() uint64 { return x.block }

func (x *Index) partOf(position uint64) uint64   { return (position - 1) / (x.block * x.block) }
func (x *Index) partEnd(position uint64) uint64  { return (x.partOf(position) + 1) * x.block * x.block }
func (x *Index) blockOf(position uint64) uint64  { return (position - 1) / x.block % x.block }
func (x *Index) blockEnd(position uint64) uint64 { return (position + x.block - 1) / x.block * x.block }

// Stretch is the next positions that a filtered read must visit. It may have none.
type Stretch struct {
	From, Through uint64
	// Undated counts the records before From that were passed over for lack of a time.
	Undated uint64
}

// Next passes over the positions that a filter cannot pick, up to the last. It reads at most one file.
func (x *Index) Next(from, last uint64, f *api.Filter, gateway uint32) Stretch {
	s := Stretch{From: from}
	var around Around
	var aroundThrough uint64
	skip := func(summary *Summary, positions, end uint64) bool {
		undated, ok := summary.Skippable(f, gateway)
		if summary.AllUndated() && Matters(f) {
			if s.From > aroundThrough {
				around, aroundThrough = x.Around(s.From, last)
			}
			if summary.RulesOut(f, around) {
				undated, ok = 0, true
			}
		}
		// A count is of no use for only some of a summary's records.
		if ok = ok && (undated == 0 || s.From == end-positions+1 && end <= last); ok {
			s.From, s.Undated = min(end, last)+1, s.Undated+undated
		}
		return ok
	}
	for s.From <= last {
		if p := x.held(x.partOf(s.From)); p == nil || !p.complete || !skip(&p.whole, x.block*x.block, x.partEnd(s.From)) {
			break
		}
	}
	if s.Through = s.From - 1; s.From > last {
		return s
	}
	blocks, end := x.load(x.partOf(s.From)).blocks, min(x.partEnd(s.From), last)
	for s.From <= end {
		if block := blocks[x.blockOf(s.From)]; block == nil || !skip(block, x.block, x.blockEnd(s.From)) {
			s.Through = min(x.blockEnd(s.From), end)
			for block == nil && s.Through < end && blocks[x.blockOf(s.Through+1)] == nil {
				s.Through = min(s.Through+x.block, end)
			}
			return s
		}
	}
	s.Through = end
	return s
}

func (x *Index) held(number uint64) *part {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.parts[number]
}

// load returns a part with its blocks.
func (x *Index) load(number uint64) *part {
	old := x.held(number)
	if old != nil && old.blocks != nil {
		return old
	}
	p, err := x.read(number)
	if err != nil {
		if p = x.emptyPart(); old != nil && old.seal != (seal{}) {
			x.lacking.Store(true)
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.parts[number] == old { // or else it has gained blocks meanwhile
		x.keep(number, p)
	}
	return p
}

func (x *Index) put(number uint64, p *part) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.keep(number, p)
}

func (x *Index) keep(number uint64, p *part) {
	x.parts[number] = p
	surplus := len(x.kept) + 1 - keptParts
	x.kept = append(slices.DeleteFunc(x.kept, func(other uint64) bool {
		old := x.parts[other]
		if other == number || old == nil {
			return true
		}
		if surplus--; surplus < 0 || old.unsavedBytes > 0 {
			return false
		}
		x.parts[other] = &part{whole: old.whole, complete: old.complete, seal: old.seal}
		return true
	}), number)
}
