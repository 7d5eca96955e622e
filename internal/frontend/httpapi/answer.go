package httpapi

import (
	"bytes"
	"errors"
	"net/http"

	"github.com/segmentio/encoding/json"
	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/submit"
)

const (
	typeJSON   = "application/json"
	typeNDJSON = "application/x-ndjson"
	typeBytes  = "application/octet-stream"

	// copiedBytes is the largest answer to copy into fasthttp's buffer, which a
	// connection keeps, at its greatest size, for as long as it is open.
	copiedBytes = 4 << 10

	// reasonInternal is the reason of an error that breaks the service's contract.
	reasonInternal api.Reason = "internal"
)

// fail answers with an error: as an api.Result on a write route.
func (s *Server) fail(ctx *fasthttp.RequestCtx, writes bool, err error) {
	if length := ctx.Request.Header.ContentLength(); length > prefetchBytes || length == chunked {
		// The rest of the body may be unread, and is not worth waiting for.
		ctx.SetConnectionClose()
		conn(ctx).Linger()
	}
	cause := s.apiError(err)
	if writes {
		result := submit.Failure(cause)
		answerResult(ctx, &result)
		return
	}
	if string(ctx.Path()) == api.PathAdmin && proxyOf(&ctx.Request.Header).resent {
		cause = keepCommandInDoubt(cause)
	}
	status := cause.HTTPStatus()
	setStatus(&ctx.Response, status, cause.RetryAfterMS)
	if status == http.StatusUnauthorized {
		ctx.Response.Header.Set(fasthttp.HeaderWWWAuthenticate, "Bearer")
	}
	ctx.SetContentType(typeJSON)
	ctx.SetBody(append(appendError(nil, cause), '\n'))
}

func (s *Server) apiError(err error) *api.Error {
	if cause, ok := errors.AsType[*api.Error](err); ok {
		return cause
	}
	s.failures.Do(func() { s.Log.Error("a request failed unexpectedly", "cause", err) })
	return api.Errorf(reasonInternal, "the validator failed; its log has the cause")
}

// setStatus adds Retry-After to the statuses that invite a retry.
func setStatus(response *fasthttp.Response, status int, retryAfterMS int64) {
	response.SetStatusCode(status)
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		setNumber(response, fasthttp.HeaderRetryAfter, uint64(max(1, (retryAfterMS+999)/1000)))
	}
}

func answerResult(ctx *fasthttp.RequestCtx, result *api.Result) {
	setResult(&ctx.Response, proxyOf(&ctx.Request.Header), result)
}

func setResult(response *fasthttp.Response, via proxy, result *api.Result) {
	if via.resent {
		keepInDoubt(result)
	}
	setStatus(response, statusFor(via, result), result.RetryAfterMS)
	response.Header.SetContentType(typeJSON)
	response.SwapBody(append(appendResult(response.SwapBody(nil)[:0], result), '\n'))
}

// answerJSON is for the routes that are not hot.
func (s *Server) answerJSON(ctx *fasthttp.RequestCtx, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.answerBytes(ctx, typeJSON, append(body, '\n'))
}

// answerBytes charges a large answer for as long as it waits for the client, or refuses it.
func (s *Server) answerBytes(ctx *fasthttp.RequestCtx, contentType string, body []byte) error {
	return s.answerCharged(ctx, contentType, cap(body), func() []byte { return body })
}

// answerCharged is answerBytes for a body that is not made unless there is room for its size.
func (s *Server) answerCharged(ctx *fasthttp.RequestCtx, contentType string, size int, build func() []byte) error {
	ctx.SetContentType(contentType)
	if size <= limits.Allowance {
		ctx.Response.SetBodyRaw(build())
		return nil
	}
	lease := s.Budget.Bytes.Lease()
	if !lease.Grow(size) {
		return limits.ErrBytes
	}
	body := build()
	ctx.SetBodyStream(&chargedBody{bytes.NewReader(body), lease}, len(body))
	return nil
}

type chargedBody struct {
	*bytes.Reader
	lease limits.Lease
}

func (b *chargedBody) Close() error {
	b.lease.Release()
	return nil
}

// answerBuffer answers with a pooled buffer. It recycles that, and calls sent,
// once the client has the answer or has gone.
func answerBuffer(ctx *fasthttp.RequestCtx, body *[]byte, sent func()) {
	ctx.SetContentType(typeJSON)
	if len(*body) <= copiedBytes {
		ctx.SetBody(*body)
		limits.PutBuffer(body)
		sent()
		return
	}
	ctx.SetBodyStream(&pooledBody{bytes.NewReader(*body), body, sent}, len(*body))
}

type pooledBody struct {
	*bytes.Reader
	buffer *[]byte
	sent   func()
}

func (b *pooledBody) Close() error {
	limits.PutBuffer(b.buffer)
	b.sent()
	return nil
}

// clip shortens a client's text for an error message.
func clip(text []byte) string {
	if len(text) > api.MaxNameBytes {
		return string(text[:api.MaxNameBytes]) + "..."
	}
	return string(text)
}
