// Package feed reads the log for one client, in small pieces and in turn with
// other readers, so that a slow or greedy reader costs little memory and leaves
// the cores to writes. Each front end supplies the encoding.
package feed

import (
	"cmp"
	"context"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

const (
	// defaultLimit is the length of a page when the client names none.
	defaultLimit = 1000

	// A piece ends with the record that takes it past pieceBytes, which leaves
	// room for an ordinary record in a buffer of bufferBytes.
	bufferBytes  = 128 << 10
	pieceBytes   = bufferBytes - 8<<10
	pieceRecords = 512

	// liveRecords is how far behind the end a reader still counts as live.
	liveRecords = 1 << 16

	// searchTime is how long a filtered or archived page looks for records before it says how far it got.
	searchTime = 200 * time.Millisecond
)

// ErrStopping ends a read whose validator is shutting down.
var ErrStopping = hint.Errorf(api.NoLeader, hint.Moment, "this validator is stopping; ask another")

// Rationed is a service whose old records may have to wait for writes.
type Rationed interface {
	AwaitDisk(ctx context.Context, position uint64) error
	Sent(position uint64, bytes int)
	AwaitLink(ctx context.Context, position uint64) error
	SentOnLink(position uint64, bytes int)
}

// Request says what to read.
type Request struct {
	// Token is checked again after each wait and each scan. A validator applies the
	// removal of a token before any later record, so the token never gets one of those.
	Token string
	// Owner, if set, takes the place of the Token, and is checked as often. The read then has only its records.
	Owner *service.Owner
	service.Start
	Filter api.Filter
	// Encode appends one record to a piece.
	Encode func(piece []byte, r *api.Record) []byte
	// Packed may let a tail get stored batches, through EncodePacked.
	Packed       packedtail.Form
	EncodePacked func(piece []byte, p *Packed) []byte
}

// Reader is one client's place in the log. It is not safe for concurrent use.
type Reader struct {
	// Next is the position after the last piece; Last is the newest one applied.
	Next, Last uint64

	svc     service.Service
	budget  *limits.Budget
	request Request
	history service.History
	watch   *reader.Watch // nil unless it is following one gateway
	seat    *limits.Seat  // nil unless it has an Owner
	// end is a cursor that is no older than the records that have been read.
	end api.Cursor
	tag api.FilterTag
	// inArchive is set while it reads below the trim point.
	inArchive bool
	// step is how many records to ask for: about what fitted in the last piece.
	step int
	// lastCount is how many records the last turn brought.
	lastCount int
	// dense is set if the last turn picked much of what it passed. savedBytes is what stored batches have spared a filtered tail.
	dense      bool
	savedBytes int
	// These are api.Page's, and gather until TakeUndated.
	undated        uint64
	undatedUnknown bool
	// What is left of a page.
	recordsLeft, bytesLeft int
	deadline               time.Time
}

// Open takes a reader's place in the budget, and waits until the read may go
// ahead. Every error of a Reader, other than one from a callback, is an *api.Error.
func Open(ctx context.Context, svc service.Service, budget *limits.Budget, request Request) (*Reader, error) {
	if err := request.confine(); err != nil {
		return nil, err
	}
	start := request.Start
	if !request.Cursor.IsZero() {
		request.From = request.Cursor.Position + 1
	}
	if err := request.Cursor.CheckFilter(request.Filter); err != nil {
		return nil, err
	}
	r := &Reader{Next: request.From, svc: svc, budget: budget, request: request, end: svc.End(), tag: request.Filter.Tag(), step: pieceRecords}
	err := r.takePlace()
	if err != nil {
		return nil, err
	}
	if r.history, err = start.History(ctx, svc); err == nil {
		err = svc.Await(ctx, request.MinPosition)
	}
	if err == nil && request.Owner != nil && request.MinPosition != 0 {
		err = svc.Await(ctx, 0) // only a current validator knows that the key has not been revoked
	}
	if err == nil && !request.Filter.IsZero() {
		err = r.seek()
	}
	if api.ReasonOf(err) == api.UnknownGateway && request.MinPosition != 0 {
		// The gateway may be new, so only a current validator may call it unknown.
		if err = svc.Await(ctx, 0); err == nil {
			err = r.seek()
		}
	}
	if err == nil {
		err = r.authorize()
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Reader) authorize() error {
	if owner := r.request.Owner; owner != nil {
		return owner.Recheck()
	}
	return r.svc.Authorize(r.request.Token, api.RoleRead)
}

func (r *Reader) seek() (err error) {
	r.Next, err = r.svc.Seek(r.request.From, r.request.Filter)
	return err
}

// Cursor is where the client goes on after the last piece.
func (r *Reader) Cursor() api.Cursor { return r.cursorAt(r.Next - 1) }

func (r *Reader) cursorAt(position uint64) api.Cursor {
	end := r.end
	end.Tag = r.tag
	return end.At(position)
}

// CursorAfter is for the record that is being encoded.
func (r *Reader) CursorAfter(record *api.Record) api.Cursor {
	if record.Position > r.end.Position {
		r.end = r.svc.End()
	}
	return r.cursorAt(record.Position)
}

// Filtered reports whether the client needs Next to know how far the reader has looked.
func (r *Reader) Filtered() bool { return !r.request.Filter.IsZero() }

// TakeUndated returns api.Page's Undated and UndatedUnknown for what has been
// read since the last call, and whether the filter has a range or a shard, without which the count is left out.
func (r *Reader) TakeUndated() (count uint64, unknown, ranged bool) {
	count, unknown, r.undated, r.undatedUnknown = r.undated, r.undatedUnknown, 0, false
	return count, unknown, r.request.Filter.HasRange() || r.request.Filter.Shard.Of != 0
}

// Close frees the reader's place.
func (r *Reader) Close() {
	if r.watch != nil {
		r.watch.Close()
	}
	if r.seat != nil {
		r.seat.Leave()
	} else {
		r.budget.Readers.Give(1)
	}
}

// StartPage begins a page of at most limit records, or defaultLimit if that is
// zero, and about api.MaxPageBytes once encoded.
func (r *Reader) StartPage(limit int) {
	r.recordsLeft, r.bytesLeft = cmp.Or(limit, defaultLimit), api.MaxPageBytes
	r.deadline = time.Now().Add(searchTime)
}

// AppendPage appends the page's next piece, and reports whether more follow.
// After an error, the records before Next have still been appended.
func (r *Reader) AppendPage(ctx context.Context, dst *[]byte) (more bool, err error) {
	// A search may find a record or none in a turn, so it takes as many as fill the piece.
	size := r.pieceBytes()
	for end := len(*dst) + size; ; {
		before, from := len(*dst), r.Next
		n, err := r.takeTurn(ctx, dst, end, r.recordsLeft)
		r.recordsLeft -= n
		r.bytesLeft -= len(*dst) - before
		more = err == nil && r.Next != from && r.recordsLeft > 0 && r.bytesLeft > 0 && r.Next <= r.Last
		if !r.Filtered() && !r.inArchive {
			return more, err
		}
		if more = more && time.Now().Before(r.deadline); !more || len(*dst) >= end-size/2 {
			return more, err
		}
	}
}

func (r *Reader) turnOn(ctx context.Context, source Scanner, dst *[]byte, end, limit int) (n int, err error) {
	lane := r.budget.History
	// Set now, as a page that a failure cuts short must not look like the end of the log.
	r.Last, _ = r.svc.Applied()
	if r.Next+liveRecords > r.Last {
		lane = r.budget.Live
	} else if r.request.Filter.Gateway != "" || !r.request.Filter.CreatedRange().IsZero() {
		lane = r.budget.Search
	}
	rationed, isRationed := r.svc.(Rationed)
	if isRationed { // even in the live lane, whose records may be large
		if err := rationed.AwaitLink(ctx, r.Next); err != nil {
			return 0, err
		}
		defer func(from uint64, length int) { rationed.SentOnLink(from, len(*dst)-length) }(r.Next, len(*dst))
	}
	if isRationed && lane != r.budget.Live {
		if err := rationed.AwaitDisk(ctx, r.Next); err != nil {
			return 0, err
		}
		defer func(from uint64, length int) { rationed.Sent(from, len(*dst)-length) }(r.Next, len(*dst))
	}
	if lane == r.budget.History && r.request.Filter.Shard.Of > 1 && r.packer(source) == nil {
		defer r.budget.Shards.Join(ctx, r.Next)()
	}
	length, from, undated, before := len(*dst), r.Next, r.undated, r.end
	if r.runTurn(ctx, lane, func() uint64 {
		if n = r.scanPacked(source, dst); r.Next == from {
			n, err = r.scan(source, dst, end, min(limit, r.step))
		}
		passed := max(r.Next, from) - from
		r.lastCount, r.dense = n, n > 0 && densePart*uint64(n) >= passed
		return passed
	}) != nil {
		return 0, ErrStopping
	}
	refusal := r.authorize()
	if r.end = r.svc.End(); refusal == nil && r.end.Epoch != before.Epoch {
		refusal = r.history.Check(ctx, r.svc)
	}
	if refusal == nil {
		refusal = r.hold(*dst)
	}
	if refusal != nil {
		r.end = before
		*dst, r.Next, r.undated = (*dst)[:length], from, undated
		return 0, refusal
	}
	return n, err
}

// scan cannot stop the service early, so it passes over the records that do not
// fit, and asks for fewer next time.
func (r *Reader) scan(source Scanner, dst *[]byte, end, limit int) (n int, err error) {
	from, length, full := r.Next, len(*dst), false
	page, err := source.Scan(r.Next, limit, r.request.Filter, func(record *api.Record) {
		if full = len(*dst) >= end; !full {
			*dst = r.request.Encode(*dst, record)
			r.Next = record.Position + 1
			n++
		}
	})
	if full {
		page.Undated = 0 // they come after the records that did not fit
	}
	if err == nil && page.Undated > 0 {
		if err = r.request.Filter.MayCount(); err != nil {
			*dst, r.Next, n = (*dst)[:length], from, 0
		}
	}
	if err != nil {
		return n, err
	}
	r.Last, r.undated, r.undatedUnknown = page.Last, r.undated+page.Undated, r.undatedUnknown || page.UndatedUnknown
	if full {
		r.step = n
	} else {
		r.Next, r.step = page.Next, min(pieceRecords, r.step+r.step/8+1)
	}
	return n, nil
}
