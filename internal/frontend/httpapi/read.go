package httpapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint/recordjson"
	"github.com/weirlog/weir/internal/frontend/bearer"
	"github.com/weirlog/weir/internal/frontend/feed"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
)

func (s *Server) lookup(ctx *fasthttp.RequestCtx) error {
	q := newQuery(ctx, "gateway", "id", "min_position", api.ParamEpoch)
	gateway, start := q.name("gateway"), q.start(&ctx.Request.Header)
	id, problem := parseID(q.text("id"))
	if problem != "" {
		q.fail("id", problem)
	}
	if q.err != nil {
		return q.err
	}
	record, err := service.Lookup(s.running, s.svc, gateway, id, start)
	// The validator may have learnt meanwhile that the token was removed.
	if err = cmp.Or(bearer.Authorize(s.svc, authorization(ctx), api.RoleRead), err); err != nil {
		return err
	}
	return s.answerRecord(ctx, &record)
}

func (s *Server) lookupOwn(ctx *fasthttp.RequestCtx) error {
	lease := s.Budget.Bytes.Lease()
	defer lease.Release()
	var request api.OwnLookup
	if err := decodeBody(ctx, &lease, &request); err != nil {
		return err
	}
	record, err := s.svc.LookupOwn(s.running, &request)
	if err != nil {
		return err
	}
	return s.answerRecord(ctx, &record)
}

func (s *Server) answerRecord(ctx *fasthttp.RequestCtx, record *api.Record) error {
	size := 512 + base64.StdEncoding.EncodedLen(len(record.Payload))
	return s.answerCharged(ctx, typeJSON, size, func() []byte { return append(new(recordjson.Encoder).Append(make([]byte, 0, size), record), '\n') })
}

// forReaders is the handler of a page or a tail.
func (s *Server) forReaders(serve func(*fasthttp.RequestCtx, bearer.Reader) error) func(*fasthttp.RequestCtx) error {
	return func(ctx *fasthttp.RequestCtx) error {
		who, err := bearer.AuthorizeReader(s.svc, authorization(ctx))
		if err != nil {
			return err
		}
		conn(ctx).Standing.Prove()
		return serve(ctx, who)
	}
}

// records reads its first piece before it answers, so that a failure gets its
// status. One that comes later only shortens the page, and meets the next read.
func (s *Server) records(ctx *fasthttp.RequestCtx, who bearer.Reader) error {
	q := newQuery(ctx, append([]string{api.ParamCursor, "from", api.ParamEpoch, "limit", "min_position"}, api.FilterParams...)...)
	request := feed.Request{Token: who.Token, Owner: who.Owner, Start: q.start(&ctx.Request.Header), Filter: q.filter()}
	limit := q.number("limit", api.MaxPageRecords)
	if q.err != nil {
		return q.err
	}
	var encoder recordjson.Encoder
	empty := true
	request.Encode = func(piece []byte, r *api.Record) []byte {
		if !empty {
			piece = append(piece, ',')
		}
		empty = false
		return encoder.Append(piece, r)
	}
	reader, err := feed.Open(s.running, s.svc, s.Budget, request)
	if err != nil {
		return err
	}
	reader.StartPage(int(limit))
	piece := reader.NewBuffer()
	*piece = append(*piece, `{"records":[`...)
	opening := len(*piece)
	more, err := reader.AppendPage(s.running, piece)
	if err != nil && len(*piece) == opening { // the reader may have taken back what it had encoded
		limits.PutBuffer(piece)
		reader.Close()
		return err
	}
	if !more {
		*piece = appendPageEnd(*piece, reader)
		if agreeToCompress(ctx) {
			defer limits.PutBuffer(piece)
			piece = compressed(*piece)
		}
		answerBuffer(ctx, piece, reader.Close)
		return nil
	}

	s.answerStream(ctx, typeJSON, reader, func(w io.Writer) error {
		defer limits.PutBuffer(piece)
		for more {
			if _, err := w.Write(*piece); err != nil {
				return err
			}
			*piece = (*piece)[:0]
			more, _ = reader.AppendPage(s.running, piece)
		}
		_, err := w.Write(appendPageEnd(*piece, reader))
		return err
	})
	return nil
}

func appendPageEnd(dst []byte, reader *feed.Reader) []byte {
	return appendProgress(append(dst, "],"...), reader)
}

// appendProgress ends an object, and its line, with how far the reader has looked.
func appendProgress(dst []byte, reader *feed.Reader) []byte {
	dst = strconv.AppendUint(append(dst, `"next":`...), reader.Next, 10)
	dst = strconv.AppendUint(append(dst, `,"last":`...), reader.Last, 10)
	dst = appendCursor(dst, reader.Cursor())
	undated, unknown, _ := reader.TakeUndated()
	if unknown {
		dst = append(dst, `,"undated_unknown":true`...)
	}
	if undated > 0 {
		dst = strconv.AppendUint(append(dst, `,"undated":`...), undated, 10)
	}
	return append(dst, "}\n"...)
}

func (s *Server) tail(ctx *fasthttp.RequestCtx, who bearer.Reader) error {
	var reader *feed.Reader
	var told uint64 // of the log's end
	var encoder recordjson.Encoder
	q := newQuery(ctx, append([]string{api.ParamCursor, "from", api.ParamEpoch, "min_position"}, api.FilterParams...)...)
	request := feed.Request{
		Token: who.Token, Owner: who.Owner, Start: q.start(&ctx.Request.Header), Filter: q.filter(),
		Encode: func(piece []byte, r *api.Record) []byte {
			line := *r
			line.Cursor = reader.CursorAfter(r)
			if !reader.Filtered() && reader.Last > max(told, r.Position) {
				line.Last, told = reader.Last, reader.Last
			}
			return append(encoder.Append(piece, &line), '\n')
		},
	}
	if q.err != nil {
		return q.err
	}
	reader, err := feed.Open(s.running, s.svc, s.Budget, request)
	if err != nil {
		return err
	}
	first, err := reader.Piece(s.running)
	if err != nil {
		reader.Close()
		return err
	}

	ctx.Response.Header.Set("X-Accel-Buffering", "no") // or nginx would hold records back
	s.answerStream(ctx, typeNDJSON, reader, func(w io.Writer) error {
		sender := pieceSender{w: w}
		send := func(piece *[]byte) error {
			if reader.Filtered() {
				*piece = appendProgress(append(*piece, '{'), reader)
			} else if len(*piece) == 0 {
				*piece = append(*piece, '\n')
			}
			return sender.send(piece, reader.Behind())
		}
		if err := send(first); err != nil {
			return err
		}
		err := reader.Follow(s.running, send)
		err = cmp.Or(sender.wait(), err)
		if cause, ok := errors.AsType[*api.Error](err); ok {
			_, err = w.Write(append(appendError([]byte(`{"error":`), cause), "}\n"...))
		}
		return err
	})
	return nil
}

// answerStream answers with what produce writes, a chunk for each call, and
// then closes reader.
func (s *Server) answerStream(ctx *fasthttp.RequestCtx, contentType string, reader *feed.Reader, produce func(io.Writer) error) {
	ctx.SetContentType(contentType)
	if plain := produce; agreeToCompress(ctx) {
		produce = func(w io.Writer) error { return plain(compressing{w}) }
	}
	ctx.SetBodyStream(&stream{running: s.running, conn: conn(ctx), reader: reader, produce: produce}, chunked)
}

// stream is a body that fasthttp has write itself, on the connection's own
// goroutine. SetBodyStreamWriter would add a goroutine, a pipe and two copies.
type stream struct {
	running context.Context
	conn    *client
	reader  *feed.Reader
	produce func(io.Writer) error
	chunks  io.Writer
}

var _ fasthttp.BodyWriterTo = (*stream)(nil)

func (*stream) SupportsBodyWriteTo() bool { return true }

// Read is here because SetBodyStream takes an io.Reader.
func (*stream) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// WriteTo returns no count, which fasthttp does not use for a chunked body.
func (s *stream) WriteTo(chunks io.Writer) (int64, error) {
	s.chunks = chunks
	defer context.AfterFunc(s.running, func() { _ = s.conn.SetWriteDeadline(time.Now().Add(limits.Farewell)) })()
	return 0, s.produce(s)
}

// A large chunk leaves in one system call. That takes a second buffer, so only a few streams may do it at once.
const leastJoinedBytes = 64 << 10

var joins = semaphore.NewWeighted(8)

// Write gives each chunk its own deadline: a stream may last, but not stall.
func (s *stream) Write(chunk []byte) (int, error) {
	patience := limits.SendTimeout
	if s.running.Err() != nil {
		patience = limits.Farewell
	}
	if err := s.conn.SetWriteDeadline(time.Now().Add(patience)); err != nil {
		return 0, err
	}
	if len(chunk) < leastJoinedBytes || s.conn.socket == nil || !joins.TryAcquire(1) {
		return s.chunks.Write(chunk)
	}
	defer joins.Release(1)
	buffer := limits.GetBuffer(len(chunk))
	defer limits.PutBuffer(buffer)
	return len(chunk), s.conn.socket.Join(buffer, func() error {
		_, err := s.chunks.Write(chunk)
		return err
	})
}

func (s *stream) Close() error {
	s.reader.Close()
	return nil
}
