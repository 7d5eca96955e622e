package cli

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

const (
	// pageTime is how long a page should take, so that records come out steadily over any line.
	pageTime = time.Second
	// The first page is small, as nothing is known of the line or of the records' size.
	firstPageRecords = 4
	pageGrowth       = 8
	// leastPageBytes keeps a long round trip from passing for a thin line.
	leastPageBytes = 64 << 10
	// recordOverhead is about what a record takes on the line beside its payload.
	recordOverhead = 256
)

// SizedToLine returns a reader that asks for no more in one page than arrives in about a second.
// It is safe for concurrent use if read is.
func SizedToLine(read Pages) Pages {
	var most atomic.Int64
	most.Store(firstPageRecords)
	return func(ctx context.Context, query client.Query) (api.Page, error) {
		query.Limit = min(query.Limit, int(most.Load()))
		began := time.Now()
		page, err := read(ctx, query)
		if errors.Is(err, context.DeadlineExceeded) && query.Limit > firstPageRecords { // the records may have grown
			query.Limit, began = firstPageRecords, time.Now()
			page, err = read(ctx, query)
		}
		if n := int64(len(page.Records)); n > 0 {
			fits := max(n*int64(pageTime)/int64(time.Since(began)+1), n*leastPageBytes/bytesOnLine(page.Records), 1)
			most.Store(min(fits, most.Load()*pageGrowth, api.MaxPageRecords))
		}
		return page, err
	}
}

func bytesOnLine(records []api.Record) (bytes int64) {
	for i := range records {
		bytes += recordOverhead + int64(len(records[i].Payload))
	}
	return bytes
}
