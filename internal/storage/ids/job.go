package ids

// Bounds on the steps that write little or nothing.
const (
	scanWrites    = 4096    // records in one Scan
	scanStepBytes = 8 << 20 // of log, unless a Budget says otherwise
	stepEntries   = 1 << 19 // read from runs
)

// A fast log's scans are so much longer. Several cores share each, wait for each other at its end, and unpack the batches at their borders twice.
const fastScanGain = 16

// A job makes one run, in steps.
type job struct {
	shape
	temp string
	// gather, if set, is called once a step until it has set entries.
	gather  func(maxBytes int) (read int, err error)
	next    uint64 // the first position that gather has yet to read
	entries stream
	size    uint64 // of entries, if they were gathered for a primary run
	summary        // of a derived run
	writer  *writer
	helper  *helper // if set, it has the entries and the writer until it ends

	sources tiling // what a merge reads
	repairs *run   // what a rebuild replaces
}

func (j *job) tempName() string { return filePrefix + j.temp + tempSuffix }

func abandon(slot **job) {
	if j := *slot; j != nil && j.writer != nil {
		if j.helper != nil {
			j.helper.end()
		}
		j.writer.discard()
	}
	*slot = nil
}

// advance does one step of a job, and empties its slot when it ends or fails.
func (x *Index) advance(slot **job, b Budget) (Spent, error) {
	j := *slot
	spent, err := x.stepJob(j, b)
	if err == nil && j.writer != nil && j.writer.done() {
		if err = x.finish(j); err == nil {
			*slot = nil
		}
	}
	if err != nil {
		abandon(slot)
	}
	return spent, err
}

// finish puts a job's run to use, or has it wait if it was made ahead.
func (x *Index) finish(j *job) error {
	early := !x.usable(j.shape, x.view.Load()) || x.misdated(j.writer.run)
	if early && j.kind.primary() && j.sources == nil && j.repairs == nil {
		err := j.writer.commit(j.stagedName())
		if err == nil {
			x.worker.ahead.addStaged(j.shape)
		}
		return err
	}
	err := j.writer.commit(j.fileName())
	if err == nil {
		x.install(j.writer.run)
	}
	return err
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
		if j.writer, err = x.createWriter(j.shape, j.tempName()); err != nil {
			return spent, err
		}
		if j.writer.summary = j.summary; j.kind == outline {
			j.writer.pending = make([]byte, 0, derived.estimate(j.count())+pageBytes*4+4*int64(j.gateways))
		}
	}
	w, entries := j.writer, stepEntries
	if j.kind == tombstone && j.sources != nil || j.kind == sealed && len(j.sources) == 1 { // it may read much and write nothing
		entries = min(b.Read/int(sealed.estimate(1))+1, entries)
		spent.Read = b.Read
	}
	for n := 0; n < entries && !w.ended && (len(w.pending) < b.Write || j.kind == outline); n++ {
		switch e, wanted, ok := j.entries.next(); {
		case wanted:
			w.add(e)
		case !ok && j.entries.err() != nil:
			return spent, j.entries.err()
		case !ok && w.entries != j.count() && j.kind != tombstone:
			return spent, &damageError{j.sources[0].run, "or a neighbour has the wrong number of entries"}
		case !ok:
			w.end()
		}
	}
	if w.ended || j.kind != outline {
		spent.Written, err = w.flush(b.Write)
	}
	return spent, err
}

// newMergeJob makes one run of several, a derived run of held ones, or a tombstone of a single sealed piece.
func (x *Index) newMergeJob(sources tiling) (*job, error) {
	j := &job{
		shape: shape{sources[0].run.kind, extent{sources[0].first, sources.end()}},
		temp:  "merge", sources: sources,
	}
	switch date := x.plan.Load().HorizonMilli; {
	case j.kind == tombstone:
		j.entries = x.newForgetter(sources, date-strayMillis)
	case j.kind == outline:
		j.kind, j.entries = derived, x.newMerger(sources, sortKey{})
	case len(sources) == 1:
		// The slack is for the date of a commit. The horizon's may be the present, which no limit may pass.
		j.kind, j.entries = tombstone, x.newForgetter(sources, date-clockSlackMillis)
	default:
		j.entries = x.newMerger(sources, sortKey{})
	}
	if j.kind.primary() {
		return j, nil
	}
	for _, p := range sources {
		watermarks, err := x.readWatermarks(p.run)
		if err != nil {
			return nil, err
		}
		j.cover, j.watermarks = j.cover.union(p.run.cover, runIntervals), j.watermarks.raisedTo(watermarks)
	}
	return j, nil
}

// newScanJob makes a run from the log's records. A primary one may be given an earlier end
// until they have all been gathered, and ends after runBytes of them unless that is zero.
func (x *Index) newScanJob(s shape, runBytes int) *job {
	j := &job{shape: s, temp: "scan", next: s.first}
	var into collector = &sealedCollector{first: s.first}
	switch s.kind {
	case derived:
		into = derivedCollector{newTable(s.first, s.last)}
	case tombstone:
		into = x.newTombstoneCollector(s.first)
	}
	var total int
	j.gather = func(maxBytes int) (read int, err error) {
		if runBytes > 0 {
			maxBytes = min(maxBytes, runBytes-total)
		}
		// Starting small keeps a step short when the records are large.
		for start, writes := j.next, uint64(32); read < maxBytes && j.next <= min(j.last, x.Covered()); {
			part := extent{j.next, min(j.next+writes-1, j.last, x.Covered())}
			bytes, err := into.collect(x, part)
			if read += bytes; err != nil {
				return read, err
			}
			j.next = part.last + 1
			fit := uint64(max(maxBytes-read, 0)) * (j.next - start) / uint64(read)
			if writes = min(4*writes, scanWrites); x.fast() {
				writes *= fastScanGain
			}
			writes = min(writes, fit+1)
		}
		if total += read; runBytes > 0 && total >= runBytes {
			j.last = j.next - 1
		}
		if j.next > j.last {
			into.finish(j)
			j.gather = nil // and with it the collector's memory
		}
		return read, nil
	}
	return j
}
