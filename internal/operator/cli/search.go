package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/pflag"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// TimesHelp explains --since and --until.
const TimesHelp = `A time is a date, such as 2030-01-31, or RFC 3339, such as 2030-01-31T17:00:00+01:00.
One with no zone is UTC, and a date means its first instant. The range includes --since
and stops just before --until, so January is --since 2030-01-01 --until 2030-02-01.
A record with no time is printed, with "-" for one, if it may belong to the range.`

// ParseFilter reads the flags --since, --until and --gateway.
func ParseFilter(flags *pflag.FlagSet) (api.Filter, error) {
	value := func(name string) string { return flags.Lookup(name).Value.String() }
	filter, failure := api.ParseFilter(value("since"), value("until"), value("gateway"))
	if failure != nil {
		return api.Filter{}, Usagef("--%s %s", failure.Field, failure.Message)
	}
	return filter, nil
}

// Pages reads a cluster or a backup.
type Pages func(context.Context, client.Query) (api.Page, error)

// Search visits up to limit of the records that a query picks, as far as the log
// reached when it began. It fails, after the last record, if the range may be incomplete.
func Search(ctx context.Context, read Pages, query client.Query, limit uint64, notes io.Writer, visit func(*api.Record) error) error {
	query.Limit = int(min(limit, api.MaxPageRecords))
	page, err := read(ctx, query)
	visit = notingUndated(query.Filter, notes, visit)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for end := page.Last; err == nil; {
		limit -= min(limit, uint64(len(page.Records)))
		more := limit > 0 && !page.Done && page.Next <= end
		// The next page needs no leader, since its positions are known to be committed.
		query.From, query.Limit, query.MinPosition = page.Next, int(min(limit, api.MaxPageRecords)), end
		var next api.Page
		fetched := make(chan error, 1)
		if more {
			go func() {
				var err error
				next, err = read(ctx, query)
				fetched <- err
			}()
		} else {
			fetched <- nil
		}
		for i := 0; i < len(page.Records) && page.Records[i].Position <= end && err == nil; i++ {
			err = visit(&page.Records[i])
		}
		if err != nil {
			cancel()
		}
		if err = cmp.Or(err, <-fetched, ctx.Err()); !more {
			if err == nil && limit > 0 && !query.Filter.Until.IsZero() && (!page.Done || page.Next > end+1) {
				return WithCode(ExitTryLater, fmt.Errorf("the range may not be complete: the records end at position %d, and none is dated at or after --until", end))
			}
			break
		}
		page = next
	}
	return err
}

// notingUndated warns once that a record may be outside the range.
func notingUndated(filter api.Filter, notes io.Writer, visit func(*api.Record) error) func(*api.Record) error {
	noted := !filter.HasRange()
	return func(r *api.Record) error {
		if !noted && r.Time.IsZero() {
			noted = true
			fmt.Fprintf(notes, "position %d has no time; such records are printed if they may belong to the range\n", r.Position)
		}
		return visit(r)
	}
}
