package httpapi

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/sockets"
	"github.com/weirlog/weir/internal/frontend/submit"
)

// maxPlainBody is the largest write that the rounds take. With its header, it fits in maxHeaderBytes.
const maxPlainBody = 4 << 10

var errAbandoned = hint.Errorf(api.OverCapacity, hint.Moment, "this validator's cores are too busy, and the client has closed its side of the connection")

// isPlainWrite reports whether a request is of the one kind that the rounds serve.
func isPlainWrite(h *fasthttp.RequestHeader) bool {
	return h.IsPost() && string(h.RequestURI()) == api.PathWrite && h.IsHTTP11() &&
		h.ContentLength() > 0 && h.ContentLength() <= maxPlainBody && len(h.Peek(fasthttp.HeaderExpect)) == 0 &&
		len(h.Host()) > 0 && bytes.IndexByte(h.Host(), '@') < 0
}

// pending is what is kept of a request between its submission and its answer.
type pending struct {
	batch    *submit.Batch
	proxy    proxy
	onResult func()
	// last is whether the client will send nothing after the request.
	last bool
}

// desk is the memory with which one core reads requests and writes answers in a round. It
// has no answer of its own for a request that is unusual or wrong, but leaves that to fasthttp.
type desk struct {
	server *Server
	// text and decoded hold a group's requests until they have been submitted.
	text, decoded []byte
	group         submit.Group
	parser        parser

	source   bytes.Reader
	reader   *bufio.Reader
	header   fasthttp.RequestHeader
	uri      fasthttp.URI
	writer   *bufio.Writer
	response fasthttp.Response
}

func newDesk(s *Server) *desk {
	const room = groupSize * maxHeaderBytes
	return &desk{
		server: s, text: make([]byte, 0, room), decoded: make([]byte, 0, room),
		reader: bufio.NewReaderSize(nil, maxHeaderBytes), writer: bufio.NewWriter(nil),
	}
}

// submit reads a request from each connection, in groups for which the desk has room.
func (d *desk) submit(clients []*client) {
	for group := range slices.Chunk(clients, groupSize) {
		d.submitGroup(group)
	}
}

func (d *desk) submitGroup(clients []*client) {
	d.text, d.decoded = d.text[:0], d.decoded[:0]
	for _, c := range clients {
		text, err := d.receive(c)
		switch {
		case len(text) == 0 && errors.Is(err, sockets.ErrEmpty):
			c.stage = resting
		case len(text) == 0:
			c.stage = ended
		case err != nil && d.take(c, text):
			c.stage, c.last = submitted, d.header.ConnectionClose() || !errors.Is(err, sockets.ErrEmpty)
		default:
			c.stage, c.unread = leaving, bytes.Clone(text)
		}
	}
	d.group.Submit(d.server.target)
}

// receive reads all that has arrived. Its error is nil only if there may be more.
func (d *desk) receive(c *client) (text []byte, err error) {
	text, c.unread = append(d.text[len(d.text):], c.unread...), nil
	for err == nil && len(text) < maxHeaderBytes {
		var n int
		n, err = c.Conn.Read(text[len(text):maxHeaderBytes])
		text = text[:len(text)+n]
	}
	d.text = d.text[:len(d.text)+len(text)]
	return text, err
}

// take adds a request to the group, if text is exactly one plain write that can be judged at once.
func (d *desk) take(c *client, text []byte) bool {
	s, h := d.server, &d.header
	d.source.Reset(text)
	d.reader.Reset(&d.source)
	if h.Read(d.reader) != nil || !isPlainWrite(h) || d.reader.Buffered() != h.ContentLength() ||
		d.uri.Parse(h.Host(), h.RequestURI()) != nil || s.checkLog(h, true) != nil {
		return false
	}
	named, cause := service.ParseEpoch(h.Peek(api.HeaderEpoch), nil)
	if cause != nil || s.target.CheckEpoch(named) != nil {
		return false
	}
	body, batch := text[len(text)-h.ContentLength():], submit.New(1)
	decoded := d.decoded[len(d.decoded):]
	if d.parser.run((*parser).single, body, decoded, batch) != nil || !s.target.Registered(&batch.Writes[0]) || attachReport(h, batch.Writes) != "" {
		batch.Release()
		return false
	}
	d.decoded = d.decoded[:len(d.decoded)+decodedBytes(len(body))]
	batch.SetEpoch(s.target, named)
	c.batch, c.proxy, batch.From = batch, proxyOf(h), c.Conn
	if c.abandoned {
		batch.Results[0] = submit.Failure(errAbandoned)
		c.onResult()
	} else {
		d.group.Add(batch, &s.Metrics.Acks, c.onResult)
	}
	return true
}

func (d *desk) answer(clients []*client) {
	s, response := d.server, &d.response
	stopping := s.running.Err() != nil
	for _, c := range clients {
		s.learn(c, c.batch.Results)
		response.Header.Reset()
		setResult(response, c.proxy, &c.batch.Results[0])
		setEpoch(response, c.batch.Epoch)
		c.batch.Release()
		c.batch, c.stage = nil, resting
		if stopping || c.last {
			response.SetConnectionClose()
		}
		if d.send(c.Conn) != nil || stopping || c.last {
			c.stage = ended
		}
	}
}

func (d *desk) send(to io.Writer) error {
	d.writer.Reset(to)
	return errors.Join(d.response.Write(d.writer), d.writer.Flush())
}
