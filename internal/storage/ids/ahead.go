package ids

import (
	"errors"
	"slices"
	"strconv"
)

// ahead seals records long before their trim. It collects each one just after it
// is added, while it is still in memory: to read it back later costs the disk ten
// times as much as to write its entry.
//
// When it has been off for a while, it goes on from the newest record. The gap is
// sealed from the log in spare time, and the later runs wait until that is done.
type ahead struct {
	gathering, writing *job
	// waiting holds finished runs, in order, under names that Open deletes.
	waiting []waitingRun
}

type waitingRun struct {
	*run
	temp string
}

// SealAhead has Work seal records that Seal has not asked for, in runs of about so
// many, or stops that if it is zero. The log must hold all that the index covers.
func (x *Index) SealAhead(runWrites uint64) { x.aheadWrites.Store(runWrites) }

func (x *Index) sealsAhead() bool { return x.aheadWrites.Load() > 0 }

// held is from the first position that is being sealed ahead to the last.
func (a *ahead) held() (e extent, any bool) {
	var parts []extent
	if n := len(a.waiting); n > 0 {
		parts = append(parts, a.waiting[0].extent, a.waiting[n-1].extent)
	}
	for _, j := range []*job{a.writing, a.gathering} {
		if j != nil {
			parts = append(parts, j.extent)
		}
	}
	if len(parts) == 0 {
		return extent{}, false
	}
	return extent{parts[0].first, parts[len(parts)-1].last}, true
}

// gatherAhead collects the newest records. With wanted set, a trim waits for them.
func (x *Index) gatherAhead(maxBytes int, wanted bool) (err error) {
	a, covered, on := &x.worker.ahead, x.Covered(), x.sealsAhead()
	fresh := func(position uint64) bool { return position+x.span/4 > covered }
	if a.gathering == nil && on {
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
	if j.entries == nil {
		_, err = j.gather(maxBytes)
	}
	if err != nil {
		a.gathering = nil
	} else if j.entries != nil && a.writing == nil {
		a.writing, a.gathering = j, nil
	}
	return err
}

func (x *Index) writeAhead(b Budget) (Spent, error) {
	a := &x.worker.ahead
	j := a.writing
	if j.writer == nil && x.fitToSpace(j.extent) != j.extent {
		abandon(&a.writing)
		return Spent{}, nil
	}
	spent, err := x.stepJob(j, b)
	if err == nil && j.writer.done() {
		if err = j.writer.file.Close(); err == nil {
			a.waiting, a.writing = append(a.waiting, waitingRun{j.writer.run, j.writer.temp}), nil
		}
	}
	if err != nil {
		abandon(&a.writing)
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
	for _, slot := range []**job{&a.gathering, &a.writing} {
		if j := *slot; j != nil && j.first <= position {
			abandon(slot)
		}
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
	// ready is set if a run can be written or installed.
	ready bool
}

func (x *Index) publishAhead() {
	a := &x.worker.ahead
	held, _ := a.held()
	status := &aheadStatus{first: held.first, next: max(held.last, x.view.Load().sealed) + 1}
	status.ready = a.writing != nil || len(a.waiting) > 0 && held.first == x.view.Load().sealed+1
	if j := a.gathering; j != nil {
		status.next, status.ready = j.next, status.ready || j.entries != nil
	}
	x.aheadStatus.Store(status)
}

// aheadUrgency is how much sealing ahead needs Work to be called.
func (x *Index) aheadUrgency(v *view) Urgency {
	const stepsInASpan = 1024
	switch status := x.aheadStatus.Load(); {
	case !x.sealsAhead():
		return Idle
	case status.ready || x.Covered() >= status.next+x.span/stepsInASpan:
		return Due
	case status.first > v.sealed+1:
		return Spare
	}
	return Idle
}
