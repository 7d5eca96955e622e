package proxy

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/weirlog/weir/api"
)

const (
	maxHeadBytes = 16 << 10
	// maxBodyBytes leaves it to the validator to refuse a request just over its
	// limit, and fits a page of records in base64.
	maxBodyBytes = 4 * api.MaxRequestBytes
)

var (
	errIncomplete = errors.New("the message is incomplete")
	errMalformed  = errors.New("malformed HTTP")
	errTooLarge   = errors.New("message too large")
	errNoLength   = errors.New("the builtin proxy carries only bodies with a Content-Length")
)

// head is what the proxy must know of an HTTP/1 request or answer in order to
// pass its bytes on unchanged.
type head struct {
	first  []byte // the request or status line
	size   int    // with the blank line
	length int    // of the body, or -1 if not stated
	closes bool
}

// end is the size of the whole message.
func (h head) end() int { return h.size + max(h.length, 0) }

// findHead parses the header that data starts with, or returns errIncomplete.
func findHead(data []byte) (head, error) {
	end := bytes.Index(data[:min(len(data), maxHeadBytes)], []byte("\r\n\r\n"))
	switch {
	case end >= 0:
		return parseHead(data[:end+4])
	case len(data) >= maxHeadBytes:
		return head{}, errTooLarge
	}
	return head{}, errIncomplete
}

// findRequest returns the head of the whole request that data starts with.
func findRequest(data []byte) (head, error) {
	h, err := findHead(data)
	if err == nil && len(data) < h.end() {
		return h, errIncomplete
	}
	return h, err
}

// findAnswer returns the whole final answer in data, after any interim ones.
func findAnswer(data []byte, wantsBody bool) (answer []byte, closes bool, err error) {
	h, err := findHead(data)
	for err == nil && h.hasStatus("1") {
		data = data[h.size:]
		h, err = findHead(data)
	}
	switch {
	case err != nil:
		return nil, false, err
	case !wantsBody || h.hasStatus("204") || h.hasStatus("304"):
		h.length = 0
	case h.length < 0:
		return nil, false, errNoLength
	}
	if len(data) < h.end() {
		return nil, false, errIncomplete
	}
	// Bytes past the answer belong to no request, so the connection is spoilt.
	return data[:h.end()], h.closes || len(data) > h.end(), nil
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

// failure is an answer from the proxy itself.
func failure(status int, why error) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n%s\n",
		status, http.StatusText(status), len(why.Error())+1, why)
}

// refusal answers a request that cannot be carried.
func refusal(why error) []byte {
	switch {
	case errors.Is(why, errNoLength):
		return failure(http.StatusLengthRequired, why)
	case errors.Is(why, errTooLarge):
		return failure(http.StatusRequestEntityTooLarge, why)
	}
	return failure(http.StatusBadRequest, why)
}
