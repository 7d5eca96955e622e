package labdisk

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/storage/disk/blocking"
)

const (
	// recheckEvery is how soon a request in progress notices a new condition.
	recheckEvery = 10 * time.Millisecond
	// maxHeadStart bounds the spinning at the end of one request, and
	// headStartStep is how fast the head start adapts.
	maxHeadStart  = 250 * time.Microsecond
	headStartStep = 5 * time.Microsecond
	// forever keeps the sums for a hung disk from overflowing.
	forever = 100_000 * time.Hour
)

// Condition is how a Disk behaves. The zero value is the real disk.
//
// A sync takes Sync, plus its file's unsynced bytes at MiBPerSecond, after all
// earlier syncs. That is in place of the real sync, since several validators
// share the real disk. A zero rate is no limit.
type Condition struct {
	Sync         time.Duration
	MiBPerSecond float64
	// SyncsPerSecond rations syncs, as an IOPS cap does.
	SyncsPerSecond float64
	// CapMiBPerSecond rations the bytes written in the same way.
	CapMiBPerSecond float64
	// SyncBytes is what the file system writes for each sync, such as its journal.
	SyncBytes int64
	// Full leaves only the space of the files removed since the disk became so.
	Full bool
	// StaysFull leaves not even that, as if another program took it at once.
	StaysFull bool
	FailSyncs bool
}

type condition struct {
	Condition
	since time.Time
}

func (c *condition) slowed() bool {
	return c.Sync > 0 || c.MiBPerSecond > 0 || c.SyncsPerSecond > 0 || c.CapMiBPerSecond > 0
}

// request is work for the device.
type request struct {
	syncs         int64
	written, read int64
}

func (c *condition) timeFor(syncs, bytes int64) time.Duration {
	total := float64(syncs) * float64(max(0, c.Sync))
	if c.MiBPerSecond > 0 {
		total += float64(bytes) / (c.MiBPerSecond * (1 << 20)) * float64(time.Second)
	}
	return time.Duration(min(total, float64(forever)))
}

// device serves one request at a time, in order of arrival.
type device struct {
	condition atomic.Pointer[condition]
	// turn holds the time at which the last request was due to end. To have
	// received it is to have the device.
	turn chan time.Time
	// headStart follows the median time by which the kernel wakes a sleeper late.
	// It belongs to whoever has the turn, as do the rations.
	headStart    time.Duration
	syncs, bytes ration
}

func newDevice() *device {
	d := &device{turn: make(chan time.Time, 1), syncs: ration{slice: time.Now()}, bytes: ration{slice: time.Now()}}
	d.condition.Store(&condition{})
	d.turn <- time.Time{}
	return d
}

// sync takes the time for a sync of so many bytes, or calls realSync if the device is not slowed.
func (d *device) sync(bytes int64, realSync func() error) error {
	slowed := d.condition.Load().slowed()
	if slowed {
		d.serve(request{syncs: 1, written: bytes})
	}
	switch {
	case d.condition.Load().FailSyncs:
		return fmt.Errorf("sync: %w", syscall.EIO)
	case slowed:
		return nil
	}
	return realSync()
}

// transfer takes the time for a request with no sync.
func (d *device) transfer(r request) {
	if c := d.condition.Load(); c.timeFor(0, r.written+r.read) > 0 || c.CapMiBPerSecond > 0 && r.written > 0 {
		d.serve(r)
	}
}

func (d *device) serve(r request) {
	// A queued request starts when the last was due to end, not when that one's
	// goroutine woke. So a busy host delays answers but takes none of the rate.
	arrival := time.Now()
	start := later(arrival, <-d.turn)
	for {
		c := d.condition.Load()
		written := r.written + r.syncs*c.SyncBytes
		begin, syncs := d.syncs.take(start, float64(r.syncs), c.SyncsPerSecond)
		begin, bytes := d.bytes.take(begin, float64(written), c.CapMiBPerSecond*(1<<20))
		end := begin.Add(c.timeFor(r.syncs, written+r.read))
		left := time.Until(end)
		if left <= 0 {
			d.syncs, d.bytes = syncs, bytes
			d.turn <- later(end, c.since)
			return
		}
		if left > d.headStart { // Otherwise spin.
			d.sleep(min(left-d.headStart, recheckEvery))
		}
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// sleep blocks in the kernel, as a real sync does. time.Sleep can overshoot by a
// millisecond. A signal may end it early, so the caller checks the clock.
func (d *device) sleep(wanted time.Duration) {
	start := time.Now()
	blocking.Sleep(wanted)
	if time.Since(start)-wanted > d.headStart {
		d.headStart = min(d.headStart+headStartStep, maxHeadStart)
	} else {
		d.headStart = max(d.headStart-headStartStep, 0)
	}
}
