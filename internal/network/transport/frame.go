package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"
)

// maxMessageBytes is the largest encoded message. Sending a larger one closes the link.
const maxMessageBytes = 8 << 20

// A frame is a big-endian length and then that many bytes of protobuf.
// TLS guards its integrity.
const lengthBytes = 4

func appendFrame(dst []byte, m proto.Message) ([]byte, error) {
	start := len(dst)
	dst, err := proto.MarshalOptions{}.MarshalAppend(append(dst, make([]byte, lengthBytes)...), m)
	if err != nil {
		return nil, err
	}
	size := len(dst) - start - lengthBytes
	if size > maxMessageBytes {
		return nil, fmt.Errorf("tried to send a message of %d bytes, over the limit of %d", size, maxMessageBytes)
	}
	binary.BigEndian.PutUint32(dst[start:], uint32(size))
	return dst, nil
}

// frameReader decodes frames through one buffer. Decoding copies, so messages
// do not refer to it.
type frameReader struct {
	from   io.Reader
	length [lengthBytes]byte
	body   []byte
}

func (r *frameReader) read(into proto.Message) error {
	if _, err := io.ReadFull(r.from, r.length[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(r.length[:])
	if size > maxMessageBytes {
		return fmt.Errorf("received a frame of %d bytes, over the limit of %d", size, maxMessageBytes)
	}
	r.body = slices.Grow(r.body[:0], int(size))[:size]
	if _, err := io.ReadFull(r.from, r.body); err != nil {
		return err
	}
	return proto.Unmarshal(r.body, into)
}
