package cli

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// portionTime is about how long a reader should need for one portion, which cannot be taken back if the worker ends meanwhile.
	portionTime = 250 * time.Millisecond
	// portionBytes ends a portion while a pipe still has room, so that only a large record's write can block.
	portionBytes = 48 << 10
)

// Portions prints a worker's pages at its reader's speed, so that the cursor follows the reader.
type Portions struct {
	Printer *RecordPrinter
	// AwaitRead is the function of that name, for the printer's output.
	AwaitRead func(ctx context.Context, unread func(bytes int)) error
	// Done hears of the last record that the reader has taken whole.
	Done func(context.Context, api.Record)

	// records is the most for the next portion.
	records int
	// ends has the bytes of all the output, through each record of the present portion.
	ends []int64
	// taken is the same for the record that Done last heard of.
	taken int64
}

// Deliver returns nil once all the records have been read.
func (p *Portions) Deliver(ctx context.Context, records []api.Record) error {
	for len(records) > 0 {
		began := time.Now()
		if err := context.Cause(ctx); err != nil {
			return err
		} else if err := p.print(records[:min(len(records), max(p.records, 1))]); err != nil {
			return err
		}
		count, taken := len(p.ends), 0
		follow := func(unread int) {
			for taken < count && p.ends[count-1]-p.ends[taken] >= int64(unread) {
				taken++
			}
			if taken > 0 {
				p.taken = p.ends[taken-1]
				p.Done(ctx, records[taken-1])
			}
		}
		if err := p.AwaitRead(ctx, follow); err != nil {
			return err
		}
		follow(0)
		fitting := int(time.Duration(count) * portionTime / max(time.Since(began), time.Microsecond))
		p.records, records = min(fitting, max(p.records, 2*count)), records[count:]
	}
	return nil
}

// print prints the first of the records, and as many more as fit.
func (p *Portions) print(records []api.Record) error {
	p.ends = p.ends[:0]
	for before := p.Printer.written; len(p.ends) < len(records) && p.Printer.written-before < portionBytes; p.ends = append(p.ends, p.Printer.written) {
		if err := p.Printer.Print(&records[len(p.ends)]); err != nil {
			return err
		}
	}
	return p.Printer.Flush()
}
