package outbox

import (
	"math"

	"github.com/dustin/go-humanize"

	"github.com/weirlog/weir/api"
)

const (
	// diskReserve is left free, so that the store can still record commits and write checkpoints.
	diskReserve = 256 << 20
	// stepRows is how many rows one step of a long job looks at.
	stepRows = 512
	// fullRetryMS is the hint that comes with Full.
	fullRetryMS = 1000
)

func (o *Outbox) measureDisk() {
	free, err := o.folder.Free()
	if err != nil { // not every file system tells
		free = math.MaxInt64
	}
	o.diskFree.Store(uint64(free))
}

// checkRoom returns Full unless so many more bytes fit.
func (o *Outbox) checkRoom(held *summary, bytes int64) error {
	var full *api.Error
	switch free := o.diskFree.Load(); {
	case held.Bytes+bytes > o.cfg.MaxBytes:
		full = api.Errorf(Full, "the outbox has reached its limit of %s, with %d transfers waiting and %d others remembered; prune it, or raise the limit",
			humanize.IBytes(uint64(o.cfg.MaxBytes)), held.Waiting, held.rows()-held.Waiting)
	case free < diskReserve:
		full = api.Errorf(Full, "the outbox's disk has %s free, and it needs %s to spare", humanize.IBytes(free), humanize.IBytes(diskReserve))
	default:
		return nil
	}
	full.RetryAfterMS = fullRetryMS
	return full
}
