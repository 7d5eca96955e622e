package ids

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// A transfer moves entries, not files, so peers whose sealed runs have different shapes can
// take over from each other at any point. Peers may differ in which keys a tombstone
// keeps, so that comes whole from one file, which its salt names.
//
//	request: version | uvarints: 0, first, last | boundary | tag (8)
//	reply:   version | uvarints: 1, first, last | boundary | the boundary reached
//	         | uvarints: 1 if that is the end, count | entries | tag (8)
//	boundary:    key (20) | uvarint(position)
//
// For a tombstone, the types are 2 and 3, and the salt (8) follows the first boundary.
// The tag is a keyed hash, which turns away corruption and other logs.
const (
	messageVersion  = 1
	typeRequest     = 0
	typeReply       = 1
	typeOfTombstone = 2
	tagBytes        = 8
	// replyEntryBytes leaves room for the rest of a reply within 1 MiB.
	replyEntryBytes = 1<<20 - 256
)

var errBadMessage = errors.New("a transfer message of the ID index is malformed, or from another log")

// request asks for the entries of a range that sort after a boundary. With a zero
// boundary, the peer may shorten the range, and chooses the kind.
type request struct {
	shape
	salt  uint64
	after entry
}

// reply holds all of a request's entries up to a further boundary.
type reply struct {
	request
	reached entry
	done    bool
	count   int
	entries []byte
}

func appendBoundary(data []byte, e entry) []byte {
	key := e.bytes()
	return binary.AppendUvarint(append(data, key[:]...), e.place)
}

func (d *decoder) boundary() entry { return entry{sortKey: d.sortKey(), place: d.uvarint()} }

func (q request) header(messageType byte) []byte {
	data := binary.AppendUvarint([]byte{messageVersion, messageType}, q.first)
	data = appendBoundary(binary.AppendUvarint(data, q.last), q.after)
	if q.kind == tombstone {
		data[1] |= typeOfTombstone
		data = binary.LittleEndian.AppendUint64(data, q.salt)
	}
	return data
}

func (s *secret) tagged(data []byte) []byte {
	return binary.LittleEndian.AppendUint64(data, s.messages.sum(data))
}

func (s *secret) encodeRequest(q request) []byte { return s.tagged(q.header(typeRequest)) }

func (s *secret) encodeReply(r reply) []byte {
	var done byte
	if r.done {
		done = 1
	}
	data := append(appendBoundary(r.header(typeReply), r.reached), done)
	return s.tagged(append(binary.AppendUvarint(data, uint64(r.count)), r.entries...))
}

// decodeHeader checks a message, and returns its request and what follows that.
func (s *secret) decodeHeader(message []byte, messageType uint64) (request, decoder, error) {
	end := len(message) - tagBytes
	if end < 1 || s.messages.sum(message[:end]) != binary.LittleEndian.Uint64(message[end:]) {
		return request{}, decoder{}, errBadMessage
	}
	if message[0] != messageVersion {
		return request{}, decoder{}, fmt.Errorf("a peer transfers the ID index in version %d, but this build knows only %d", message[0], messageVersion)
	}
	d := decoder{data: message[1:end]}
	stated := d.uvarint()
	q := request{shape: shape{sealed, extent{d.uvarint(), d.uvarint()}}, after: d.boundary()}
	if stated&typeOfTombstone != 0 {
		q.kind, q.salt = tombstone, d.uint64()
	}
	if d.failed || stated&^typeOfTombstone != messageType || !q.valid() {
		return request{}, decoder{}, errBadMessage
	}
	return q, d, nil
}

// decodeReply also checks the entries: in order, in range and between the boundaries.
func (s *secret) decodeReply(message []byte) (reply, error) {
	q, d, err := s.decodeHeader(message, typeReply)
	if err != nil {
		return reply{}, err
	}
	r := reply{q, d.boundary(), d.uvarint() == 1, int(min(d.uvarint(), replyEntryBytes)), d.data}
	previous, entries := r.after, r.reader()
	for entries.next() {
		e := entries.previous
		if e.compare(previous) <= 0 || !r.holds(e.place) && (r.kind != tombstone || !e.isLimit()) {
			return reply{}, errBadMessage
		}
		previous = e
	}
	if d.failed || entries.failed || len(entries.data) > 0 || r.reached.compare(previous) < 0 {
		return reply{}, errBadMessage
	}
	return r, nil
}

func (r reply) reader() leafReader { return r.leafReader(r.entries, r.count) }
