package archive

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// TimeNear is the earliest time in the object that holds a position, or zero. It downloads no records.
func (h *History) TimeNear(ctx context.Context, position uint64) (time.Time, error) {
	p := &Place{history: h, epoch: h.State.Cluster().GetEpoch(), page: api.Page{Next: position}}
	ref, _, err := p.find(ctx)
	if err != nil {
		return time.Time{}, err
	}
	times, err := timeindex.ParseSummary(ref.Times)
	return times.Earliest(), err
}
