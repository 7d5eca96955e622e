package record

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"math"

	"github.com/weirlog/weir/api"
)

// glanceBytes is how much is read at once: about one block of the disk.
const glanceBytes = 2 << 10

// HoldsSignature reports whether the record at a position of an entry's data has a signature, and an index
// in the bundle that has it. That is zero for a record by itself. It reads as little as it can, and so cannot
// check what it reads. Damage never makes it true of an entry that lacks the signature, but false proves nothing.
func HoldsSignature(data *io.SectionReader, position uint64, signature []byte, index uint16) bool {
	var header [packedHeaderBytes + 2]byte // which any record of either kind outlasts
	if _, err := data.ReadAt(header[:], 0); err != nil || header[0] != tagRows && header[0] != tagPacked {
		return false
	}
	nth := position - binary.LittleEndian.Uint64(header[firstAt:])
	if nth >= uint64(binary.LittleEndian.Uint32(header[countAt:])) {
		return false
	}
	var offset int64
	var storedIndex uint16
	var ok bool
	if header[0] == tagRows {
		offset, ok = walkToSignature(data, nth)
	} else {
		offset, storedIndex, ok = findSignature(data, header[:], int(nth))
	}
	var stored [api.SignatureBytes]byte
	_, err := data.ReadAt(stored[:], offset)
	return ok && err == nil && storedIndex == index && bytes.Equal(stored[:], signature)
}

// findSignature is for a packed batch, of which some first bytes have been read.
func findSignature(data *io.SectionReader, front []byte, nth int) (offset int64, index uint16, ok bool) {
	if size := layoutBytes(front); size > len(front) {
		front = make([]byte, size)
		if _, err := data.ReadAt(front, 0); err != nil {
			return 0, 0, false
		}
	}
	parts, err := layoutOf(front)
	at, index := parts.signatureOf(nth)
	return int64(at), index, err == nil
}

// walkToSignature goes from the start of one record to the next, and does not
// read the payloads that are large enough to jump over.
func walkToSignature(data *io.SectionReader, nth uint64) (offset int64, ok bool) {
	const mostHeadBytes = 3 * binary.MaxVarintLen32
	from := func(offset int64) io.Reader { return io.NewSectionReader(data, offset, data.Size()-offset) }
	offset = RowsHeaderBytes
	for buffer := bufio.NewReaderSize(from(offset), glanceBytes); ; nth-- {
		head, _ := buffer.Peek(mostHeadBytes) // one that is cut short fails below
		var headBytes int
		var payloadBytes uint64 // the last of the three numbers
		for range 3 {
			value, n := binary.Uvarint(head[headBytes:])
			if n <= 0 || value > math.MaxUint32 {
				return 0, false
			}
			headBytes, payloadBytes = headBytes+n, value
		}
		if nth == 0 {
			return offset + int64(headBytes+len(api.ID{})), true
		}
		size := headBytes + fixedBytes + int(payloadBytes)
		if offset += int64(size); size > buffer.Buffered() {
			buffer.Reset(from(offset))
		} else {
			_, _ = buffer.Discard(size) // it is all in the buffer
		}
	}
}
