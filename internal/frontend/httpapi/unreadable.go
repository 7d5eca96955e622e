package httpapi

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/submit"
)

// unreadable answers bytes that never became a request. Their route is not
// known, so it answers with an api.Result, whose fields include an api.Error's.
// It never quotes them, as they may hold a token.
func (s *Server) unreadable(ctx *fasthttp.RequestCtx, err error) {
	if !conn(ctx).Heard() {
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			answerPlainText(plain.Conn)
		}
		// A client's pool would take an answer to nothing for the next request's.
		conn(ctx).Close()
		return
	}
	var overflow *fasthttp.ErrSmallBuffer
	var timeout interface{ Timeout() bool }
	switch {
	case errors.As(err, &overflow):
		s.fail(ctx, true, api.Errorf(api.TooLarge, "the request's header is over %d bytes", maxHeaderBytes))
	case errors.Is(err, os.ErrDeadlineExceeded), errors.As(err, &timeout) && timeout.Timeout():
		answerInDoubt(ctx, errSlowRequest.Message)
	case conn(ctx).broken:
		answerInDoubt(ctx, errCutShort.Message)
	default:
		s.fail(ctx, true, api.Errorf(api.Malformed, "the request is not valid HTTP/1.1"))
	}
	s.stateEpoch(ctx)
	conn(ctx).Linger()
}

// answerInDoubt is for a request that was lost on the way with its header, in which a proxy may have told of an earlier copy.
func answerInDoubt(ctx *fasthttp.RequestCtx, cause string) {
	answerResult(ctx, &api.Result{
		Outcome: api.Unknown, Reason: api.TimedOut, RetryAfterMS: errSlowRequest.RetryAfterMS,
		Message: cause + "; this copy was not accepted, but a proxy may have sent another",
	})
}

// answerPlainText tells a client that sent no TLS handshake why it gets no further.
func answerPlainText(raw net.Conn) {
	var response fasthttp.Response
	result := submit.Failure(api.Errorf(api.Malformed, "this port takes TLS; use an https:// URL"))
	response.SetStatusCode(result.HTTPStatus())
	response.Header.SetContentType(typeJSON)
	response.SetConnectionClose()
	response.SetBody(append(appendResult(nil, &result), '\n'))
	_, _ = response.WriteTo(raw) // it fits the socket's empty buffer, and the connection closes either way
}

// panicLog takes fasthttp's complaints about connections, and keeps only the
// panics that it recovered. Clients cause the rest at will, and those quote
// malformed headers, tokens included, even with SecureErrorLogMessage.
type panicLog struct{ log *slog.Logger }

func (l panicLog) Printf(_ string, args ...any) {
	for _, arg := range args {
		if cause, ok := arg.(*fasthttp.ErrBodyStreamWritePanic); ok {
			l.log.Error("a read failed unexpectedly", "cause", cause)
		}
	}
}
