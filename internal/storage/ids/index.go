// Package ids tells, in bounded memory, whether the log has ever held a (gateway, ID).
//
// New keys go into a table in memory. It is written out in parts as derived
// runs, about five bytes a key, which only say where in the log to look. Before
// the log trims, its records go into primary runs: sealed ones, which hold whole
// keys, or tombstones, which only bound them. Runs are immutable files that each cover
// a range of positions, so the folder needs no manifest. Groups summarise the runs in
// memory, so that a new key is nearly always known to be new without a read.
//
// The package reads no clock, and the caller drives all writing through Work. Only a
// fast log has goroutines that outlast a call, and Close ends them.
// docs/format-ids.md has the figures and the file format.
package ids

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// DefaultSpan is the number of writes in a span unless Options says otherwise.
	DefaultSpan = 1 << 20
	// maxTable is the most writes in a table. One is filling and one is spare, at 20 bytes a write.
	// A log that fills one in under a second gets tables of a whole span, since every run costs syncs and lookups.
	maxTable = 1 << 18
	// maxSpan keeps the positions of the largest merged run within 32 bits.
	maxSpan = 1 << 22
	// frozenSpans is how many spans of tables may wait for the disk before the index is Full.
	frozenSpans = 2
)

// ErrDamaged reports a run that is missing or fails its checks.
var ErrDamaged = errors.New("the ID index is damaged")

// Source is the committed log.
type Source interface {
	// Scan visits the records at from..through in order, or fails.
	Scan(from, through uint64, visit func(position uint64, r *record.Record)) error
	// ScanHeads is Scan without the payloads, and with the date of each record's batch.
	ScanHeads(from, through uint64, visit func(position uint64, h *record.Head, unixMilli int64)) error
	// HoldsSignature reports that the record at a position has this signature and index in its bundle. It
	// reads far less than Scan and checks nothing, so false proves nothing.
	HoldsSignature(position uint64, signature []byte, index uint16) bool
	// TryRead reports whether the disk has time for a question about a position.
	// Unless done is nil, that holds for every position until it is called.
	TryRead(position uint64) (done func(), ok bool)
}

// Options configures an Index.
type Options struct {
	// Key keys the hashes and digests. It is secret, and the same on all validators.
	Key [32]byte
	// Span is a number of writes, or 0 for DefaultSpan. The memory for
	// filters and the sizes of runs are multiples of it.
	Span int
	// Stagger, from 0 to 1, shifts the positions at which tables fill up, so
	// that validators do not all flush at once.
	Stagger float64

	maxTable uint64 // for tests
}

// Stats describes the index's use of the disk.
type Stats struct {
	// Bytes is the size of the runs in use.
	Bytes int64
	// BytesWritten counts all that was written to runs since Open.
	BytesWritten int64
	// BytesOwed estimates what flushing every key added, and sealing all that
	// was asked for, would still write.
	BytesOwed int64
	Runs      int
}

// Index maps keys to positions. One goroutine at a time may call Add.
// The other methods are safe on any, and beside it.
type Index struct {
	store
	log         Source
	span        uint64
	saved       savedTops // as Open found them
	passedOver  bool      // Open found a run unreadable
	shift       uint64    // a span ends where position+shift is a multiple of span, and a table likewise
	tableWrites uint64

	active      *table // Add's own; nil until the next call
	tops        tops
	cuts        cuts
	spare       atomic.Pointer[table] // empty, for the next span
	added       atomic.Uint64         // the last position put in a table
	target      atomic.Uint64         // the highest position that Seal asked for
	refused     atomic.Uint64         // the highest position that Serve could not give
	plan        atomic.Pointer[Plan]
	aheadStatus atomic.Pointer[aheadStatus]
	// vainReads counts the runs that Find has read for nothing since the last merge or load.
	vainReads  atomic.Uint64
	sections   sectionMaker
	priorities priorities

	updating sync.Mutex // serialises changes to view; never held across I/O
	view     atomic.Pointer[view]

	working sync.Mutex // guards worker, and is held across I/O
	worker  worker
}

// Open reads the summaries of the runs in fs and changes no file. The caller
// then adds the log's records from Covered()+1.
func Open(fs disk.FS, log Source, o Options) (*Index, error) {
	if o.Span == 0 {
		o.Span = DefaultSpan
	}
	if o.Span < 1 || o.Span > maxSpan {
		return nil, fmt.Errorf("the ID index's span is %d, but must be from 1 to %d", o.Span, maxSpan)
	}
	if !(o.Stagger >= 0 && o.Stagger <= 1) {
		return nil, fmt.Errorf("the ID index's stagger is %v, but must be from 0 to 1", o.Stagger)
	}
	x := &Index{log: log, span: uint64(o.Span), shift: uint64(o.Stagger * float64(o.Span))}
	x.tableWrites = min(x.span, cmp.Or(o.maxTable, maxTable))
	x.plan.Store(&Plan{})
	x.tops = newTops(x.span)
	x.priorities.unordered = make([]atomic.Uint64, len(x.tops))
	x.fs, x.secret = fs, newSecret(o.Key)
	v, err := x.readFolder()
	if err == nil {
		x.saved, err = x.readTops()
	}
	if err != nil {
		return nil, fmt.Errorf("open the ID index: %w", err)
	}
	v.toppedFrom = maxPosition
	x.view.Store(v)
	x.update(func(v *view) {
		// No group may lie across the end of what the saved tops cover.
		v.groups = groups{}.reach(v.tiling.within(extent{1, x.saved.through}), x.span)
		v.groups = v.groups.reachApart(v.tiling, x.span).forget(v.tiling, x.span)
	})
	x.publishAhead()
	return x, nil
}

// Add notes the keys at the positions from first on, and ignores those through Covered.
// A gap would make its keys new again, so Add panics at one.
func (x *Index) Add(first uint64, heads []record.Head) {
	var probes [batchKeys]probe
	for end := first + uint64(len(heads)); first < end; {
		position := x.Covered() + 1
		if position < first {
			panic(fmt.Sprintf("ids: position %d added after %d", first, position-1))
		}
		if position >= end {
			return
		}
		if x.active != nil && position != x.active.last+1 {
			x.freeze() // a transfer has overtaken it
		}
		if x.active == nil {
			x.active = x.nextTable(position)
			x.update(func(v *view) {
				if v.tables = append(slices.Clip(v.tables), x.active); position == 1 || position != x.added.Load()+1 {
					v.toppedFrom = position
				}
			})
		}
		batch := probes[:min(batchKeys, end-position, x.active.limit+1-position)]
		for i := range batch {
			x.setProbe(&batch[i], &heads[position-first+uint64(i)].Key)
		}
		x.tops.add(batch)
		x.active.add(batch)
		x.added.Store(x.active.last)
		if x.active.last == x.active.limit {
			x.freeze()
		}
	}
}

func (x *Index) freeze() {
	x.cuts.uncutBytes.Store(0)
	x.active = nil
	x.update(func(v *view) { v.frozen, v.cut = v.frozen+1, nil })
}

// boundary is the end of the span that holds position.
func (x *Index) boundary(position uint64) uint64 { return x.endOf(x.span, position) }

func (x *Index) endOf(writes, position uint64) uint64 {
	return position + (writes-(position+x.shift)%writes)%writes
}

// Span is that of the Options.
func (x *Index) Span() uint64 { return x.span }

// Covered is the last position that the index knows.
func (x *Index) Covered() uint64 { return max(x.added.Load(), x.view.Load().tiling.end()) }

// Full reports that the caller must stop adding until Work has caught up.
func (x *Index) Full() bool { return x.full(x.view.Load()) }

func (x *Index) full(v *view) bool {
	var writes uint64
	for _, t := range v.tables[:v.frozen] {
		writes += max(t.size(), x.tableWrites)
	}
	return writes >= frozenSpans*x.span
}

func (x *Index) fast() bool { return x.plan.Load().Rate > maxTable }

// Seal asks Work to make primary data through a position.
func (x *Index) Seal(through uint64) { raise(&x.target, through) }

func raise(n *atomic.Uint64, to uint64) {
	for old := n.Load(); old < to && !n.CompareAndSwap(old, to); old = n.Load() {
	}
}

// Sealed is the position through which primary data is durable and not known
// to be damaged. Finding damage lowers it until the repair.
func (x *Index) Sealed() uint64 { return x.view.Load().intact }

// Forgotten is the last position whose ID may have been forgotten.
func (x *Index) Forgotten() uint64 { return x.view.Load().tiling.forgotten() }

// SealedAfter is how far whole IDs follow a position, up to Sealed, before any tombstone.
func (x *Index) SealedAfter(position uint64) uint64 {
	v := x.view.Load()
	for _, p := range v.tiling.within(extent{position + 1, v.intact}) {
		if p.run.kind == tombstone {
			return p.first - 1
		}
	}
	return v.intact
}

// Damaged reports that some primary data is damaged or missing.
func (x *Index) Damaged() bool {
	v := x.view.Load()
	return v.intact < v.sealed
}

// AwaitsRepair reports that some run is damaged or missing, be it one that the log can rebuild.
func (x *Index) AwaitsRepair() bool { return x.view.Load().damaged }

// PassedOverDamage reports that Open found a run unreadable, and left it out.
func (x *Index) PassedOverDamage() bool { return x.passedOver }

// Stats describes the index's use of the disk.
func (x *Index) Stats() Stats {
	v := x.view.Load()
	covered := x.Covered()
	toSeal := max(min(x.target.Load(), covered), v.sealed)
	toFlush := covered - max(v.tiling.end(), toSeal)
	return Stats{
		Bytes:        v.tiling.bytes(),
		BytesWritten: x.written.Load(),
		BytesOwed:    sealed.estimate(toSeal-min(max(v.sealed, x.plan.Load().Horizon), toSeal)) + derived.estimate(toFlush),
		Runs:         len(v.tiling.runs()),
	}
}

// Close gives up unfinished work. Nothing that Sealed reported is lost.
func (x *Index) Close() error {
	x.working.Lock()
	defer x.working.Unlock()
	a := &x.worker.ahead
	a.staged = slices.DeleteFunc(a.staged, func(s shape) bool { return s.kind == tombstone }) // their files stay
	x.dropAhead(func(shape) bool { return true })
	return x.worker.close()
}
