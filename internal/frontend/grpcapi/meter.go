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
	streamBytes = 128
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

// meter watches a connection's bytes, and knows how many of the client's belong
// to messages that have begun and not ended. It judges nothing: the transport
// sees the same bytes, and drops a client that breaks the protocol.
type meter struct {
	// held is the size of all partial messages, and of the entries in open.
	held int
	// open has each stream on which the client may still send, with its partial
	// message. The transport discards the data of any other.
	open map[uint32]partial

	header frameHeader
	// What is left of the client's current frame: a padding length if padded, then
	// data bytes of its stream, then skip bytes of no interest.
	padded     bool
	data, skip int

	// The server's current frame, and what is left of it.
	sentHeader frameHeader
	sentSkip   int
}

// partial is a message on its way in.
type partial struct {
	prefix [prefixBytes]byte
	got    int // with the prefix
	begun  time.Time
}

func newMeter() meter { return meter{open: map[uint32]partial{}, skip: prefaceBytes} }

// observe takes the client's next bytes.
func (m *meter) observe(p []byte) {
	for len(p) > 0 {
		var n int
		switch {
		case m.padded:
			n, m.padded = 1, false
			m.skip = min(int(p[0]), m.data-1)
			m.data -= 1 + m.skip
			m.endData()
		case m.data > 0:
			n = min(m.data, len(p))
			m.data -= n
			m.observeData(p[:n])
			m.endData()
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

// observeSent takes the server's next bytes. When the server ends a call in the
// middle of a message, its reset is the only sign: the client just stops sending.
func (m *meter) observeSent(p []byte) {
	for len(p) > 0 {
		var n int
		var whole bool
		if m.sentSkip > 0 {
			n = min(m.sentSkip, len(p))
			m.sentSkip -= n
		} else if n, whole = m.sentHeader.fill(p); whole {
			m.sentSkip = m.sentHeader.length()
			if m.sentHeader.kind() == frameReset {
				m.forget(m.sentHeader.stream())
			}
		}
		p = p[n:]
	}
}

func (m *meter) beginFrame() {
	length, stream := m.header.length(), m.header.stream()
	if m.header.kind() == frameData {
		m.data, m.padded = length, length > 0 && m.header.has(flagPadded)
		m.endData()
		return
	}
	m.skip = length
	switch m.header.kind() {
	case frameHeaders:
		if m.forget(stream); !m.header.has(flagEndStream) {
			m.open[stream] = partial{}
			m.held += streamBytes
		}
	case frameReset:
		m.forget(stream)
	}
}

// endData forgets a stream after its last frame, even in the middle of a message.
func (m *meter) endData() {
	if m.data == 0 && m.header.has(flagEndStream) {
		m.forget(m.header.stream())
	}
}

func (m *meter) forget(stream uint32) {
	if message, ok := m.open[stream]; ok {
		m.held -= streamBytes + message.got
		delete(m.open, stream)
	}
}

func (m *meter) observeData(p []byte) {
	message, ok := m.open[m.header.stream()]
	if !ok {
		return
	}
	m.held -= message.got
	for len(p) > 0 {
		var n int
		if message.got < prefixBytes {
			n = copy(message.prefix[message.got:], p)
		} else {
			n = min(message.size()-message.got, len(p))
		}
		if message.got += n; message.got >= prefixBytes && message.got == message.size() {
			message = partial{}
		}
		p = p[n:]
	}
	if message.got > 0 && message.begun.IsZero() {
		message.begun = time.Now()
	}
	m.held += message.got
	m.open[m.header.stream()] = message
}

func (p *partial) size() int { return prefixBytes + int(binary.BigEndian.Uint32(p.prefix[1:])) }

// begunBefore reports whether a partial message is older than t.
func (m *meter) begunBefore(t time.Time) bool {
	for _, message := range m.open {
		if message.got > 0 && message.begun.Before(t) {
			return true
		}
	}
	return false
}
