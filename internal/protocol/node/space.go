package node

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

// measureSpace is no part of upkeep, where it could wait seconds behind a sync
// while the leader gave credit for a full disk. Inspections report its failures.
func (n *Node) measureSpace(now time.Time) {
	s := &n.space
	if s.measuring || now.Sub(s.measuredAt) < measureEvery {
		return
	}
	s.measuring = true
	var free int64
	var err error
	n.options.Host.Go(host.Gauge, func() { free, err = n.reserve.Free() }, func() {
		s.measuring, s.measuredAt = false, n.options.Now()
		if err == nil {
			s.free, s.measured = free, true
		}
	})
}

// freeBytes is the free space beside the reserve. A write that did not fit
// counts at once, or the log could use up its part before the next measurement.
func (n *Node) freeBytes() int64 {
	if n.reserve.Short() {
		return 0
	}
	return n.space.free
}

// shortOfSpace is true if the disk could not take the whole backlog and still
// keep its spare.
func (n *Node) shortOfSpace() bool {
	return n.space.measured && n.freeBytes() < n.options.SpareBytes+n.State.Cluster().GetMaxBacklogBytes()
}
