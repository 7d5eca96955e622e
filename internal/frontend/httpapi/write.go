package httpapi

import (
	"sync"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/submit"
)

// resultBytes is a guess at the length of one encoded result.
const resultBytes = 96

// exchange is the state of one write request, pooled so that it costs no
// allocation.
type exchange struct {
	lease  limits.Lease
	parser parser
	batch  *submit.Batch

	answered chan struct{}
	// firstPart closes when an edge gets one.
	firstPart chan struct{}
	// signal and releaseFunc are bound once, because binding allocates.
	signal, releaseFunc func()
}

var exchanges sync.Pool

func (s *Server) newExchange() *exchange {
	x, ok := exchanges.Get().(*exchange)
	if !ok {
		x = &exchange{answered: make(chan struct{}, 1)}
		x.signal, x.releaseFunc = func() { x.answered <- struct{}{} }, x.release
	}
	x.lease = s.Budget.Bytes.Lease()
	return x
}

func (x *exchange) release() {
	if x.batch != nil {
		x.batch.Release()
		x.batch = nil
	}
	x.lease.Release()
	exchanges.Put(x)
}

func (s *Server) write(ctx *fasthttp.RequestCtx) error {
	x := s.newExchange()
	defer x.release()
	if err := s.submit(ctx, x, false); err != nil {
		return err
	}
	<-x.answered
	setEpoch(&ctx.Response, x.batch.Epoch)
	answerResult(ctx, &x.batch.Results[0])
	c := conn(ctx)
	s.learn(c, x.batch.Results)
	c.lingers = true
	c.single = isPlainWrite(&ctx.Request.Header) && (x.batch.Results[0].Outcome != api.Invalid || c.Standing.Suspect()) && // only the rounds pace those
		len(ctx.Response.Header.Peek(api.HeaderOutboxError)) == 0
	return nil
}

// writeBatch may return before its answer is sent, so that releases the exchange.
func (s *Server) writeBatch(ctx *fasthttp.RequestCtx) error {
	x := s.newExchange()
	if err := s.submit(ctx, x, true); err != nil {
		x.release()
		return err
	}
	inParts := wantsParts(&ctx.Request.Header)
	if inParts && x.hasFirstPart() {
		setEpoch(&ctx.Response, x.batch.Epoch)
		answerInTwoParts(ctx, x)
		return nil
	}
	<-x.answered
	setEpoch(&ctx.Response, x.batch.Epoch)
	if allTurnedAway(x.batch.Results) {
		answerResult(ctx, &x.batch.Results[0])
		x.release()
		return nil
	}
	if inParts {
		answerBuffer(ctx, encodePart(x.batch, true), x.releaseFunc)
		ctx.SetContentType(api.TypeParts)
		return nil
	}
	if proxyOf(&ctx.Request.Header).resent {
		for i := range x.batch.Results {
			keepInDoubt(&x.batch.Results[i])
		}
	}
	answer := limits.GetBuffer(resultBytes * len(x.batch.Results))
	*answer = appendResults(*answer, x.batch.Results)
	answerBuffer(ctx, answer, x.releaseFunc)
	return nil
}

// submit reads, parses and submits the request. It frees the request's bytes
// before the wait for a commit begins.
func (s *Server) submit(ctx *fasthttp.RequestCtx, x *exchange, many bool) error {
	body, err := readBody(ctx, &x.lease)
	if err != nil {
		return err
	}
	defer body.free(&x.lease)
	text := body.text()
	decoded, err := newBuffer(&x.lease, decodedBytes(len(text)))
	if err != nil {
		return err
	}
	defer decoded.free(&x.lease)

	parse, most := (*parser).single, 1
	if many {
		parse, most = (*parser).batch, mostWrites(text)
	}
	if !x.lease.Grow(submit.Footprint(most)) {
		return limits.ErrBytes
	}
	x.batch = submit.New(most)
	if err := x.parser.run(parse, text, *decoded.bytes, x.batch); err != nil {
		return err
	}
	if problem := attachReport(&ctx.Request.Header, x.batch.Writes); problem != "" {
		ctx.Response.Header.Set(api.HeaderOutboxError, problem)
	}
	named, _ := service.ParseEpoch(ctx.Request.Header.Peek(api.HeaderEpoch), ctx.QueryArgs().Peek(api.ParamEpoch)) // checkAccess has passed it
	x.batch.SetEpoch(s.target, named)
	if x.batch.From = conn(ctx).Conn; many && s.validators != nil && wantsParts(&ctx.Request.Header) {
		x.firstPart = make(chan struct{})
		x.batch.OnFirstPart = func() { close(x.firstPart) }
	}
	x.batch.Submit(s.target, &s.Metrics.Acks, x.signal)
	return nil
}
