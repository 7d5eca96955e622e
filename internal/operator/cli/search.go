package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/pflag"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// TimesHelp explains the flags for ranges.
const TimesHelp = `--since and --until test a record's time, at which the leader gave it its position.
If a majority failed just then, it committed only after the outage.
--created-since and --created-until test the time in its ID, which its gateway signed.
A time is a date, such as 2030-01-31, or RFC 3339, such as 2030-01-31T17:00:00+01:00.
One with no zone is UTC, and a date means its first instant. A range includes its start
and stops just before its end, so January runs from 2030-01-01 until 2030-02-01.`

// RangeFlags names the flags that DeclareRanges declares.
var RangeFlags = []string{"since", "until", "created-since", "created-until", "undated"}

// undatedSkip is api.UndatedCount for a user who accepts what that leaves out.
const undatedSkip = "skip"

// DeclareRanges declares the flags that ParseFilter reads, but for --gateway.
func DeclareRanges(flags *pflag.FlagSet) {
	flags.String("since", "", "print only records that are dated from this `time` on; with no zone it is UTC")
	flags.String("until", "", "print only records that are dated before this `time`")
	flags.String("created-since", "", "print only records whose IDs were created from this `time` on")
	flags.String("created-until", "", "print only records whose IDs were created before this `time`")
	flags.String("undated", "", "`include` or skip the records that lack the time which a range tests (default: skip and report them)")
}

// ParseFilter reads the flags for ranges, and --gateway.
func ParseFilter(flags *pflag.FlagSet) (api.Filter, error) {
	flagOf := func(param string) string { return strings.ReplaceAll(param, "_", "-") }
	undated, known := map[string]string{"": "", undatedSkip: api.UndatedCount, api.UndatedInclude: api.UndatedInclude}[flags.Lookup("undated").Value.String()]
	if !known {
		return api.Filter{}, Usagef("--undated must be include or skip")
	}
	filter, failure := api.ParseFilter(func(name string) string {
		switch name {
		case "undated":
			return undated
		case "shard": // that flag is a consumer's
			return ""
		}
		return flags.Lookup(flagOf(name)).Value.String()
	})
	if failure != nil {
		return api.Filter{}, Usagef("--%s %s", flagOf(failure.Field), failure.Message)
	}
	filter.CountUndated = filter.HasRange() // the commands report the count, after printing the rest
	return filter, nil
}

// undatedError ends a search that has passed over records which may belong to its range.
// It is zero for deleted ones, which cannot be counted.
type undatedError uint64

func (e undatedError) Error() string {
	if e == 0 {
		return "some deleted records had IDs with no likely time, and may belong to this range; --undated skip accepts this"
	}
	return fmt.Sprintf("left out %s with no time to test; --undated include prints those too, and --undated skip accepts this", Count(int64(e), "record"))
}

// UnlessUndatedAreSkipped drops Search's error about undated records, if the flags accept them.
func UnlessUndatedAreSkipped(flags *pflag.FlagSet, err error) error {
	if errors.As(err, new(undatedError)) && flags.Lookup("undated").Value.String() == undatedSkip {
		return nil
	}
	return err
}

// Pages reads a cluster or a backup.
type Pages func(context.Context, client.Query) (api.Page, error)

// Search visits up to limit of the records that a query picks, as far as the log
// reached when it began. It fails, after the last record, if it has passed over undated ones.
func Search(ctx context.Context, read Pages, query client.Query, limit uint64, notes io.Writer, visit func(*api.Record) error) error {
	query.Limit = int(min(limit, api.MaxPageRecords))
	page, err := read(ctx, query)
	var undated uint64
	uncounted := false
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for end := page.Last; err == nil; {
		limit -= min(limit, uint64(len(page.Records)))
		undated += page.Undated
		uncounted = uncounted || page.UndatedUnknown && !query.Filter.CreatedRange().IsZero()
		noteUnknown(notes, &page)
		more := limit > 0 && page.Next <= end
		// The next page needs no leader, since its positions are known to be committed.
		query = client.Query{From: page.Next, Epoch: page.Epoch, Limit: int(min(limit, api.MaxPageRecords)), MinPosition: end, Filter: query.Filter}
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
			if err == nil && (undated > 0 || uncounted) {
				return WithCode(ExitNotFound, undatedError(undated))
			}
			break
		}
		page = next
	}
	return err
}

func noteUnknown(notes io.Writer, page *api.Page) {
	if page.UndatedUnknown {
		fmt.Fprintln(notes, "no deleted record is known to be in this range, but some may have lacked the time that it tests")
	}
}

// notingUndated returns a function that warns of the first page of a tail to pass over undated records.
func notingUndated(notes io.Writer) func(*api.Page) {
	noted := false
	return func(page *api.Page) {
		noteUnknown(notes, page)
		if !noted && page.Undated > 0 {
			noted = true
			fmt.Fprintf(notes, "records with no time to test are left out, the first before position %d; --undated include prints them\n", page.Next)
		}
	}
}
