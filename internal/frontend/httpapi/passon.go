package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/bearer"
	"github.com/weirlog/weir/internal/frontend/limits"
)

var (
	// These are all the headers that mean anything to a validator, and to its client.
	passedUp   = []string{fasthttp.HeaderAuthorization, api.HeaderLog, api.HeaderEpoch, api.HeaderVersion, api.HeaderProxy, fasthttp.HeaderAcceptEncoding}
	passedDown = []string{fasthttp.HeaderContentType, fasthttp.HeaderContentEncoding, fasthttp.HeaderRetryAfter, fasthttp.HeaderWWWAuthenticate, api.HeaderEpoch, "X-Accel-Buffering"}

	errBrokenOff = hint.Errorf(api.TimedOut, hint.Moment, "the validator's answer to this edge broke off")
)

// passOnAllButWrites turns a validator's routes into an edge's.
func (s *Server) passOnAllButWrites() {
	s.prefixed = nil
	for path, r := range s.routes {
		switch {
		case r.writes, path == api.PathHealth, path == api.PathReady, path == api.PathMetrics:
		case strings.HasPrefix(path, "/v1/") && path != api.PathLab:
			reads := path == api.PathTail || path == api.PathRecords
			needsToken := r.role != "" && path != api.PathStatus // anybody may get a short one
			r.role, r.handle = "", func(ctx *fasthttp.RequestCtx) error { return s.passOn(ctx, reads, needsToken) }
		default: // it speaks of one validator
			delete(s.routes, path)
		}
	}
}

// passOn has a validator answer the request, and judge its token.
func (s *Server) passOn(ctx *fasthttp.RequestCtx, reads, needsToken bool) error {
	lease := s.Budget.Bytes.Lease()
	defer lease.Release()
	request, err := s.copyRequest(ctx, &lease)
	if err != nil {
		return err
	}
	quota := &s.Budget.Questions
	if reads {
		quota = s.Budget.ForReads(bearer.ShowsPass(authorization(ctx)))
	}
	if !quota.Take(1) {
		return limits.ErrPassOnLimit
	}
	response, err := s.validators.RoundTrip(request) //nolint:bodyclose // passedBody does
	if err != nil {
		quota.Give(1)
		return err
	}
	if needsToken && response.StatusCode == http.StatusOK {
		conn(ctx).Standing.Prove()
	}
	answer := &passedBody{stream: stream{running: s.running, conn: conn(ctx)}, body: response.Body, quota: quota}
	if size := response.ContentLength; size >= 0 && size <= copiedBytes {
		defer answer.Close()
		body := make([]byte, size)
		if _, err := io.ReadFull(response.Body, body); err != nil {
			return errBrokenOff
		}
		ctx.Response.SetBodyRaw(body)
	} else {
		answer.produce = answer.copyTo
		ctx.SetBodyStream(answer, chunked)
	}
	ctx.SetStatusCode(response.StatusCode)
	for _, name := range passedDown {
		if value := response.Header.Get(name); value != "" {
			ctx.Response.Header.Set(name, value)
		}
	}
	return nil
}

func (s *Server) copyRequest(ctx *fasthttp.RequestCtx, lease *limits.Lease) (*http.Request, error) {
	method, body := http.MethodGet, []byte(nil)
	if ctx.IsPost() {
		// The buffer is not recycled, as the transport may read it after it has returned.
		posted, err := readBody(ctx, lease)
		if err != nil {
			return nil, err
		}
		method, body = http.MethodPost, *posted.bytes
	}
	target := string(slices.Concat(ctx.Path(), []byte("?"), ctx.URI().QueryString()))
	request, err := http.NewRequestWithContext(s.running, method, target, bytes.NewReader(body))
	if err != nil {
		return nil, api.Errorf(api.Malformed, "the request's query is not valid in a URL")
	}
	for _, name := range passedUp {
		if value := ctx.Request.Header.Peek(name); len(value) > 0 {
			request.Header.Set(name, string(value))
		}
	}
	return request, nil
}

type passedBody struct {
	stream
	body  io.ReadCloser
	quota *limits.Quota
}

func (b *passedBody) copyTo(w io.Writer) error {
	_, err := io.Copy(w, b.body)
	return err
}

func (b *passedBody) Close() error {
	b.quota.Give(1)
	return b.body.Close()
}
