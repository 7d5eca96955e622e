package ids

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"sync"
)

// maxGatheredSpans bounds the entries that wait in memory for the disk, at 32 bytes each.
const maxGatheredSpans = 2

// freshSeconds of the log are taken to be in the page cache. A few stalled syncs keep the worker for over one.
const freshSeconds = 4

// ahead makes primary runs long before their records are trimmed. It collects each record
// just after it is added, while it is still in memory, since reading it back would cost
// the disk as much as writing it did.
//
// When it has been off for a while, it goes on from the newest record. The gap is read
// from the log in spare time, or when a trim reaches it.
type ahead struct {
	gathering *job
	// gathered holds the runs that are yet to be written, in order. Only the first may have begun, but for those with helpers.
	gathered []*job
	// staged holds finished runs, in order, until those before them are in use. A
	// tombstone waits for the horizon too.
	staged []shape
}

// stagedName outlasts a restart only for a tombstone. A sealed run waits only briefly.
func (s shape) stagedName() string {
	if s.kind == tombstone {
		return s.nameWith(stagedPrefix)
	}
	return s.nameWith(stagedPrefix) + tempSuffix
}

// Gathered is how many entries wait in memory for the disk.
func (x *Index) Gathered() uint64 { return x.aheadStatus.Load().unwritten }

func (a *ahead) unwritten() (entries uint64) {
	for _, j := range a.gathered {
		if entries += j.size; j.helper != nil {
			entries -= j.helper.entries.Load()
		} else if j.writer != nil {
			entries -= j.writer.entries
		}
	}
	return entries
}

// runs yields all that it has made or begun, in order.
func (a *ahead) runs(yield func(shape) bool) {
	for _, s := range a.staged {
		if !yield(s) {
			return
		}
	}
	for _, j := range append(slices.Clip(a.gathered), a.gathering) {
		if j != nil && !yield(j.shape) {
			return
		}
	}
}

// survey returns the run that holds the position after one, if any does, the first gap
// between the runs from there on, which may be empty, and the end of the last.
func (a *ahead) survey(after uint64) (front shape, gap extent, end uint64) {
	gap, end = extent{1, 0}, after
	for s := range a.runs {
		if s.holds(after + 1) {
			front = s
		}
		if s.first > end+1 && gap.empty() {
			gap = extent{end + 1, s.first - 1}
		}
		end = max(end, s.last)
	}
	return front, gap, end
}

// usable reports whether a primary run may follow the sealed ones now.
func (x *Index) usable(s shape, v *view) bool {
	return s.holds(v.sealed+1) && (s.kind == sealed || s.last <= x.plan.Load().Horizon)
}

// gatherAhead collects the newest records. With trimWaits set, some are wanted at once.
// It calls the rest of the step once: afterwards, or meanwhile if one core could not do both for so fast a log.
func (x *Index) gatherAhead(maxBytes int, trimWaits bool, rest func()) (err error) {
	a, j := &x.worker.ahead, x.toGather(trimWaits)
	meanwhile := j != nil && j.kind == sealed && x.fast()
	switch {
	case meanwhile:
		var gathering sync.WaitGroup
		a.gathering = &job{shape: j.shape} // which stands in for it, as its end may move
		gathering.Go(func() { _, err = j.gather(maxBytes) })
		rest()
		gathering.Wait()
		a.gathering = j
	case j != nil:
		_, err = j.gather(maxBytes)
	}
	if err != nil {
		a.gathering = nil
	} else if j != nil && j.entries != nil {
		if meanwhile {
			err = x.handOver(j, len(a.gathered))
		}
		a.gathered, a.gathering = append(a.gathered, j), nil
	}
	if x.publishAhead(); !meanwhile {
		rest()
	}
	return err
}

// toGather begins, shortens or gives up the run that is being gathered, and returns it if there is one.
func (x *Index) toGather(trimWaits bool) *job {
	a, v, covered, plan := &x.worker.ahead, x.view.Load(), x.Covered(), x.plan.Load()
	fresh := func(position uint64) bool { return position+max(x.span/4, freshSeconds*plan.Rate) > covered }
	if a.gathering == nil && plan.RunBytes > 0 && x.hasRoomAhead(a.unwritten()) {
		_, _, last := a.survey(v.sealed)
		if j := x.worker.scanning; j != nil && j.repairs == nil {
			last = max(last, j.last)
		}
		if !fresh(last + 1) {
			last = covered
		}
		a.gathering = x.newAheadJob(extent{last + 1, x.boundary(last + 1)})
	}
	j := a.gathering
	switch {
	case j == nil:
		return nil
	case j.next == j.first && (!fresh(j.next) || plan.RunBytes == 0 || j.kind != plan.kindAhead()):
		a.gathering = nil
		return nil
	case !fresh(j.next) || plan.RunBytes == 0 || j.kind != plan.kindAhead():
		j.last = j.next - 1
	case trimWaits && x.usable(j.shape, v):
		j.last = min(j.last, covered)
	}
	return j
}

// newAheadJob may end before e does.
func (x *Index) newAheadJob(e extent) *job {
	plan := x.plan.Load()
	// Each run costs syncs of its own, so they grow while any wait for the disk.
	j := x.newScanJob(shape{plan.kindAhead(), e}, plan.RunBytes*(1+len(x.worker.ahead.gathered)))
	j.temp = "ahead-" + strconv.FormatUint(e.first, 10)
	return j
}

func (x *Index) hasRoomAhead(unwritten uint64) bool { return unwritten < maxGatheredSpans*x.span }

func (x *Index) writeAhead(b Budget) (spent Spent, err error) {
	a := &x.worker.ahead
	switch j := a.gathered[0]; {
	case j.helper != nil:
		if b.Write > 0 || j.helper.ended.Load() {
			err = x.takeBack(&a.gathered[0])
		}
	case j.writer == nil && x.fitToSpace(j.extent) != j.extent:
		a.gathered[0] = nil
	default:
		spent, err = x.advance(&a.gathered[0], b)
	}
	if a.gathered[0] == nil {
		a.gathered = slices.Delete(a.gathered, 0, 1)
	}
	return spent, err
}

func (a *ahead) addStaged(s shape) {
	at, found := slices.BinarySearchFunc(a.staged, s, func(a, b shape) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.last, b.last), cmp.Compare(a.kind, b.kind))
	})
	if !found {
		a.staged = slices.Insert(a.staged, at, s)
	}
}

// installUsable takes several runs in one step, since a trim may pass several.
func (x *Index) installUsable() (installed bool, err error) {
	for range mergeRatio {
		v := x.view.Load()
		at := slices.IndexFunc(x.worker.ahead.staged, func(s shape) bool { return x.usable(s, v) })
		if at < 0 || err != nil {
			break
		}
		installed, err = true, x.installStaged(at)
	}
	return installed, err
}

// installStaged puts a staged run to use. One that is damaged or has too high a limit is made again from the log.
func (x *Index) installStaged(at int) error {
	a := &x.worker.ahead
	s := a.staged[at]
	a.staged = slices.Delete(a.staged, at, at+1)
	r, err := x.readRunNamed(s, s.stagedName())
	if err == nil && !x.misdated(r) {
		r.name = s.fileName()
		if err = x.publish(s.stagedName(), r.name); err == nil {
			x.install(r)
			return nil
		}
	}
	if x.removeStaged(s); errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

func (x *Index) removeStaged(s shape) {
	_ = x.fs.Remove(s.stagedName()) // or it is found after the next Open
}

// dropAhead gives up the runs that are of no more use.
func (x *Index) dropAhead(useless func(shape) bool) {
	a := &x.worker.ahead
	if a.gathering != nil && useless(a.gathering.shape) {
		a.gathering = nil
	}
	a.gathered = slices.DeleteFunc(a.gathered, func(j *job) bool {
		if useless(j.shape) {
			abandon(&j)
		}
		return j == nil
	})
	a.staged = slices.DeleteFunc(a.staged, func(s shape) bool {
		drop := useless(s)
		if drop {
			x.removeStaged(s)
		}
		return drop
	})
}

// aheadStatus is what Urgency needs to know of ahead, without the worker's lock.
type aheadStatus struct {
	front shape // the run that follows the sealed ones, if there is one
	// next is the first position not yet collected.
	next uint64
	// unwritten counts the gathered entries that wait for the disk.
	unwritten uint64
	// ready is set if a run can be written or installed, or must be given up.
	ready, hasGap bool
}

func (x *Index) publishAhead() {
	a, v := &x.worker.ahead, x.view.Load()
	front, gap, end := a.survey(v.sealed)
	status := &aheadStatus{front: front, next: end + 1, unwritten: a.unwritten(), hasGap: !gap.empty()}
	status.ready = len(a.gathered) > 0 || len(a.staged) > 0 && x.usable(a.staged[0], v)
	if j := a.gathering; j != nil {
		status.next = j.next
	}
	x.aheadStatus.Store(status)
}

// aheadUrgency is how much the work ahead needs Work to be called.
func (x *Index) aheadUrgency() Urgency {
	const stepsInASpan = 1024
	switch status, plan := x.aheadStatus.Load(), x.plan.Load(); {
	case status.ready:
		return Due
	case plan.RunBytes == 0:
		return Idle
	case x.Covered() >= status.next && x.hasRoomAhead(status.unwritten) &&
		(x.Covered() >= status.next+x.span/stepsInASpan || status.next <= plan.Horizon):
		return Due
	case status.hasGap:
		return Spare
	}
	return Idle
}
