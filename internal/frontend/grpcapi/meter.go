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
	frameReset       = 0x3
	flagEndStream    = 0x1
	flagPadded       = 0x8
	// A message starts with a compression flag and its length.
	prefixBytes = 5

	// partialBytes is charged for keeping track of one partial message.
	partialBytes = 128
)

// meter watches the bytes that a client sends, and knows how many belong to
// messages that have begun and not ended. It judges nothing: the transport sees
// the same bytes, and drops a client that breaks the protocol.
type meter struct {
	// held is the size of all partial messages.
	held     int
	partials map[uint32]partial

	header [frameHeaderBytes]byte
	filled int
	// What is left of the current frame: a padding length if padded, then data
	// bytes of its stream, then skip bytes of no interest.
	padded     bool
	data, skip int
}

// partial is a message on its way in.
type partial struct {
	prefix [prefixBytes]byte
	got    int // with the prefix
	begun  time.Time
}

func newMeter() meter { return meter{partials: map[uint32]partial{}, skip: prefaceBytes} }

func (m *meter) stream() uint32 { return binary.BigEndian.Uint32(m.header[5:]) &^ (1 << 31) }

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
			n = copy(m.header[m.filled:], p)
			if m.filled += n; m.filled == frameHeaderBytes {
				m.filled = 0
				m.beginFrame()
			}
		}
		p = p[n:]
	}
}

func (m *meter) beginFrame() {
	length := int(binary.BigEndian.Uint32(m.header[:]) >> 8)
	switch m.header[3] {
	case frameData:
		m.data, m.padded = length, length > 0 && m.header[4]&flagPadded != 0
		m.endData()
	case frameReset:
		m.skip = length
		m.forget()
	default:
		m.skip = length
	}
}

// endData forgets a message that its stream's last frame has left unfinished.
func (m *meter) endData() {
	if m.data == 0 && m.header[4]&flagEndStream != 0 {
		m.forget()
	}
}

// forget removes the current stream's partial message, and returns it.
func (m *meter) forget() partial {
	message, ok := m.partials[m.stream()]
	if ok {
		m.held -= partialBytes + message.got
		delete(m.partials, m.stream())
	}
	return message
}

func (m *meter) observeData(p []byte) {
	message := m.forget()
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
	if message.got > 0 {
		if message.begun.IsZero() {
			message.begun = time.Now()
		}
		m.held += partialBytes + message.got
		m.partials[m.stream()] = message
	}
}

func (p *partial) size() int { return prefixBytes + int(binary.BigEndian.Uint32(p.prefix[1:])) }

// begunBefore reports whether a partial message is older than t.
func (m *meter) begunBefore(t time.Time) bool {
	for _, message := range m.partials {
		if message.begun.Before(t) {
			return true
		}
	}
	return false
}
