package sim

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/weirlog/weir/internal/storage/record"
)

var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

var decoder = sync.OnceValues(func() (*zstd.Decoder, error) { return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0)) })

var joinBuffers = sync.Pool{New: func() any { return new([record.MaxBatchBytes]byte) }}

// contentsStoredIn is contentsIn for bytes that may hold compressed frames. A frame can
// hold a tag too, followed by anything, so only the bytes between frames are searched as they are.
func (l *ledger) contentsStoredIn(data []byte) (found []*content) {
	for {
		start := bytes.Index(data, zstdMagic)
		if start < 0 {
			return append(found, l.contentsIn(data)...)
		}
		found, data = append(found, l.contentsIn(data[:start])...), data[start:]
		size := frameSize(data)
		d, err := decoder()
		if err != nil {
			l.w.failf("%v", err)
		}
		if payloads, err := d.DecodeAll(data[:size], nil); err == nil && len(payloads) > 0 {
			l.w.reach("compressed batch")
			buffer := joinBuffers.Get().(*[record.MaxBatchBytes]byte)
			// A frame does not say if its payloads were split, but no tag reads as a count of fields.
			if joined, err := record.Join(buffer[:0], payloads); err == nil {
				l.w.reach("split batch")
				payloads = joined
			}
			found, data = append(found, l.contentsIn(payloads)...), data[size:]
			joinBuffers.Put(buffer)
		} else {
			data = data[1:] // a signature or a checksum that only looks like a frame
		}
	}
}

// frameSize follows the blocks of a frame with no checksum, by RFC 8878. It is zero if they do not end.
func frameSize(data []byte) int {
	const blockHeaderBytes, runLength = 3, 1
	var header zstd.Header
	if header.Decode(data) != nil {
		return 0
	}
	for end := header.HeaderSize; end+blockHeaderBytes <= len(data); {
		block := int(data[end]) | int(data[end+1])<<8 | int(data[end+2])<<16
		last, kind, size := block&1 != 0, block>>1&3, block>>3
		if kind == runLength {
			size = 1
		}
		if end += blockHeaderBytes + size; last && end <= len(data) {
			return end
		}
	}
	return 0
}
