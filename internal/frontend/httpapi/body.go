package httpapi

import (
	"bytes"
	"errors"
	"io"
	"os"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/limits"
)

const (
	// chunked is the Content-Length that fasthttp reports for a chunked body.
	chunked = -1
	// growth is how much a full buffer grows by. A sender can so reserve only a
	// few times what it has really sent, whatever length it announces.
	growth = 4
)

var (
	errTooLarge  = api.Errorf(api.TooLarge, "the request's body is over %d bytes", api.MaxRequestBytes)
	errBadChunks = api.Errorf(api.Malformed, "the chunks of the request's body are malformed")
	// Only a whole request can be invalid. And a proxy that broke this one off may have passed on another copy.
	errCutShort = hint.Errorf(api.TimedOut, hint.Moment, "the request was cut short")
	// A retry may be quicker, so a write that was too slow is refused, not invalid.
	errSlowRequest = hint.Errorf(api.OverCapacity, hint.Vacancy, "the request took too long to arrive")

	byteOrderMark = []byte("\ufeff")
)

// buffer is pooled memory that is charged to a lease.
type buffer struct {
	bytes   *[]byte
	charged int
}

func newBuffer(lease *limits.Lease, n int) (buffer, error) {
	size := limits.BufferSize(n)
	if !lease.Grow(size) {
		return buffer{}, limits.ErrBytes
	}
	return buffer{limits.GetBuffer(n), size}, nil
}

func (b buffer) free(lease *limits.Lease) {
	limits.PutBuffer(b.bytes)
	lease.Shrink(b.charged)
}

// text is the buffer as JSON, where an editor may have left a byte-order mark.
func (b buffer) text() []byte { return bytes.TrimPrefix(*b.bytes, byteOrderMark) }

// invite lets a client that asked first send its body. fasthttp would write the
// invitation under the deadline of the connection's last answer.
func invite(ctx *fasthttp.RequestCtx) (status int) {
	_ = ctx.Conn().SetWriteDeadline(time.Now().Add(limits.SendTimeout)) // the write reports a closed connection
	return fasthttp.StatusContinue
}

// readBody reads the request's whole body. After an error, nothing is left to
// free but the lease.
func readBody(ctx *fasthttp.RequestCtx, lease *limits.Lease) (buffer, error) {
	announced := ctx.Request.Header.ContentLength()
	if announced > api.MaxRequestBytes {
		return buffer{}, errTooLarge
	}
	most := max(announced, 0)
	if announced == chunked {
		most = api.MaxRequestBytes
	}
	if most > prefetchBytes && ctx.SetReadDeadline(time.Now().Add(limits.ReceiveTimeout)) != nil {
		return buffer{}, errCutShort
	}

	body, err := newBuffer(lease, min(most, prefetchBytes))
	for err == nil && len(*body.bytes) < most {
		if len(*body.bytes) == body.charged {
			body, err = body.grow(lease, min(most, growth*body.charged))
			continue
		}
		held := *body.bytes
		var n int
		n, err = ctx.RequestBodyStream().Read(held[len(held):min(most, body.charged)])
		*body.bytes = held[:len(held)+n]
	}
	if err == nil && announced == chunked {
		// The body is as long as it may be, so it must end here.
		if _, err = io.CopyN(io.Discard, ctx.RequestBodyStream(), 1); err == nil {
			err = errTooLarge
		}
	}

	switch {
	case err == nil, errors.Is(err, io.EOF) && len(*body.bytes) >= announced:
		return body, nil
	case errors.Is(err, limits.ErrBytes), errors.Is(err, errTooLarge):
		return buffer{}, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return buffer{}, errSlowRequest
	case conn(ctx).broken:
		return buffer{}, errCutShort
	}
	return buffer{}, errBadChunks
}

func (b buffer) grow(lease *limits.Lease, n int) (buffer, error) {
	defer b.free(lease)
	larger, err := newBuffer(lease, n)
	if err == nil {
		*larger.bytes = append(*larger.bytes, *b.bytes...)
	}
	return larger, err
}
