package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

// searchers read one gateway's records from the whole log, over and over.
type searchers struct {
	// looked counts the positions that they have been through, and spent their time.
	looked, spent atomic.Int64
}

// search looks for the gateway that writes least, which leaves it the most to sift.
func (r *readers) search(ctx context.Context, turn int) {
	group := r.scenario.Gateways[0]
	gateway := fmt.Sprintf("%s-%d", group.Name, *group.Count)
	for from := r.first; ctx.Err() == nil; {
		var page api.Page
		began := time.Now()
		// The answer needs no leader, so all the time goes to the search.
		target := fmt.Sprintf("%s?gateway=%s&from=%d&min_position=%d&epoch=%d", api.PathRecords, gateway, from, from, r.site.info.Epoch)
		if err := r.site.validators.at(turn).get(ctx, target, &page); err != nil {
			if from = r.log.Next(); api.ReasonOf(err) != api.Trimmed {
				turn++
			}
			pause.For(ctx, resumeAfter)
			continue
		}
		r.searchers.looked.Add(int64(page.Next - from))
		r.searchers.spent.Add(int64(time.Since(began)))
		if from = page.Next; from > page.Last {
			from = r.first
		}
	}
}

// rate is the mean of how many records one of them goes through in a second.
func (s *searchers) rate() float64 {
	if s.spent.Load() == 0 {
		return 0
	}
	return float64(s.looked.Load()) / time.Duration(s.spent.Load()).Seconds()
}
