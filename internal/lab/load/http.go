package load

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"strconv"

	"github.com/segmentio/encoding/json"
	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
)

const maxAnswerBytes = 8 << 20

// codec turns requests into HTTP and answers into results, in buffers that it reuses.
type codec struct {
	scribe     scribe
	body, wire []byte

	source   bytes.Reader
	reader   bufio.Reader
	response fasthttp.Response
	batch    api.BatchResult
}

// encode signs a request. The bytes are valid until the next call.
func (c *codec) encode(r *request, host string) []byte {
	writes, path := c.scribe.sign(r), api.PathWrite
	if len(writes) == 1 {
		c.body = appendWrite(c.body[:0], &writes[0])
	} else {
		path = api.PathWrites
		c.body = append(c.body[:0], `{"writes":[`...)
		for i := range writes {
			c.body = append(appendWrite(c.body, &writes[i]), ',')
		}
		c.body = append(c.body[:len(c.body)-1], "]}"...)
	}
	wire := append(append(c.wire[:0], "POST "...), path...)
	wire = append(append(wire, " HTTP/1.1\r\nHost: "...), host...)
	if writes[0].Outbox.Given {
		wire = writes[0].Outbox.AppendHeader(append(wire, "\r\n"+api.HeaderOutbox+": "...))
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
	dst = base64.StdEncoding.AppendEncode(append(dst, `","payload":"`...), w.Payload)
	dst = base64.StdEncoding.AppendEncode(append(dst, `","signature":"`...), w.Signature)
	return append(dst, `"}`...)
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
	if len(r.writes) == 1 || c.response.StatusCode() != fasthttp.StatusOK {
		result := &r.results[0]
		if _, err := json.Parse(c.response.Body(), result, json.ZeroCopy); err != nil {
			*result = proxyError
		}
		normalize(result)
		r.finishAll(*result)
		return
	}
	c.batch.Results = r.results[:0]
	if _, err := json.Parse(c.response.Body(), &c.batch, json.ZeroCopy); err != nil || len(c.batch.Results) != len(r.results) {
		r.finishAll(proxyError)
		return
	}
	copy(r.results, c.batch.Results)
	for i := range r.results {
		normalize(&r.results[i])
	}
	r.finish()
}

func normalize(result *api.Result) {
	switch result.Outcome {
	case api.Committed, api.Refused, api.Unknown, api.Invalid:
	default:
		*result = proxyError
	}
}
