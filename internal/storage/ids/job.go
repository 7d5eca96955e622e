package ids

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/weirlog/weir/internal/storage/record"
)

// Bounds on the steps that write little or nothing.
const (
	scanWrites    = 4096    // records in one Scan
	scanStepBytes = 8 << 20 // of log, unless a Budget says otherwise
	stepEntries   = 1 << 19 // read from runs
)

// A job makes one run, in steps.
type job struct {
	shape
	temp string
	// gather, if set, is called once a step until it has set entries.
	gather  func(maxBytes int) (read int, err error)
	next    uint64 // the first position that gather has yet to read
	entries stream
	summary // of a derived run
	writer  *writer

	sources chain // what a merge reads
	repairs *run  // what a rebuild replaces
}

func abandon(slot **job) {
	if j := *slot; j != nil && j.writer != nil {
		j.writer.discard()
	}
	*slot = nil
}

// advance does one step of a job, and empties its slot when it ends or fails.
func (x *Index) advance(slot **job, b Budget) (Spent, error) {
	j := *slot
	spent, err := x.stepJob(j, b)
	if err == nil && j.writer != nil && j.writer.done() {
		if err = j.writer.commit(); err == nil {
			x.install(j.writer.run)
			*slot = nil
		}
	}
	if err != nil {
		abandon(slot)
	}
	return spent, err
}

func (x *Index) stepJob(j *job, b Budget) (spent Spent, err error) {
	if j.entries == nil {
		if spent.Read, err = j.gather(b.Read); err != nil || j.entries == nil {
			return spent, err
		}
	}
	if b.Write == 0 {
		return spent, nil
	}
	if j.writer == nil {
		if j.writer, err = x.createWriter(j.shape, filePrefix+j.temp+tempSuffix); err != nil {
			return spent, err
		}
		j.writer.summary = j.summary
	}
	w := j.writer
	for n := 0; n < stepEntries && !w.ended && len(w.pending) < b.Write; n++ {
		switch e, wanted, ok := j.entries.next(); {
		case wanted:
			w.add(e)
		case !ok && j.entries.err() != nil:
			return spent, j.entries.err()
		case !ok && w.entries != j.count():
			return spent, &damageError{j.sources[0].run, "or a neighbour has the wrong number of entries"}
		case !ok:
			w.end()
		}
	}
	spent.Written, err = w.flush(b.Write)
	return spent, err
}

func (s *store) newMergeJob(sources chain) (*job, error) {
	j := &job{
		shape: shape{sources[0].run.kind, extent{sources[0].first, sources.end()}},
		temp:  "merge", sources: sources, entries: s.newMerger(sources, sortKey{}),
	}
	if j.kind == sealed {
		return j, nil
	}
	for _, p := range sources {
		watermarks, err := s.readWatermarks(p.run)
		if err != nil {
			return nil, err
		}
		j.cover, j.watermarks = j.cover.union(p.run.cover, runIntervals), j.watermarks.raisedTo(watermarks)
	}
	return j, nil
}

// newScanJob makes a run from the log's records. A sealed one may be given an
// earlier end until they have all been gathered.
func (x *Index) newScanJob(k kind, e extent) *job {
	j := &job{shape: shape{k, e}, temp: "scan", next: e.first}
	var into collector = &sealedCollector{secret: &x.secret, extent: e}
	if k == derived {
		into = &derivedCollector{&x.secret, newTable(e.first, e.last)}
	}
	j.gather = func(maxBytes int) (read int, err error) {
		// Starting small keeps a step short when the records are large.
		for start, writes := j.next, uint64(32); read < maxBytes && j.next <= min(j.last, x.Covered()); {
			part := extent{j.next, min(j.next+writes-1, j.last, x.Covered())}
			if err := x.scan(part, func(position uint64, r *record.Record) {
				into.add(position, r)
				read += r.Size()
			}); err != nil {
				return read, err
			}
			j.next = part.last + 1
			fit := uint64(max(maxBytes-read, 0)) * (j.next - start) / uint64(read)
			writes = min(4*writes, scanWrites, fit+1)
		}
		if j.next > j.last {
			j.entries, j.summary = into.finish()
			j.gather = nil // and with it the collector's memory
		}
		return read, nil
	}
	return j
}

// collector turns records into sorted entries.
type collector interface {
	add(position uint64, r *record.Record)
	finish() (stream, summary)
}

type derivedCollector struct {
	secret *secret
	table  *table
}

func (c *derivedCollector) add(position uint64, r *record.Record) {
	c.table.add(position, c.secret.probeFor(r.Key))
}

func (c *derivedCollector) finish() (stream, summary) {
	c.table.settle()
	return entriesOf(extent{c.table.first, c.table.last}, c.table), c.table.summary
}

type sealedCollector struct {
	secret *secret
	extent
	entries []packedEntry
}

// packedEntry is a sealed entry in 32 bytes rather than 40.
type packedEntry struct {
	high, low, digest uint64
	gateway, offset   uint32
}

func (c *sealedCollector) add(position uint64, r *record.Record) {
	if c.entries == nil { // not sooner, since a log that fails is asked again and again
		c.entries = make([]packedEntry, 0, c.count())
	}
	k := sortKeyOf(r.Key)
	c.entries = append(c.entries, packedEntry{k.high, k.low, c.secret.digest(k, r.Payload), k.gateway, uint32(position - c.first)})
}

func (c *sealedCollector) finish() (stream, summary) {
	c.entries = sortPacked(c.entries)
	return streamOf(c.entries, func(p packedEntry) entry {
		return entry{sortKey{p.high, p.low, p.gateway}, c.first + uint64(p.offset), p.digest}
	}), summary{}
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
	case a.high != b.high:
		return cmp.Compare(a.high, b.high)
	}
	return cmp.Or(cmp.Compare(a.low, b.low), cmp.Compare(a.offset, b.offset))
}
