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

// workspace is the memory with which one core reads requests and writes answers in a round. It
// has no answer of its own for a request that is unusual or wrong, but leaves that to fasthttp.
type workspace struct {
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

func newWorkspace(s *Server) *workspace {
	const room = groupSize * maxHeaderBytes
	return &workspace{
		server: s, text: make([]byte, 0, room), decoded: make([]byte, 0, room),
		reader: bufio.NewReaderSize(nil, maxHeaderBytes), writer: bufio.NewWriter(nil),
	}
}

// submit reads a request from each connection, in groups for which the workspace has room.
func (w *workspace) submit(clients []*client) {
	for group := range slices.Chunk(clients, groupSize) {
		w.submitGroup(group)
	}
}

func (w *workspace) submitGroup(clients []*client) {
	w.text, w.decoded = w.text[:0], w.decoded[:0]
	for _, c := range clients {
		if c.abandoned && c.socket.Reset() {
			c.stage = ended
			continue
		}
		text, err := w.receive(c)
		switch {
		case len(text) == 0 && errors.Is(err, sockets.ErrEmpty):
			c.stage = resting
		case len(text) == 0:
			c.stage = ended
		case err != nil && w.take(c, text):
			c.stage, c.last = submitted, w.header.ConnectionClose() || !errors.Is(err, sockets.ErrEmpty)
		default:
			c.stage, c.unread = leaving, bytes.Clone(text)
		}
	}
	w.group.Submit(w.server.target)
}

// receive reads all that has arrived. Its error is nil only if there may be more.
func (w *workspace) receive(c *client) (text []byte, err error) {
	text, c.unread = append(w.text[len(w.text):], c.unread...), nil
	earlier := len(text)
	c.socket.BeginTurn()
	for err == nil && len(text) < maxHeaderBytes {
		var n int
		n, err = c.Conn.Read(text[len(text):maxHeaderBytes])
		text = text[:len(text)+n]
	}
	w.text = w.text[:len(w.text)+len(text)]
	// Once the text is full, TLS holds the rest of a large request, which is no waste.
	c.wasteful = c.wasteful || len(text) > earlier && len(text) < maxHeaderBytes && c.socket.TurnBytes() > len(text)-earlier+mostFraming
	return text, err
}

// take adds a request to the group, if text is exactly one plain write that can be judged at once.
func (w *workspace) take(c *client, text []byte) bool {
	s, h := w.server, &w.header
	w.source.Reset(text)
	w.reader.Reset(&w.source)
	if h.Read(w.reader) != nil || !isPlainWrite(h) || w.reader.Buffered() != h.ContentLength() ||
		w.uri.Parse(h.Host(), h.RequestURI()) != nil || s.checkLog(h, true) != nil {
		return false
	}
	named, cause := service.ParseEpoch(h.Peek(api.HeaderEpoch), nil)
	if cause != nil || s.target.CheckEpoch(named) != nil {
		return false
	}
	body, batch := text[len(text)-h.ContentLength():], submit.New(1)
	decoded := w.decoded[len(w.decoded):]
	if w.parser.run((*parser).single, body, decoded, batch) != nil || !s.target.Registered(&batch.Writes[0]) || attachReport(h, batch.Writes) != "" {
		batch.Release()
		return false
	}
	w.decoded = w.decoded[:len(w.decoded)+decodedBytes(len(body))]
	batch.SetEpoch(s.target, named)
	c.batch, c.proxy, batch.From = batch, proxyOf(h), c.Conn
	if c.abandoned {
		batch.Results[0] = submit.Failure(errAbandoned)
		c.onResult()
	} else {
		w.group.Add(batch, &s.Metrics.Acks, c.onResult)
	}
	return true
}

func (w *workspace) answer(clients []*client) {
	s, response := w.server, &w.response
	stopping := len(clients) > 0 && s.farewell.closes(true)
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
		if w.send(c.Conn) != nil || stopping || c.last {
			c.stage = ended
		}
	}
}

func (w *workspace) send(to io.Writer) error {
	w.writer.Reset(to)
	return errors.Join(w.response.Write(w.writer), w.writer.Flush())
}
