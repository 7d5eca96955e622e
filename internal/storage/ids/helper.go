package ids

import "sync/atomic"

// A fast log's sealed run takes a quarter of the disk, and its syncs each wait behind the log's. The worker, which
// has flushes, checkpoints and trims to sync too, would fall behind. So a helper encodes and writes each such run,
// under its temporary name. Only the worker ever gives it another.
type helper struct {
	entries atomic.Uint64 // that have been written
	stop    atomic.Bool
	// stepped gets a value after a sync, if it has none. It is closed at the end, after which the job is the worker's again.
	stepped chan struct{}
	ended   atomic.Bool
	err     error
}

// helperSteps is how many steps a second would keep up with the log. They grow while other runs wait.
const helperSteps = 16

// handOver starts a helper for a job that has been gathered, if the disk has room for the run.
func (x *Index) handOver(j *job, waiting int) (err error) {
	if x.fitToSpace(j.extent) != j.extent {
		return nil
	}
	if j.writer, err = x.createWriter(j.shape, j.tempName()); err != nil {
		return err
	}
	h := &helper{stepped: make(chan struct{}, 1)}
	j.helper, j.writer.summary = h, j.summary
	b := Budget{Write: max(int(j.kind.estimate(x.plan.Load().Rate))/helperSteps, pageBytes) * (1 + waiting)}
	go func() {
		defer close(h.stepped)
		defer h.ended.Store(true)
		for h.err == nil && !j.writer.done() && !h.stop.Load() {
			_, h.err = x.stepJob(j, b)
			h.entries.Store(j.writer.entries)
			select {
			case h.stepped <- struct{}{}:
			default:
			}
		}
	}()
	return nil
}

// takeBack finishes a job whose helper has ended, and empties its slot. It first waits for one
// step of the helper, or a caller with nothing else to do would spin.
func (x *Index) takeBack(slot **job) error {
	j := *slot
	if <-j.helper.stepped; !j.helper.ended.Load() {
		return nil
	}
	err := j.helper.err
	if err == nil {
		err = x.finish(j)
	}
	if err != nil {
		abandon(slot)
	}
	*slot = nil
	return err
}

// end returns once the helper has let go of its job, which takes at most one step.
func (h *helper) end() {
	h.stop.Store(true)
	for range h.stepped {
	}
}
