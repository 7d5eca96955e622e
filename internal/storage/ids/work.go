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
	// Spare work, which is merging, forgetting sealed IDs, most loading of filters and sealing a gap that no trim
	// has reached, can wait until the disk has room.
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
	topsAt                      uint64 // the position at which the tops were last due to be saved
	scanFailed                  bool   // the last step of scanning failed
	ahead                       ahead
	loading                     *loader
	incoming                    *incoming
	// These have a place for each gateway, and pass from one job to the next.
	limits          *[]limit
	flushWatermarks watermarks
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

// toSeal is the next primary run, if it had to be read from the log. It goes on to the end
// of the span, if that has been added and the horizon allows, to make fewer and larger runs.
func (x *Index) toSeal(v *view) (s shape, due bool) {
	plan, front := x.plan.Load(), x.aheadStatus.Load().front
	s = shape{sealed, extent{v.sealed + 1, min(x.boundary(v.sealed+1), x.Covered())}}
	if s.first <= plan.Horizon {
		s.kind, s.last = tombstone, min(s.last, plan.Horizon)
	}
	waits := plan.Patient && plan.Tombstones && front.holds(s.first) && !x.usable(front, v)
	return s, !waits && s.first <= min(s.last, x.target.Load())
}

// Urgency says how much the index needs Work to be called.
func (x *Index) Urgency() Urgency {
	v := x.view.Load()
	_, sealDue := x.toSeal(v)
	_, flushDue := v.toFlush()
	switch {
	case x.full(v),
		v.frozen > 0 && x.added.Load() > v.tables[0].limit+x.span*7/8,
		sealDue && min(x.target.Load(), x.Covered()) > v.sealed+pressingSpans*x.span:
		return Pressing
	case flushDue, sealDue, v.broken.run != nil, x.loadDue(v), len(v.garbage) > 0, x.mergeDue(v), x.spillDue(v), x.wantsSpare(v),
		x.aheadUrgency() == Due:
		return Due
	case v.toMerge != nil, v.toLoad != nil, x.toShed(v) != nil, x.toForget(v) != nil, v.toWrite != nil, v.toRebuild.run != nil:
		return Spare
	}
	return x.aheadUrgency()
}

// Budget bounds one step.
type Budget struct {
	// Write is how many bytes it may write and sync. With none, it only reads.
	Write int
	// Read is about how many bytes of old records it may read, and ReadNew how many
	// of those just added, which are likely to be in memory.
	Read, ReadNew int
	// Spare lets it do spare work.
	Spare bool
}

// Spent is how much of its Budget a step used.
type Spent struct{ Written, Read int }

// Work is Step for a caller that need not limit reads.
func (x *Index) Work(maxBytes int, spare bool) (written int, err error) {
	spent, err := x.Step(Budget{Write: max(maxBytes, 1), Read: scanStepBytes, ReadNew: scanStepBytes, Spare: spare})
	return spent.Written, err
}

// Step does one bounded step of the most urgent work. Merges run only if there is
// spare time or the runs are too many. After an error it can be called again.
func (x *Index) Step(b Budget) (Spent, error) {
	x.working.Lock()
	defer x.working.Unlock()
	defer x.publishAhead()
	x.prepareTable()
	x.abandonOvertaken()
	b.Read, b.ReadNew = max(b.Read, 1), max(b.ReadNew, 1)
	_, sealDue := x.toSeal(x.view.Load())
	var spent Spent
	var err error
	gatherErr := x.gatherAhead(b.ReadNew, sealDue, func() {
		spent, err = x.step(b)
		x.noteDamage(err)
		// Tidying comes after the step too, since a full disk needs it most.
		err = errors.Join(err, x.tidy())
	})
	if err = errors.Join(err, gatherErr); err != nil {
		return spent, fmt.Errorf("ID index: %w", err)
	}
	return spent, nil
}

func (x *Index) step(b Budget) (Spent, error) {
	w, v := &x.worker, x.view.Load()
	if len(v.garbage) > 0 || v.frozen > 0 && v.tables[0].last <= v.tiling.end() {
		return Spent{}, nil // tidy first: a new job could reuse a name that is to be removed
	}
	if installed, err := x.installUsable(); installed {
		return Spent{}, err
	}
	if g := w.ahead.gathered; len(g) > 0 && g[0].helper != nil && g[0].helper.ended.Load() {
		return x.writeAhead(b) // which needs only a name, and may spare a flush
	}
	scanDue := x.planScan(v, b.Spare)
	// Keys that are about to be sealed need no derived run, unless sealing is failing.
	if last, due := v.toFlush(); due && w.flushing == nil && (w.scanning == nil || !scanDue || w.scanning.last < last || w.scanFailed) {
		if w.flushing = x.newFlushJob(v); x.mayHoldRun(v, w.flushing.summary) {
			w.flushing.kind = outline
		}
	}
	switch toShed, toForget := x.toShed(v), x.toForget(v); { // the plan may change at any moment
	case w.flushing != nil:
		return x.advance(&w.flushing, b)
	case x.loadDue(v):
		return Spent{}, x.load(v, stepEntries)
	case w.scanning != nil && w.scanning.entries != nil && scanDue && x.hasRoomAhead(w.ahead.unwritten()+x.span):
		return x.advanceScan(b)
	case v.smallTombstonesWait() && !scanDue && x.hasRoomAhead(w.ahead.unwritten()+x.span) && (w.merging == nil || w.merging.kind == tombstone):
		// This goes before the runs that would add to it.
		return x.advanceMerge(v.toMerge, b)
	case len(w.ahead.gathered) > 0:
		// Short of room, this goes before any scan, or it would stop and leave the next gap.
		return x.writeAheadBesideScan(b, scanDue || b.Spare)
	case w.scanning != nil && scanDue:
		return x.advanceScan(b)
	case v.toLoad != nil && b.Spare:
		// Nothing waits for this, so it is paced as if it wrote what it reads.
		return Spent{Written: b.Write}, x.load(v, b.Write/int(v.tiling.overlapping(v.toLoad.extent)[0].run.kind.estimate(1))+1)
	case w.scanning != nil && b.Spare:
		return x.advanceScan(b)
	case v.toWrite != nil && b.Spare, x.spillDue(v):
		return x.advanceMerge(v.toWrite, b)
	case x.mergeDue(v):
		return x.advanceMerge(v.toMerge, b)
	case toShed != nil && b.Spare:
		return x.advanceShed(toShed, b)
	case toForget != nil && b.Spare:
		return x.advanceMerge(toForget, b)
	case v.toMerge != nil && b.Spare:
		return x.advanceMerge(v.toMerge, b)
	}
	return Spent{}, nil
}

// planScan starts a repair if one is needed, or else the primary run that a trim waits for,
// or else one of a gap. It reports whether the scan is due, and not just spare work.
func (x *Index) planScan(v *view, spare bool) (due bool) {
	w := &x.worker
	if v.broken.run != nil {
		if w.scanning == nil || w.scanning.repairs == nil {
			abandon(&w.scanning)
			w.scanning = x.newRepairJob(v.broken)
		}
		return true
	}
	s, due := x.toSeal(v)
	front, gap, _ := w.ahead.survey(v.sealed)
	due = due && !x.usable(front, v)
	if j := w.scanning; j != nil && due && j.first != s.first {
		abandon(&w.scanning)
	}
	switch {
	case w.scanning != nil:
	case due:
		if gap.first == s.first && !gap.empty() {
			s.last = min(s.last, gap.last)
		}
		if s.extent = x.fitToSpace(s.extent); !s.empty() {
			w.scanning = x.newScanJob(s, 0)
		}
	case spare && v.toRebuild.run != nil:
		w.scanning = x.newRepairJob(v.toRebuild)
	case spare && x.plan.Load().RunBytes > 0 && !gap.empty():
		if gap.last = min(gap.last, x.boundary(gap.first)); x.fitToSpace(gap) == gap {
			w.scanning = x.newAheadJob(gap)
		}
	}
	return due
}

// newRepairJob reads the start of a piece from the log again.
func (x *Index) newRepairJob(p piece) *job {
	s := shape{p.run.kind, extent{p.first, min(p.last, x.boundary(p.first))}}
	if !s.kind.primary() {
		s.kind = derived
	}
	j := x.newScanJob(s, 0)
	j.repairs = p.run
	return j
}

func (x *Index) advanceScan(b Budget) (Spent, error) {
	spent, err := x.advance(&x.worker.scanning, b)
	x.worker.scanFailed = err != nil
	return spent, err
}

// writeAheadBesideScan gives a step's writes to sealing ahead, and its reads to any scan that may run.
func (x *Index) writeAheadBesideScan(b Budget, scan bool) (Spent, error) {
	spent, err := x.writeAhead(b)
	if j := x.worker.scanning; err == nil && j != nil && j.entries == nil && scan {
		if spent.Read, err = j.gather(b.Read); err != nil {
			abandon(&x.worker.scanning)
		}
		x.worker.scanFailed = err != nil
	}
	return spent, err
}

// advanceMerge goes on with the merge that is under way, or else begins one of sources.
func (x *Index) advanceMerge(sources tiling, b Budget) (Spent, error) {
	w := &x.worker
	if w.merging == nil {
		free, err := x.fs.Free()
		if err != nil {
			return Spent{}, err
		}
		forgets := len(sources) == 1 && sources[0].run.kind == sealed
		shrinks := forgets && !sources[0].run.cover.holdsUntimed()
		if free < 2*sources.bytes() && !shrinks { // a merge must not be what fills the disk
			x.update(func(v *view) { v.cramped = cramped{merging: true, forgetting: forgets} })
			return Spent{}, nil
		}
		if w.merging, err = x.newMergeJob(sources); err != nil {
			return Spent{}, err
		}
	}
	spent, err := x.advance(&w.merging, b)
	if w.merging == nil {
		x.vainReads.Store(0)
	}
	return spent, err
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
	plan := x.plan.Load()
	x.dropAhead(func(s shape) bool {
		return s.last <= v.sealed || s.kind == tombstone && s.last > plan.Horizon && plan.RunBytes > 0 && !plan.Tombstones
	})
	if j := w.flushing; j != nil && j.last <= v.tiling.end() {
		abandon(&w.flushing)
	}
	if j := w.scanning; j != nil {
		if at := v.tiling.overlapping(extent{j.first, j.first}); j.repairs != nil && at[0].run != j.repairs ||
			j.repairs == nil && j.first <= v.sealed {
			abandon(&w.scanning)
		}
	}
	if j := w.merging; j != nil && (j.sources.damaged() || !slices.Equal(j.sources, v.tiling.within(j.extent))) {
		abandon(&w.merging)
	}
}

// tidy drops the tables and files that the tiling has replaced.
func (x *Index) tidy() error {
	v := x.view.Load()
	for ; v.frozen > 0 && v.tables[0].last <= v.tiling.end(); v = x.view.Load() {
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
