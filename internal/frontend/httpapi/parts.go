package httpapi

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/submit"
)

// wantsParts is false for a request that a proxy has sent twice, since its refusals only mean doubt.
func wantsParts(h *fasthttp.RequestHeader) bool {
	return bytes.Contains(h.Peek(fasthttp.HeaderAccept), []byte(api.TypeParts)) && !proxyOf(h).resent
}

// hasFirstPart waits, on an edge, until a validator has said something.
func (x *exchange) hasFirstPart() bool {
	if x.batch.OnFirstPart != nil {
		select {
		case <-x.firstPart:
		case <-x.answered:
			x.signal()
		}
	}
	return x.batch.HasFirstPart()
}

// encodePart returns one line in a pooled buffer.
func encodePart(batch *submit.Batch, last bool) *[]byte {
	line := limits.GetBuffer(resultBytes * len(batch.Results))
	text, end := append(*line, `{"runs":[`...), "]}\n"
	if last {
		text, end = batch.AppendLastPart(text, appendRun), `],"last":true}`+"\n"
	} else {
		text = batch.AppendFirstPart(text, appendRun)
	}
	*line = append(bytes.TrimSuffix(text, []byte(",")), end...)
	return line
}

func appendRun(dst []byte, r *api.Run) []byte {
	dst = strconv.AppendUint(append(dst, `{"first":`...), uint64(r.First), 10)
	dst = strconv.AppendUint(append(dst, `,"count":`...), uint64(r.Count), 10)
	return append(appendResult(append(dst, `,"result":`...), &r.Result), "},"...)
}

// answerInTwoParts takes the exchange over.
func answerInTwoParts(ctx *fasthttp.RequestCtx, x *exchange) {
	ctx.SetContentType(api.TypeParts)
	ctx.Response.Header.Set("X-Accel-Buffering", "no") // or nginx would hold the first part back
	ctx.SetBodyStream(&twoParts{exchange: x, conn: conn(ctx).Conn}, chunked)
}

// twoParts is a body that writes itself, with a chunk for each part.
type twoParts struct {
	*exchange
	conn     *limits.Conn
	complete bool
}

var _ fasthttp.BodyWriterTo = (*twoParts)(nil)

func (*twoParts) SupportsBodyWriteTo() bool { return true }

// Read is here because SetBodyStream takes an io.Reader.
func (*twoParts) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// WriteTo returns no count, which fasthttp does not use for a chunked body.
func (b *twoParts) WriteTo(chunks io.Writer) (int64, error) {
	if err := b.send(chunks); err != nil {
		return 0, err
	}
	b.await()
	return 0, b.send(chunks)
}

func (b *twoParts) send(chunks io.Writer) error {
	line := encodePart(b.batch, b.complete)
	defer limits.PutBuffer(line)
	if err := b.conn.SetWriteDeadline(time.Now().Add(limits.SendTimeout)); err != nil {
		return err
	}
	_, err := chunks.Write(*line)
	return err
}

func (b *twoParts) await() {
	if !b.complete {
		<-b.answered
		b.complete = true
	}
}

// Close waits even if the client has gone, since the service holds the batch until then.
func (b *twoParts) Close() error {
	b.await()
	b.release()
	return nil
}
