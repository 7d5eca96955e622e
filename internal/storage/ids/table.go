package ids

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/weirlog/weir/internal/base/prefetch"
)

// offsetBits is the part of a slot that holds 1 + position - first.
const (
	offsetBits = 64 - hashBits
	offsetMask = 1<<offsetBits - 1
)

// batchKeys is how many keys are added or checked at once. Each is a cache miss,
// and the processor can wait for them all together.
const batchKeys = 64

// table holds the hashes and positions of consecutive writes, by linear
// probing. Any goroutine may look for candidates while one adds.
type table struct {
	first, limit uint64
	slots        []atomic.Uint64
	// keySketches are in the order of the log. Work makes the summaries from them, so that Add need not.
	keySketches []keySketch
	// last belongs to whoever adds, until the table is frozen.
	last uint64
}

func newTable(first, limit uint64) *table {
	count := limit - first + 1
	return &table{first: first, limit: limit, last: first - 1, slots: make([]atomic.Uint64, count*3/2+1), keySketches: make([]keySketch, count)}
}

func (t *table) size() uint64 { return uint64(len(t.keySketches)) }

// nextTable starts a table at a position, and takes the spare one if there is one.
func (x *Index) nextTable(first uint64) *table {
	t := x.spare.Swap(nil)
	if t == nil {
		return newTable(first, x.endOf(x.tableWrites, first))
	}
	t.first, t.limit, t.last = first, x.endOf(t.size(), first), first-1
	return t
}

// wantsSpare reports that the next table is lacking, and needed within half a table or a quarter of a span.
// By default that is all of a slow log's table, so the memory is taken before a flood and not during one.
func (x *Index) wantsSpare(v *view) bool {
	if x.spare.Load() != nil || len(v.tables) == 0 {
		return false
	}
	lead := max(v.tables[0].size()/2, x.tableWrites/2, x.span/4)
	return x.added.Load()+lead > v.tables[0].limit
}

// prepareTable makes the spare table and touches its memory. In a virtual
// machine that can take 50 ms, for which Add would otherwise stand still.
func (x *Index) prepareTable() {
	const slotsPerPage = 4096 / 8
	if !x.wantsSpare(x.view.Load()) {
		return
	}
	size := x.tableWrites
	if x.fast() {
		size = x.span
	}
	t := newTable(1, size)
	for i := 0; i < len(t.slots); i += slotsPerPage {
		t.slots[i].Store(0)
		t.keySketches[i%len(t.keySketches)] = 0
	}
	x.spare.Store(t)
}

func (t *table) homeOf(hash uint64) *atomic.Uint64 { return &t.slots[t.home(hash)] }

func (t *table) mayHold(hash uint64) bool {
	for range t.candidates(hash) {
		return true
	}
	return false
}

// home keeps slots nearly in the order of hashes, which makes sorting cheap.
func (t *table) home(hash uint64) int { return int(hash * uint64(len(t.slots)) >> hashBits) }

func (t *table) after(i int) int {
	if i+1 == len(t.slots) {
		return 0
	}
	return i + 1
}

// add takes the keys that follow the last.
func (t *table) add(probes []probe) {
	for i := range probes {
		prefetch.ForWriting(t.homeOf(probes[i].hash))
	}
	for i := range probes {
		at := t.home(probes[i].hash)
		for t.slots[at].Load() != 0 {
			at = t.after(at)
		}
		t.last++
		t.keySketches[t.last-t.first] = probes[i].keySketch()
		storeShared(&t.slots[at], probes[i].hash<<offsetBits|(t.last-t.first+1))
	}
}

func (t *table) position(slot uint64) uint64 { return t.first + slot&offsetMask - 1 }

// candidates yields the positions whose keys have this hash.
func (t *table) candidates(hash uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i := t.home(hash); ; i = t.after(i) {
			slot := t.slots[i].Load()
			if slot == 0 || slot>>offsetBits == hash && !yield(t.position(slot)) {
				return
			}
		}
	}
}

func (t *table) addTo(f filter) {
	for slots := range slices.Chunk(t.slots, batchKeys) {
		var hashes [batchKeys]uint64
		count := 0
		for i := range slots {
			slot := slots[i].Load()
			hashes[count] = slot >> offsetBits
			count += int(min(slot, 1)) // a branch would be mispredicted for a third of them
		}
		for _, hash := range hashes[:count] {
			prefetch.ForWriting(f.blockOf(hash))
		}
		for _, hash := range hashes[:count] {
			f.addShared(hash)
		}
	}
}

// sketchesOf returns those of some positions that have been added. Any goroutine may call it.
func (t *table) sketchesOf(e extent) []keySketch {
	return t.keySketches[max(e.first, t.first)-t.first : max(e.last+1, e.first, t.first)-t.first]
}

// entriesOf returns the derived entries of some positions, in order. Their
// number must fit in offsetBits. Any goroutine may call it.
func entriesOf(e extent, tables ...*table) stream {
	keys := make([]uint64, 0, e.count())
	for _, t := range tables {
		// One test leaves out both the empty slots and the other positions, and is seldom mispredicted.
		first, start := max(e.first, t.first), len(keys)
		least, count, shift := first-t.first+1, max(e.last+1, first)-first, t.first-1-e.first
		for i := range t.slots {
			if slot := t.slots[i].Load(); slot&offsetMask-least < count {
				keys = append(keys, slot+shift)
			}
		}
		sortNearlySorted(keys[start:])
		mergeSorted(keys, start)
	}
	return streamOf(keys, func(key *uint64, into *entry) {
		into.high, into.place = *key>>offsetBits, e.first+*key&offsetMask
	})
}

// sortNearlySorted takes a few moves for each key of a table, since none is far from its home.
func sortNearlySorted(keys []uint64) {
	for i, key := range keys {
		for ; i > 0 && keys[i-1] > key; i-- {
			keys[i] = keys[i-1]
		}
		keys[i] = key
	}
}

// mergeSorted merges keys[:middle] and the rest.
func mergeSorted(keys []uint64, middle int) {
	if middle == 0 {
		return
	}
	for rest := slices.Clone(keys[middle:]); len(rest) > 0; {
		if last := len(rest) - 1; middle > 0 && keys[middle-1] > rest[last] {
			keys[middle+last], middle = keys[middle-1], middle-1
		} else {
			keys[middle+last], rest = rest[last], rest[:last]
		}
	}
}
