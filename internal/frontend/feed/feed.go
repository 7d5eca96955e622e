// Package feed reads the log for one client, in small pieces and in turn with
// other readers, so that a slow or greedy reader costs little memory and leaves
// the cores to writes. Each front end supplies the encoding.
package feed

import (
	"cmp"
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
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
	liveRecords = 8192
)

// ErrStopping ends a read whose validator is shutting down.
var ErrStopping = &api.Error{Reason: api.NoLeader, Message: "this validator is stopping; ask another", RetryAfterMS: 100}

// Request says what to read.
type Request struct {
	From        uint64 // zero is the oldest record
	MinPosition uint64 // zero makes the read linearizable
	// Encode appends one record to a piece.
	Encode func(piece []byte, r *api.Record) []byte
}

// Reader is one client's place in the log. It is not safe for concurrent use.
type Reader struct {
	// Next is the position after the last piece; Last is the newest one applied.
	Next, Last uint64

	svc     service.Service
	budget  *limits.Budget
	request Request
	// step is how many records to ask for: about what fitted in the last piece.
	step int
	// What is left of a page.
	recordsLeft, bytesLeft int
}

// Open takes a reader's place in the budget, and waits until the read may go
// ahead. Every error of a Reader, other than one from a callback, is an *api.Error.
func Open(ctx context.Context, svc service.Service, budget *limits.Budget, request Request) (*Reader, error) {
	if !budget.Readers.Take(1) {
		return nil, limits.ErrReaders
	}
	r := &Reader{Next: request.From, svc: svc, budget: budget, request: request, step: pieceRecords}
	if err := svc.Await(ctx, request.MinPosition); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Close frees the reader's place.
func (r *Reader) Close() { r.budget.Readers.Give(1) }

// NewBuffer returns a buffer for a piece, to be given to limits.PutBuffer.
func NewBuffer() *[]byte { return limits.GetBuffer(bufferBytes) }

// StartPage begins a page of at most limit records, or defaultLimit if that is
// zero, and about api.MaxPageBytes once encoded.
func (r *Reader) StartPage(limit int) {
	r.recordsLeft, r.bytesLeft = cmp.Or(limit, defaultLimit), api.MaxPageBytes
}

// AppendPage appends the page's next piece, and reports whether more follow.
// After an error, the records before Next have still been appended.
func (r *Reader) AppendPage(ctx context.Context, dst *[]byte) (more bool, err error) {
	before := len(*dst)
	n, err := r.appendPiece(ctx, dst, r.recordsLeft)
	r.recordsLeft -= n
	r.bytesLeft -= len(*dst) - before
	return err == nil && n > 0 && r.recordsLeft > 0 && r.bytesLeft > 0 && r.Next <= r.Last, err
}

func (r *Reader) appendPiece(ctx context.Context, dst *[]byte, limit int) (n int, err error) {
	lane := r.budget.History
	// Set now, as a page that a failure cuts short must not look like the end of the log.
	r.Last, _ = r.svc.Applied()
	if r.Next+liveRecords > r.Last {
		lane = r.budget.Live
	}
	if lane.Run(ctx, r.Last, func() { n, err = r.scan(dst, min(limit, r.step)) }) != nil {
		return 0, ErrStopping
	}
	return n, err
}

// scan cannot stop the service early, so it passes over the records that do not
// fit, and asks for fewer next time.
func (r *Reader) scan(dst *[]byte, limit int) (n int, err error) {
	end, full := len(*dst)+pieceBytes, false
	next, last, err := r.svc.Scan(r.Next, limit, func(record *api.Record) {
		if full = len(*dst) >= end; !full {
			*dst = r.request.Encode(*dst, record)
			r.Next = record.Position + 1
			n++
		}
	})
	if err != nil {
		return n, err
	}
	r.Last = last
	if full {
		r.step = n
	} else {
		r.Next, r.step = next, min(pieceRecords, r.step+r.step/8+1)
	}
	return n, nil
}
