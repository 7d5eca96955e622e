package upkeep

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

func retains(c *wire.Cluster) bool { return c.GetRetainBytes() > 0 || c.GetRetainSeconds() > 0 }

// Limits is a retention at one moment, in the log's own terms.
type Limits struct {
	// MaxBytes is the size of log to keep, or zero for no limit.
	MaxBytes int64
	// Expired is the last position that is too old to keep.
	Expired uint64
	// Needed is the last position that may go, since a backup may still ask for the rest.
	Needed uint64
}

// TrimPoint returns the end of the last closed and applied segment that the limits let go.
func (l Limits) TrimPoint(segments []logstore.SegmentInfo, applied record.Mark) (through record.Mark) {
	var kept int64
	for _, segment := range segments {
		kept += segment.Bytes
	}
	for _, segment := range segments {
		kept -= segment.Bytes
		last := segment.Last
		unwanted := l.MaxBytes > 0 && kept >= l.MaxBytes || last.Position <= l.Expired
		if !unwanted || segment.Closed.IsZero() || last.Index > applied.Index || last.Position > l.Needed {
			break
		}
		through = last
	}
	return through
}
