package labdisk

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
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
	// Full leaves only the space of the files removed since the disk became so.
	Full      bool
	FailSyncs bool
}

type condition struct {
	Condition
	since time.Time
}

func (c *condition) slowed() bool { return c.Sync > 0 || c.MiBPerSecond > 0 || c.SyncsPerSecond > 0 }

func (c *condition) timeFor(syncs int, bytes int64) time.Duration {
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
	// It belongs to whoever has the turn, as does ration.
	headStart time.Duration
	ration    ration
}

func newDevice() *device {
	d := &device{turn: make(chan time.Time, 1), ration: ration{slice: time.Now()}}
	d.condition.Store(&condition{})
	d.turn <- time.Time{}
	return d
}

// sync takes the time for a sync of so many bytes, or calls realSync if the device is not slowed.
func (d *device) sync(bytes int64, realSync func() error) error {
	slowed := d.condition.Load().slowed()
	if slowed {
		d.serve(1, bytes)
	}
	switch {
	case d.condition.Load().FailSyncs:
		return fmt.Errorf("sync: %w", syscall.EIO)
	case slowed:
		return nil
	}
	return realSync()
}

// transfer takes the time to write so many bytes, with no sync.
func (d *device) transfer(bytes int64) {
	if d.condition.Load().timeFor(0, bytes) > 0 {
		d.serve(0, bytes)
	}
}

func (d *device) serve(syncs int, bytes int64) {
	// A queued request starts when the last was due to end, not when that one's
	// goroutine woke. So a busy host delays answers but takes none of the rate.
	arrival := time.Now()
	start := later(arrival, <-d.turn)
	for {
		c := d.condition.Load()
		begin, ration := start, d.ration
		for range syncs {
			begin, ration = ration.take(begin, c.SyncsPerSecond)
		}
		end := begin.Add(c.timeFor(syncs, bytes))
		left := time.Until(end)
		if left <= 0 {
			d.ration = ration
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
	start, timeout := time.Now(), unix.NsecToTimeval(wanted.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &timeout)
	if time.Since(start)-wanted > d.headStart {
		d.headStart = min(d.headStart+headStartStep, maxHeadStart)
	} else {
		d.headStart = max(d.headStart-headStartStep, 0)
	}
}
