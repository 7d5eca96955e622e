package ids

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// Urgency says how much the index needs Work to be called.
type Urgency int

const (
	// Idle means that there is nothing to do.
	Idle Urgency = iota
	// Spare work, which is merging and most loading of filters, can wait until the disk has room.
	Spare
	// Due work is flushing, sealing, repair, preparing the next table, and loading filters after Open.
	Due
	// Pressing means that due work is falling behind.
	Pressing
)

// pressingSpans is how far sealing may lag before it is Pressing.
const pressingSpans = 4

// worker is the work under way. Each kind has its own slot, so that a long job
// yields to a more urgent one between steps.
type worker struct {
	flushing, scanning, merging *job
	scanFailed                  bool // the last step of scanning failed
	loading                     *loader
	incoming                    *incoming
	// interrupted is a transfer whose file Open found.
	interrupted *shape
}

func (w *worker) close() error {
	for _, slot := range []**job{&w.flushing, &w.scanning, &w.merging} {
		abandon(slot)
	}
	in := w.incoming
	w.incoming, w.loading = nil, nil
	if in == nil {
		return nil
	}
	return in.file.Close() // the file stays, so that the transfer can resume
}

// toSeal is the range that the next sealed run should hold. It goes on to the
// end of the span, if that has been added, to make fewer and larger runs.
func (x *Index) toSeal(v *view) (e extent, due bool) {
	e = extent{v.sealed + 1, min(x.boundary(v.sealed+1), x.Covered())}
	return e, e.first <= min(e.last, x.target.Load())
}

// Urgency says how much the index needs Work to be called.
func (x *Index) Urgency() Urgency {
	v := x.view.Load()
	_, sealDue := x.toSeal(v)
	_, flushDue := v.toFlush()
	switch {
	case v.frozen >= maxFrozen,
		v.frozen > 0 && x.added.Load() > v.tables[0].limit+x.span*7/8,
		min(x.target.Load(), x.Covered()) > v.sealed+pressingSpans*x.span:
		return Pressing
	case flushDue, sealDue, v.broken.run != nil, x.loadDue(v), len(v.garbage) > 0, x.mergeDue(v), x.wantsSpare(v):
		return Due
	case v.toMerge != nil, v.toLoad != nil:
		return Spare
	}
	return Idle
}

// Work does one bounded step, which writes and syncs at most maxBytes. Steps
// that only read write nothing, and need no pause after them. Merges run only
// if spare is set or the runs are too many. After an error it can be called again.
func (x *Index) Work(maxBytes int, spare bool) (written int, err error) {
	x.working.Lock()
	defer x.working.Unlock()
	x.prepareTable()
	x.abandonOvertaken()
	written, err = x.step(max(maxBytes, 1), spare)
	x.noteDamage(err)
	// Tidying comes after the step too, since a full disk needs it most.
	if err = errors.Join(err, x.tidy()); err != nil {
		return written, fmt.Errorf("ID index: %w", err)
	}
	return written, nil
}

func (x *Index) step(maxBytes int, spare bool) (int, error) {
	w, v := &x.worker, x.view.Load()
	if len(v.garbage) > 0 || v.frozen > 0 && v.tables[0].last <= v.chain.end() {
		return 0, nil // tidy first: a new job could reuse a name that is to be removed
	}
	seal, sealDue := x.toSeal(v)
	if w.scanning == nil {
		switch {
		case v.broken.run != nil:
			k := v.broken.run.kind
			if k == coarse {
				k = derived
			}
			w.scanning = x.newScanJob(k, extent{v.broken.first, min(v.broken.last, x.boundary(v.broken.first))})
			w.scanning.repairs = v.broken.run
		case sealDue:
			w.scanning = x.newScanJob(sealed, x.fitToSpace(seal))
		}
	}
	// Keys that are about to be sealed need no derived run, unless sealing is failing.
	if c, due := v.toFlush(); due && w.flushing == nil && (w.scanning == nil || w.scanning.last < c.last || w.scanFailed) {
		w.flushing = newFlushJob(c, v.chain.end()+1)
	}
	switch {
	case w.flushing != nil:
		return x.advance(&w.flushing, maxBytes)
	case x.loadDue(v):
		return 0, x.load(v, stepEntries)
	case w.scanning != nil:
		written, err := x.advance(&w.scanning, maxBytes)
		w.scanFailed = err != nil
		return written, err
	case v.toLoad != nil && spare:
		// Nothing waits for this, so it is paced as if it wrote what it reads.
		return maxBytes, x.load(v, maxBytes/int(v.chain.overlapping(v.toLoad.extent)[0].run.kind.estimate(1))+1)
	case v.toMerge != nil && spare, x.mergeDue(v):
		return x.advanceMerge(v, maxBytes)
	}
	return 0, nil
}

func (x *Index) advanceMerge(v *view, maxBytes int) (int, error) {
	w := &x.worker
	if w.merging == nil {
		free, err := x.fs.Free()
		if err != nil {
			return 0, err
		}
		if free < 2*v.toMerge.bytes() { // a merge must not be what fills the disk
			x.update(func(v *view) { v.cramped = true })
			return 0, nil
		}
		if w.merging, err = x.newMergeJob(v.toMerge); err != nil {
			return 0, err
		}
	}
	written, err := x.advance(&w.merging, maxBytes)
	if w.merging == nil {
		x.vainReads.Store(0)
	}
	return written, err
}

// fitToSpace stops sealing ahead on a nearly full disk, where only a trim can
// make room, and takes no more at once than there is room for.
func (x *Index) fitToSpace(e extent) extent {
	if free, err := x.fs.Free(); err == nil && free < 2*sealed.estimate(e.count()) {
		room := uint64(max(free, 0) / (2 * sealed.estimate(1)))
		e.last = min(e.last, x.target.Load(), e.first+max(room, stretchWrites)-1)
	}
	return e
}

// abandonOvertaken ends the jobs that another job or a transfer has made useless.
func (x *Index) abandonOvertaken() {
	w, v := &x.worker, x.view.Load()
	if j := w.flushing; j != nil && j.last <= v.chain.end() {
		abandon(&w.flushing)
	}
	if j := w.scanning; j != nil {
		if at := v.chain.overlapping(extent{j.first, j.first}); j.repairs != nil && at[0].run != j.repairs ||
			j.repairs == nil && j.first <= v.sealed {
			abandon(&w.scanning)
		}
	}
	if j := w.merging; j != nil && (j.sources.damaged() || !slices.Equal(j.sources, v.chain.overlapping(j.extent))) {
		abandon(&w.merging)
	}
}

// tidy drops the tables and files that the chain has replaced.
func (x *Index) tidy() error {
	v := x.view.Load()
	for ; v.frozen > 0 && v.tables[0].last <= v.chain.end(); v = x.view.Load() {
		x.retire(v)
	}
	if len(v.garbage) == 0 {
		return nil
	}
	for _, name := range v.garbage {
		if err := x.fs.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	x.update(func(v *view) { v.garbage = nil })
	return nil
}
