package upkeep

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/host"
)

const measureEvery = 250 * time.Millisecond

// space is what the validator knows of its disk's free space.
type space struct {
	free       int64
	measured   bool
	measuring  bool
	measuredAt time.Time
}

// MeasureSpace is apart from the jobs, among which it could wait seconds behind a
// sync while the leader gave credit for a full disk. Inspections report its failures.
func (u *Upkeep) MeasureSpace(now time.Time) {
	s := &u.space
	if s.measuring || now.Sub(s.measuredAt) < measureEvery {
		return
	}
	s.measuring = true
	var free int64
	var err error
	u.options.Go(host.Gauge, func() { free, err = u.options.Reserve.Free() }, func() {
		s.measuring, s.measuredAt = false, u.options.Now()
		if err == nil {
			s.free, s.measured = free, true
		}
	})
}

// FreeBytes is the free space beside the reserve. A write that did not fit
// counts at once, or the log could use up its part before the next measurement.
func (u *Upkeep) FreeBytes() int64 {
	if u.options.Reserve.Short() {
		return 0
	}
	return u.space.free
}

// Lacks reports that the disk is known to have less than so many bytes free.
func (u *Upkeep) Lacks(bytes int64) bool { return u.space.measured && u.FreeBytes() < bytes }
