package feed

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

// An owner's piece starts in a small buffer, since most hold a record or two. It ends at leanPieceBytes while memory is short.
const ownBufferBytes, leanPieceBytes = 2 << 10, limits.Allowance / 4

var (
	errNotOwn   = &api.Error{Reason: api.Forbidden, Field: "gateway", Message: "a pass opens only the records of the gateway that signed it"}
	errOwnShard = &api.Error{Reason: api.Forbidden, Field: "shard", Message: "a pass opens one gateway's records, and no shard"}
)

// confine narrows an Owner's request to its gateway. Stored batches hold others' records too, so it gets none.
func (q *Request) confine() error {
	switch {
	case q.Owner == nil:
		return nil
	case q.Filter.Gateway != "" && q.Filter.Gateway != q.Owner.Gateway:
		return errNotOwn
	case q.Filter.Shard != api.Shard{}:
		return errOwnShard
	}
	q.Filter.Gateway, q.Packed, q.EncodePacked = q.Owner.Gateway, packedtail.Form{}, nil
	return nil
}

// takePlace counts the reader in the budget, until Close.
func (r *Reader) takePlace() (err error) {
	if r.request.Owner != nil {
		r.seat, err = r.budget.Owners.Seat(r.request.Owner.Gateway)
	} else if !r.budget.Readers.Take(1) {
		err = limits.ErrReaders
	}
	return err
}

// pieceBytes is the length at which the reader's next piece ends.
func (r *Reader) pieceBytes() int {
	if r.seat != nil && !r.seat.Roomy() {
		return leanPieceBytes
	}
	return pieceBytes
}

// NewBuffer returns a buffer for a piece, to be given to limits.PutBuffer.
func (r *Reader) NewBuffer() *[]byte {
	if r.seat != nil {
		return limits.GetBuffer(ownBufferBytes)
	}
	return limits.GetBuffer(bufferBytes)
}

// hold charges an owner for the piece that it is about to be sent.
func (r *Reader) hold(piece []byte) error {
	if r.seat == nil {
		return nil
	}
	return r.seat.Hold(cap(piece))
}
