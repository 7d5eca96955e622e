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

// HoldsSignature reports whether the record at a position of an entry's data has
// a signature. It reads as little as it can, and so cannot check what it reads.
// Damage never makes it true, but false proves nothing.
func HoldsSignature(data *io.SectionReader, position uint64, signature []byte) bool {
	var header [RowsHeaderBytes]byte
	if _, err := data.ReadAt(header[:], 0); err != nil || header[0] != tagRows && header[0] != tagPacked {
		return false
	}
	nth := position - binary.LittleEndian.Uint64(header[firstAt:])
	if nth >= uint64(binary.LittleEndian.Uint32(header[countAt:])) {
		return false
	}
	offset, ok := packedHeaderBytes+int64(nth)*api.SignatureBytes, true
	if header[0] == tagRows {
		offset, ok = walkToSignature(data, nth)
	}
	var stored [api.SignatureBytes]byte
	_, err := data.ReadAt(stored[:], offset)
	return ok && err == nil && bytes.Equal(stored[:], signature)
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
