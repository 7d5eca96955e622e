package outboxes

import (
	"runtime"
	"time"

	"github.com/weirlog/weir/api"
)

// Report is one that came with a write, which has a place in its request.
type Report struct {
	Gateway uint32
	Write   int32
	api.OutboxReport
}

// TakeAll is Take for the reports of a request, whose rows it fetches all at once.
func (t *Table) TakeAll(at time.Time, reports []Report) {
	var fetched uint32
	for i := range reports {
		fetched += t.first(reports[i].Gateway).source
	}
	runtime.KeepAlive(fetched)
	for i := range reports {
		t.Take(at, reports[i].Gateway, reports[i].OutboxReport)
	}
}
