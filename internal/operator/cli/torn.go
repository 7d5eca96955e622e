package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// mostUnsaved is more records than a worker prints between two saves.
const mostUnsaved = 1 << 22

// Unhandled visits the records that a worker may have printed, but that will come again, until visit returns false.
type Unhandled func(visit func(*api.Record) bool) error

// Mend has the printer remove half of a record from a file's end before it appends, as a crash or a power cut can leave one.
// JSON shows by itself that it is half. In any other format it must be the start of an unhandled record, and unhandled may be nil.
func (p *RecordPrinter) Mend(unhandled Unhandled, remarks io.Writer) {
	if p.output == nil {
		return
	}
	p.output.mendWith(func(unfinished []byte) (torn bool, err error) {
		const start = `{"position":`
		switch n := min(len(unfinished), len(start)); {
		case len(unfinished) == 0: // a power cut has left only zeros
			return true, nil
		case p.format.JSON:
			return string(unfinished[:n]) == start[:n] && !json.Valid(unfinished), nil
		case unhandled == nil:
			return false, nil
		}
		var line []byte
		err = unhandled(func(r *api.Record) bool {
			line = p.appendText(line[:0], r)
			torn = bytes.HasPrefix(line, unfinished)
			return !torn
		})
		return torn, err
	}, remarks)
}

// AfterSaved gives the records after the saved cursors of a consumer, and first those of one shard. The others' workers may share its file.
func AfterSaved(ctx context.Context, c *client.Client, consumer string, first uint32) Unhandled {
	return func(visit func(*api.Record) bool) error {
		listed, err := c.Consumers(ctx, consumer)
		if err != nil || len(listed) != 1 {
			return err
		}
		shards := listed[0].Each
		for i := range uint32(len(shards)) {
			shard := api.Shard{Index: (first + i) % uint32(len(shards)), Of: uint32(len(shards))}
			if saved := shards[shard.Index]; saved.State == api.ShardWorking || saved.State == api.ShardIdle {
				err = visitAfter(ctx, c.Read, client.Query{Cursor: saved.Cursor, Filter: api.Filter{Shard: shard}, Limit: api.MaxPageRecords}, visit)
			}
			if errors.Is(err, errEnough) {
				return nil
			} else if err != nil {
				return err
			}
		}
		return nil
	}
}

var errEnough = errors.New("no more records are wanted")

func visitAfter(ctx context.Context, read Pages, query client.Query, visit func(*api.Record) bool) error {
	for visited := 0; visited < mostUnsaved; {
		page, err := read(ctx, query)
		for i := range page.Records {
			if !visit(&page.Records[i]) {
				return errEnough
			}
		}
		if err != nil || page.Next > page.Last {
			return err
		}
		query.Cursor, visited = page.Cursor, visited+max(len(page.Records), 1)
	}
	return nil
}
