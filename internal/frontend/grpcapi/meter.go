package grpcapi

import (
	"encoding/binary"
	"time"
)

// The little of HTTP/2 (RFC 9113) and of gRPC's framing that a meter needs.
const (
	prefaceBytes     = 24
	frameHeaderBytes = 9
	frameData        = 0x0
	frameHeaders     = 0x1
	frameReset       = 0x3
	flagEndStream    = 0x1
	flagPadded       = 0x8
	// A message starts with a compression flag and its length.
	prefixBytes = 5

	// streamBytes is charged for keeping track of one stream.
	streamBytes = 256
	// answerBytes is about what the transport spends on queueing one message.
	answerBytes = 256
)

// frameHeader gathers the header of a frame, however its bytes are cut up.
type frameHeader struct {
	bytes  [frameHeaderBytes]byte
	filled int
}

// fill takes bytes from p, and reports whether they completed the header.
func (h *frameHeader) fill(p []byte) (n int, whole bool) {
	n = copy(h.bytes[h.filled:], p)
	h.filled = (h.filled + n) % frameHeaderBytes
	return n, h.filled == 0
}

func (h *frameHeader) length() int        { return int(binary.BigEndian.Uint32(h.bytes[:]) >> 8) }
func (h *frameHeader) kind() byte         { return h.bytes[3] }
func (h *frameHeader) has(flag byte) bool { return h.bytes[4]&flag != 0 }
func (h *frameHeader) stream() uint32     { return binary.BigEndian.Uint32(h.bytes[5:]) &^ (1 << 31) }

// meter watches a connection's bytes, and knows how much the transport holds for
// each stream. It judges nothing: the transport sees the same bytes, and drops a
// client that breaks the protocol.
type meter struct {
	// held is the size of every stream that has a user, and of the buffers on their way out.
	held int
	// open has each stream that the transport still keeps, which it does until the
	// call's last frame has been written. It discards the data of any other.
	open map[uint32]*stream

	header frameHeader
	// What is left of the client's current frame: a padding length if padded, then
	// data bytes of its stream, then skip bytes of no interest.
	padded     bool
	data, skip int

	// The server's current frame, and what is left of it.
	sentHeader frameHeader
	sentSkip   int
}

// stream is what one call costs, from its first frame until it has no user.
type stream struct {
	partial
	frames frames
	// untaken is the whole messages that the handler has not taken, and unsent the
	// answers that are too small to be charged by their buffers.
	untaken, unsent int
	// users counts the transport and the handler, either of which may let go first.
	users int
	// onEnd may be nil.
	onEnd func()
}

// partial is a message on its way in.
type partial struct {
	prefix [prefixBytes]byte
	got    int // with the prefix
	begun  time.Time
}

func newMeter() meter { return meter{open: map[uint32]*stream{}, skip: prefaceBytes} }

// add changes one of a stream's counts, which never falls below zero.
func (m *meter) add(s *stream, count *int, n int) {
	if n = max(n, -*count); s.users > 0 {
		*count += n
		m.held += n
	}
}

// take notes that the handler has taken a message of some size, with its prefix.
func (m *meter) take(s *stream, size int) {
	if m.add(s, &s.untaken, -size); s.users > 0 {
		m.held -= s.frames.free(size)
	}
}

// use adds a user to a stream, unless it has ended.
func (m *meter) use(s *stream) {
	if s.users > 0 {
		s.users++
	}
}

func (m *meter) letGo(s *stream) {
	if s.users == 0 {
		return
	}
	if s.users--; s.users == 0 {
		m.held -= streamBytes + s.got + s.untaken + s.unsent + s.frames.overhead
		if s.onEnd != nil {
			s.onEnd()
		}
	}
}

// observe takes the client's next bytes.
func (m *meter) observe(p []byte) {
	for len(p) > 0 {
		var n int
		switch {
		case m.padded:
			n, m.padded = 1, false
			m.skip = min(int(p[0]), m.data-1)
			m.data -= 1 + m.skip
			m.beginData()
		case m.data > 0:
			n = min(m.data, len(p))
			m.data -= n
			m.observeData(p[:n])
		case m.skip > 0:
			n = min(m.skip, len(p))
			m.skip -= n
		default:
			var whole bool
			if n, whole = m.header.fill(p); whole {
				m.beginFrame()
			}
		}
		p = p[n:]
	}
}

// observeSent takes the server's next bytes.
func (m *meter) observeSent(p []byte) {
	for len(p) > 0 {
		var n int
		var whole bool
		if m.sentSkip > 0 {
			n = min(m.sentSkip, len(p))
			m.sentSkip -= n
		} else if n, whole = m.sentHeader.fill(p); whole {
			m.sentSkip = m.sentHeader.length()
			m.beginSentFrame()
		}
		p = p[n:]
	}
}

func (m *meter) beginSentFrame() {
	h := &m.sentHeader
	if h.kind() == frameReset || h.kind() == frameHeaders && h.has(flagEndStream) {
		m.forget(h.stream())
	} else if s := m.open[h.stream()]; s != nil && h.kind() == frameData {
		m.add(s, &s.unsent, -(answerBytes + h.length()))
	}
}

func (m *meter) beginFrame() {
	length, id := m.header.length(), m.header.stream()
	if m.header.kind() == frameData {
		if m.data, m.padded = length, length > 0 && m.header.has(flagPadded); !m.padded {
			m.beginData()
		}
		return
	}
	m.skip = length
	switch kind := m.header.kind(); {
	case kind == frameHeaders && m.open[id] == nil:
		m.open[id] = &stream{users: 1}
		m.held += streamBytes
	case kind == frameReset:
		m.forget(id)
	}
}

// beginData charges a frame's overhead, once it is known how much of it is data. The transport keeps no empty frame.
func (m *meter) beginData() {
	if s := m.open[m.header.stream()]; s != nil && m.data > 0 {
		m.held += s.frames.keep(m.header.length(), m.data, s.got >= prefixBytes && s.got+m.data <= s.size())
	}
}

func (m *meter) forget(id uint32) {
	if s := m.open[id]; s != nil {
		delete(m.open, id)
		m.letGo(s)
	}
}

func (m *meter) observeData(p []byte) {
	s := m.open[m.header.stream()]
	if s == nil {
		return
	}
	m.held += len(p)
	for len(p) > 0 {
		var n int
		if s.got < prefixBytes {
			n = copy(s.prefix[s.got:], p)
		} else {
			n = min(s.size()-s.got, len(p))
		}
		if s.got += n; s.got >= prefixBytes && s.got == s.size() {
			s.untaken, s.partial = s.untaken+s.got, partial{}
		}
		p = p[n:]
	}
	if s.got > 0 && s.begun.IsZero() {
		s.begun = time.Now()
	}
}

func (p *partial) size() int { return prefixBytes + int(binary.BigEndian.Uint32(p.prefix[1:])) }

// begunBefore reports whether a partial message is older than t.
func (m *meter) begunBefore(t time.Time) bool {
	for _, s := range m.open {
		if s.got > 0 && s.begun.Before(t) {
			return true
		}
	}
	return false
}
