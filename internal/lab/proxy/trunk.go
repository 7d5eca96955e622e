package proxy

import (
	"encoding/binary"
	"errors"
)

// A trunk is one connection that stands for many gateways' own, since a process
// may hold fewer sockets than a rush has requests in flight. It begins with
// TrunkPreface. After that, each side sends frames:
//
//	tag (4 bytes) | length (4 bytes) | a whole HTTP request, or its answer
//
// An empty frame from the client gives up a request, as closing its connection
// would. Validators see no difference: each request has an upstream connection.
const (
	TrunkPreface = trunkLine + "\r\n\r\n"
	trunkLine    = "TRUNK * HTTP/1.1"

	frameHeadBytes = 8
	maxTrunkCalls  = 1 << 16
)

// AppendFrame appends a message under a tag, which no other in flight may have.
func AppendFrame(dst []byte, tag uint32, message []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, tag)
	return append(binary.BigEndian.AppendUint32(dst, uint32(len(message))), message...)
}

// CutFrame takes the first frame from data, if all of it is there.
func CutFrame(data []byte) (tag uint32, message, rest []byte, whole bool) {
	if len(data) < frameHeadBytes {
		return 0, nil, data, false
	}
	end := frameHeadBytes + int(binary.BigEndian.Uint32(data[4:]))
	if len(data) < end {
		return 0, nil, data, false
	}
	return binary.BigEndian.Uint32(data), data[frameHeadBytes:end], data[end:], true
}

var errTrunkMisused = errors.New("the trunk repeats a tag, carries too many requests, or is not being read")

// takeFrames makes a client of each request on a trunk, given all its unread bytes.
func (l *loop) takeFrames(trunk *conn, data []byte) {
	for {
		tag, request, rest, whole := CutFrame(data)
		if !whole {
			trunk.keep(data)
			return
		}
		data = rest
		switch call := trunk.calls[tag]; {
		case len(request) == 0:
			if call != nil { // else its answer is on the way
				l.drop(call, errClosed)
			}
		case call != nil, len(trunk.calls) == maxTrunkCalls, len(trunk.unsent) > maxUnread:
			l.drop(trunk, errTrunkMisused)
			return
		default:
			call = &conn{fd: trunk.fd, trunk: trunk, tag: tag, busy: true, wantsBody: true}
			trunk.calls[tag] = call
			l.route(call, request)
		}
	}
}

// answerCall leaves the frame for flush, which sends many at once.
func (l *loop) answerCall(call *conn, message []byte) {
	trunk := call.trunk
	if len(trunk.unsent) == 0 {
		l.clogged = append(l.clogged, trunk)
	}
	trunk.unsent = AppendFrame(trunk.unsent, call.tag, message)
	l.close(call)
}
