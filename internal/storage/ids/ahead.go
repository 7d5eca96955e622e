package ids

import (
	"errors"
	"slices"
	"strconv"
)

// maxGatheredSpans bounds the entries that wait in memory for the disk, at 32 bytes each.
const maxGatheredSpans = 4

// ahead seals records long before their trim. It collects each one just after it
// is added, while it is still in memory: to read it back later costs the disk ten
// times as much as to write its entry. The entries can then wait for the disk.
//
// When it has been off for a while, it goes on from the newest record. The gap is
// sealed from the log in spare time, and the later runs wait until that is done.
type ahead struct {
	gathering *job
	// gathered holds the runs that are yet to be written, in order. Only the first may have begun.
	gathered []*job
	// waiting holds finished runs, in order, under names that Open deletes.
	waiting []waitingRun
}

type waitingRun struct {
	*run
	temp string
}

// SealAhead has Work seal records that Seal has not asked for, in runs of about so
// many, or stops that if it is zero. With hold set, the runs stay in memory until
// Seal asks for them. The log must hold all that the index covers.
func (x *Index) SealAhead(runWrites uint64, hold bool) {
	x.aheadWrites.Store(runWrites)
	x.aheadHolds.Store(hold)
}

func (x *Index) gathersAhead() bool { return x.aheadWrites.Load() > 0 }

func (x *Index) writesAhead() bool { return x.gathersAhead() && !x.aheadHolds.Load() }

// Gathered is how many sealed entries wait in memory for the disk.
func (x *Index) Gathered() uint64 { return x.aheadStatus.Load().unwritten }

// unwritten counts the entries of the gathered runs that are not yet encoded.
func (a *ahead) unwritten() (entries uint64) {
	for _, j := range a.gathered {
		if entries += j.count(); j.writer != nil {
			entries -= j.writer.entries
		}
	}
	return entries
}

// endFirst takes the first gathered run off the queue.
func (a *ahead) endFirst() { a.gathered = slices.Delete(a.gathered, 0, 1) }

// held is from the first position that is being sealed ahead to the last.
func (a *ahead) held() (e extent, any bool) {
	var parts []extent
	if n := len(a.waiting); n > 0 {
		parts = append(parts, a.waiting[0].extent, a.waiting[n-1].extent)
	}
	if n := len(a.gathered); n > 0 {
		parts = append(parts, a.gathered[0].extent, a.gathered[n-1].extent)
	}
	if a.gathering != nil {
		parts = append(parts, a.gathering.extent)
	}
	if len(parts) == 0 {
		return extent{}, false
	}
	return extent{parts[0].first, parts[len(parts)-1].last}, true
}

// gatherAhead collects the newest records. With wanted set, a trim waits for them.
func (x *Index) gatherAhead(maxBytes int, wanted bool) (err error) {
	a, covered, on := &x.worker.ahead, x.Covered(), x.gathersAhead()
	fresh := func(position uint64) bool { return position+x.span/4 > covered }
	if a.gathering == nil && on && x.hasRoomAhead(a.unwritten()) {
		held, _ := a.held()
		first := max(held.last, x.view.Load().sealed) + 1
		if j := x.worker.scanning; j != nil && j.repairs == nil {
			first = max(first, j.last+1)
		}
		if !fresh(first) {
			first = covered + 1
		}
		more := min(max(x.aheadWrites.Load(), x.span/mergeRatio), x.span)
		a.gathering = x.newScanJob(sealed, extent{first, min(first+more, x.boundary(first))})
		a.gathering.temp = "ahead-" + strconv.FormatUint(first, 10)
	}
	j := a.gathering
	switch {
	case j == nil || !on && !wanted:
		return nil
	case wanted:
		j.last = min(j.last, covered)
	case !fresh(j.next) && j.next == j.first:
		a.gathering = nil
		return nil
	case !fresh(j.next):
		j.last = j.next - 1
	}
	if _, err = j.gather(maxBytes); err != nil {
		a.gathering = nil
	} else if j.entries != nil {
		a.gathered, a.gathering = append(a.gathered, j), nil
	}
	return err
}

func (x *Index) hasRoomAhead(unwritten uint64) bool { return unwritten < maxGatheredSpans*x.span }

func (x *Index) writeAhead(b Budget) (Spent, error) {
	a := &x.worker.ahead
	j := a.gathered[0]
	if j.writer == nil && x.fitToSpace(j.extent) != j.extent {
		a.endFirst()
		return Spent{}, nil
	}
	spent, err := x.stepJob(j, b)
	if err == nil && j.writer != nil && j.writer.done() {
		if err = j.writer.file.Close(); err == nil {
			a.waiting = append(a.waiting, waitingRun{j.writer.run, j.writer.temp})
			a.endFirst()
		}
	}
	if err != nil {
		abandon(&j)
		a.endFirst()
	}
	return spent, err
}

// installWaiting puts the first waiting run to use, which must follow the sealed ones.
func (x *Index) installWaiting() error {
	a := &x.worker.ahead
	r := a.waiting[0]
	a.waiting = a.waiting[1:]
	if err := x.publish(r.temp, r.name); err != nil {
		return errors.Join(err, x.fs.Remove(r.temp))
	}
	x.install(r.run)
	return nil
}

// dropAheadThrough gives up what starts at or before a position.
func (x *Index) dropAheadThrough(position uint64) {
	a := &x.worker.ahead
	if a.gathering != nil && a.gathering.first <= position {
		a.gathering = nil
	}
	for len(a.gathered) > 0 && a.gathered[0].first <= position {
		abandon(&a.gathered[0])
		a.endFirst()
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(r waitingRun) bool {
		if r.first <= position {
			_ = x.fs.Remove(r.temp) // or the next Open will
		}
		return r.first <= position
	})
}

// aheadStatus is what Urgency needs to know of ahead, without the worker's lock.
type aheadStatus struct {
	// first is the first position held, or zero, and next the first not yet collected.
	first, next uint64
	// unwritten counts the gathered entries that wait for the disk.
	unwritten uint64
	// ready is set if a run can be written or installed.
	ready bool
}

func (x *Index) publishAhead() {
	a := &x.worker.ahead
	held, _ := a.held()
	status := &aheadStatus{first: held.first, next: max(held.last, x.view.Load().sealed) + 1, unwritten: a.unwritten()}
	status.ready = len(a.gathered) > 0 || len(a.waiting) > 0 && held.first == x.view.Load().sealed+1
	if j := a.gathering; j != nil {
		status.next = j.next
	}
	x.aheadStatus.Store(status)
}

// aheadUrgency is how much sealing ahead needs Work to be called.
func (x *Index) aheadUrgency(v *view) Urgency {
	const stepsInASpan = 1024
	switch status := x.aheadStatus.Load(); {
	case !x.gathersAhead():
		return Idle
	case status.ready && x.writesAhead(),
		x.Covered() >= status.next+x.span/stepsInASpan && x.hasRoomAhead(status.unwritten):
		return Due
	case status.first > v.sealed+1 && x.writesAhead():
		return Spare
	}
	return Idle
}
