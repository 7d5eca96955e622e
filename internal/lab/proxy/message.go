package proxy

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"

	"github.com/weirlog/weir/api"
)

const (
	maxHeadBytes = 16 << 10
	// maxBodyBytes leaves it to the validator to refuse a request just over its
	// limit, and fits a page of records in base64.
	maxBodyBytes = 4 * api.MaxRequestBytes

	// A connection's buffer starts small, as there are thousands, and does not
	// stay large after one large message.
	smallBuffer = 1 << 10
	keptBuffer  = 128 << 10
)

var (
	errMalformed = errors.New("malformed HTTP")
	errTooLarge  = errors.New("message too large")
	errNoLength  = errors.New("the builtin proxy carries only bodies with a Content-Length")
)

// head is what the proxy must know of an HTTP/1 request or answer in order to
// pass its bytes on unchanged.
type head struct {
	first  []byte // the request or status line, valid until the next read
	size   int    // with the blank line
	length int    // of the body, or -1 if not stated
	closes bool
}

// reader cuts a connection's bytes into whole messages.
type reader struct {
	from     io.Reader
	buffer   []byte
	consumed int
}

// head reads until the next message's header is complete.
func (r *reader) head() (head, error) {
	rest := r.buffer[r.consumed:]
	if cap(r.buffer) > keptBuffer {
		r.buffer = nil
	}
	r.buffer, r.consumed = append(r.buffer[:0], rest...), 0
	for {
		if end := bytes.Index(r.buffer, []byte("\r\n\r\n")); end >= 0 && end <= maxHeadBytes {
			return parseHead(r.buffer[:end+4])
		}
		if len(r.buffer) > maxHeadBytes {
			return head{}, errTooLarge
		}
		if err := r.fill(); err != nil {
			return head{}, err
		}
	}
}

// message returns h's whole message, which is valid until the next read.
func (r *reader) message(h head) ([]byte, error) {
	size := h.size + max(h.length, 0)
	for len(r.buffer) < size {
		if err := r.fill(); err != nil {
			return nil, err
		}
	}
	r.consumed = size
	return r.buffer[:size], nil
}

func (r *reader) fill() error {
	if len(r.buffer) == cap(r.buffer) {
		r.buffer = slices.Grow(r.buffer, max(len(r.buffer), smallBuffer))
	}
	n, err := r.from.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	r.buffer = r.buffer[:len(r.buffer)+n]
	if n > 0 {
		return nil
	}
	return err
}

func parseHead(raw []byte) (head, error) {
	h := head{size: len(raw), length: -1}
	h.first, raw, _ = bytes.Cut(raw, []byte("\r\n"))
	if !bytes.Contains(h.first, []byte("HTTP/1.")) {
		return head{}, errMalformed
	}
	for line := range bytes.Lines(raw) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch {
		case is(name, "content-length"):
			length, err := strconv.ParseUint(string(bytes.TrimSpace(value)), 10, 63)
			if err != nil || h.length >= 0 {
				return head{}, errMalformed
			}
			if length > maxBodyBytes {
				return head{}, errTooLarge
			}
			h.length = int(length)
		case is(name, "transfer-encoding"):
			return head{}, errNoLength
		case is(name, "connection"):
			h.closes = is(bytes.TrimSpace(value), "close")
		}
	}
	return h, nil
}

func is(b []byte, lower string) bool {
	return len(b) == len(lower) && bytes.EqualFold(b, []byte(lower))
}

// hasStatus reports whether an answer's status code starts with prefix.
func (h head) hasStatus(prefix string) bool {
	_, code, _ := bytes.Cut(h.first, []byte(" "))
	return bytes.HasPrefix(code, []byte(prefix))
}
