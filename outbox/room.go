package outbox

import (
	"context"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/weirlog/weir/api"
)

const (
	// diskReserve is left free, so that the store can still record commits and merge its files.
	diskReserve      = 256 << 20
	measureDiskEvery = 250 * time.Millisecond
	// stepRows is how many rows one step of a long job looks at.
	stepRows = 512
	// fullRetryMS is the hint that comes with Full.
	fullRetryMS = 1000
)

func (o *Outbox) watchDisk(ctx context.Context) {
	for tick := time.Tick(measureDiskEvery); ; {
		select {
		case <-tick:
			o.measureDisk()
		case <-ctx.Done():
			return
		}
	}
}

func (o *Outbox) measureDisk() {
	usage, err := o.cfg.fs.GetDiskUsage(o.cfg.Dir)
	if err != nil { // not every file system tells
		usage.AvailBytes = math.MaxUint64
	}
	o.diskFree.Store(usage.AvailBytes)
}

// checkRoom returns Full unless so many more bytes fit.
func (o *Outbox) checkRoom(held *summary, bytes int64) error {
	var full *api.Error
	switch free := o.diskFree.Load(); {
	case held.Bytes+bytes > o.cfg.MaxBytes:
		full = api.Errorf(Full, "the outbox has reached its limit of %s, with %d transfers waiting and %d others remembered; prune it, or raise the limit",
			humanize.IBytes(uint64(o.cfg.MaxBytes)), held.Waiting, held.Committed+held.Cancelled+held.Lost)
	case free < diskReserve:
		full = api.Errorf(Full, "the outbox's disk has %s free, and it needs %s to spare", humanize.IBytes(free), humanize.IBytes(diskReserve))
	default:
		return nil
	}
	full.RetryAfterMS = fullRetryMS
	return full
}

// Pruning says which references to forget.
type Pruning struct {
	// Before spares those that were accepted at this time or later.
	Before time.Time
	// Lost includes the lost ones, and so gives them up.
	Lost bool
}

// Prune forgets references, and returns how many. It spares every transfer that is
// waiting, or whose payload is still kept. Putting a forgotten
// reference makes a new transfer.
func (o *Outbox) Prune(ctx context.Context, which Pruning) (pruned int, err error) {
	var from []byte
	err = o.store.repeat(func(t *tx) (more bool) {
		seen := 0
		for id, data := range t.scan(rows, from) {
			r := t.decode(api.ID(id), data)
			if seen++; seen > stepRows || !r.AcceptedAt.Before(which.Before) {
				from = r.ID[:]
				return seen > stepRows && ctx.Err() == nil
			}
			if r.payloadBytes == 0 && (r.State != Lost || which.Lost) {
				t.replace(r, row{})
				pruned++
			}
		}
		return false
	})
	if err == nil {
		err = ctx.Err()
	}
	return pruned, err
}
