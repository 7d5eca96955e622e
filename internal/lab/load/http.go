package load

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"slices"
	"strconv"

	"github.com/segmentio/asm/base64"
	"github.com/segmentio/encoding/json"
	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/writepb"
)

const maxAnswerBytes = 8 << 20

// codec turns requests into HTTP and answers into results, in buffers that it reuses.
type codec struct {
	signer     signer
	body, wire []byte

	source   bytes.Reader
	reader   bufio.Reader
	response fasthttp.Response
	batch    api.BatchResult
	last     texts
}

// encode signs a request. The bytes are valid until the next call.
func (c *codec) encode(r *request, host string) []byte {
	first, path := c.signer.sign(r, 0), api.PathWrite
	report := first.Outbox
	if r.single() {
		c.body = appendWrite(c.body[:0], first)
	} else {
		path = api.PathWrites
		c.body = appendWrite(append(c.body[:0], `{"writes":[`...), first)
		for i := 1; i < len(r.writes); i++ {
			c.body = appendWrite(append(c.body, ','), c.signer.sign(r, i))
		}
		if c.body = append(c.body, ']'); r.ordered() {
			c.body, _ = json.Append(append(c.body, `,"order":`...), &r.link.Order, 0) // an Order always encodes
		}
		c.body = append(c.body, '}')
	}
	wire := append(append(c.wire[:0], "POST "...), path...)
	wire = append(append(wire, " HTTP/1.1\r\nHost: "...), host...)
	if report.Given {
		wire = report.AppendHeader(append(wire, "\r\n"+api.HeaderOutbox+": "...))
	}
	wire = append(wire, "\r\nContent-Type: application/json\r\nContent-Length: "...)
	wire = append(strconv.AppendInt(wire, int64(len(c.body)), 10), "\r\n\r\n"...)
	c.wire = append(wire, c.body...)
	return c.wire
}

// appendWrite is json.Marshal without its garbage. No valid name needs escaping.
func appendWrite(dst []byte, w *api.Write) []byte {
	dst = append(append(dst, `{"gateway":"`...), w.Gateway...)
	dst = hex.AppendEncode(append(dst, `","id":"`...), w.ID[:4])
	for _, part := range [...][]byte{w.ID[4:6], w.ID[6:8], w.ID[8:10], w.ID[10:]} {
		dst = hex.AppendEncode(append(dst, '-'), part)
	}
	dst = appendBase64(append(dst, `","payload":"`...), w.Payload)
	if len(w.Signature) > 0 {
		dst = appendBase64(append(dst, `","signature":"`...), w.Signature)
	}
	if b := &w.Bundle; b.Count > 0 {
		dst = strconv.AppendUint(append(dst, `","bundle":{"count":`...), uint64(b.Count), 10)
		return append(appendBase64(append(dst, `,"seed":"`...), b.Seed[:]), `"}}`...)
	}
	return append(dst, `"}`...)
}

func appendBase64(dst, data []byte) []byte {
	size := base64.StdEncoding.EncodedLen(len(data))
	dst = slices.Grow(dst, size)[:len(dst)+size]
	base64.StdEncoding.Encode(dst[len(dst)-size:], data)
	return dst
}

// parse reports whether the bytes hold a whole answer.
func (c *codec) parse(answer []byte) bool {
	c.source.Reset(answer)
	c.reader.Reset(&c.source)
	return c.response.ReadLimitBody(&c.reader, maxAnswerBytes) == nil
}

// finish gives a request the results in the answer just parsed. An answer that
// is not a validator's, such as a proxy's 502 or 504, leaves the outcome unknown.
func (c *codec) finish(r *request) {
	resent := string(c.response.Header.Peek(api.HeaderProxy)) == api.ProxyResent
	for i := range r.writes {
		r.writes[i].Resent = resent
	}
	if r.single() || c.response.StatusCode() != fasthttp.StatusOK {
		c.batch.Results = append(c.batch.Results[:0], api.Result{})
		if _, err := json.Parse(c.response.Body(), &c.batch.Results[0], json.ZeroCopy); err != nil {
			c.batch.Results[0] = proxyError
		}
	} else {
		c.batch.Results = append(c.batch.Results[:0], make([]api.Result, len(r.writes))...)[:0] // Parse does not clear them
		if _, err := json.Parse(c.response.Body(), &c.batch, json.ZeroCopy); err != nil || len(c.batch.Results) != len(r.writes) {
			c.batch.Results = append(c.batch.Results[:0], proxyError)
		}
	}
	for i := range c.batch.Results {
		c.normalize(&c.batch.Results[i])
	}
	r.finish(c.batch.Results)
}

// normalize also frees the result from the answer's buffer.
func (c *codec) normalize(r *api.Result) {
	outcomes := [...]api.Outcome{api.Committed, api.Refused, api.Unknown, api.Invalid}
	at := slices.Index(outcomes[:], r.Outcome)
	if at < 0 {
		*r = proxyError
		return
	}
	r.Outcome, r.Reason, r.Scope = outcomes[at], api.Reason(writepb.Reuse(&c.last.reason, r.Reason)), api.Scope(writepb.Reuse(&c.last.scope, r.Scope))
	r.Field, r.Message = writepb.Reuse(&c.last.field, r.Field), writepb.Reuse(&c.last.message, r.Message)
}

// single reports whether the request takes the route for one write.
func (r *request) single() bool { return len(r.writes) == 1 && !r.ordered() }
