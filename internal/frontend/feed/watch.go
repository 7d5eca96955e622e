package feed

import (
	"context"
	"time"

	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/protocol/reader"
)

// A gateway's tail catches up together with others from sweptRecords behind the end, unless its turns are dense and bring busyRecords.
const sweptRecords, busyRecords = 64 << 20, 64

// Watched is a service that can wake a tail for one gateway's records alone.
type Watched interface {
	Watch(gateway string) (*reader.Watch, error)
}

// beginWatch spares the tail of one gateway from waking for each entry, until Close. It comes before the first
// piece, or else thousands of tails that resume together would queue for that among the searches.
func (r *Reader) beginWatch() (err error) {
	if watched, ok := r.svc.(Watched); ok && r.watch == nil && r.request.Filter.Gateway != "" {
		r.watch, err = watched.Watch(r.request.Filter.Gateway)
	}
	return err
}

// skipOthers moves a watching tail on to its gateway's next record, and reports whether there may be one yet.
func (r *Reader) skipOthers() (read bool) {
	r.Next, read = r.watch.Skip(r.Next)
	return read
}

// skipToEnd is skipOthers for a piece that may end with no further turn. It stops at the end that the last turn
// has checked, since a cursor beyond that names neither its filter nor its term.
func (r *Reader) skipToEnd() (read bool) {
	next, read := r.watch.Skip(r.Next)
	r.Next = max(r.Next, min(next, r.end.Position+1))
	return read
}

// gathers reports whether a piece may take several turns. A tail that is behind must cost less for each record than
// one that is current, or a busy validator would never catch up. Stored batches and counts need pieces of their own.
func (r *Reader) gathers() bool { return r.watch != nil && !r.picksMuch() && r.undated == 0 }

// light reports whether the reader is a tail that takes few of the records, and is not far behind.
func (r *Reader) light() bool {
	return r.watch != nil && (!r.dense || r.lastCount < busyRecords) && !r.inArchive && r.Next+sweptRecords > r.Last
}

// runTurn gives work its place. A light tail takes none in the lane: a record at hand costs less than handing a place on, and less than sending it.
func (r *Reader) runTurn(ctx context.Context, lane *limits.Lane, work func() (passed uint64)) error {
	if !r.light() {
		return lane.Run(ctx, r.Last, work)
	} else if !r.watch.AtHand(r.Next) {
		defer r.budget.Laggards.Join(r.Next)()
	}
	if ctx.Err() == nil {
		work()
	}
	return ctx.Err()
}

// fellows counts the readers that share this one's part of the budget, itself included.
func (r *Reader) fellows() time.Duration {
	if r.seat != nil {
		return time.Duration(r.budget.Owners.Used())
	}
	return time.Duration(r.budget.Readers.Used())
}
