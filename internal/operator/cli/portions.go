package cli

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint/partway"
)

// portionTime is about how long a reader should need for one portion, which is repeated if the worker ends meanwhile.
const portionTime = 250 * time.Millisecond

// Portions cuts a worker's pages to its reader's speed, so that the cursor follows a slow one.
type Portions struct{ records int }

// Deliver gives all the records to deliver, which must return only once they have been read.
func (p *Portions) Deliver(ctx context.Context, records []api.Record, deliver func([]api.Record) error) error {
	for len(records) > 0 {
		portion, began := records[:min(len(records), max(p.records, 1))], time.Now()
		if err := context.Cause(ctx); err != nil {
			return err
		} else if err := deliver(portion); err != nil {
			return err
		}
		partway.Report(ctx, portion[len(portion)-1].Position)
		fitting := int(time.Duration(len(portion)) * portionTime / max(time.Since(began), time.Microsecond))
		p.records, records = min(fitting, max(p.records, 2*len(portion))), records[len(portion):]
	}
	return nil
}
