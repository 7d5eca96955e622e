package logstore

import (
	"hash/crc32"
	"slices"
)

// loneWrongByte finds the one bit of data, or one byte of the header, that keeps the frame at an offset from being whole.
// It is for appends of earlier releases, whose own zeros cannot be told from a tear's in any other way.
func loneWrongByte(data []byte, s seed, offset int64) (at int64, found bool) {
	rest := data[offset:]
	f, parsed := parseFrame(rest, s, offset)
	if !parsed {
		index, found := wrongHeaderByte(rest[:min(len(rest), maxFrameHeaderBytes)], s, offset)
		return offset + index, found
	}
	back, found := wrongBit(f.dataSum^s.sum(offset, f.data), len(f.data))
	return f.end - 1 - back, found
}

// wrongHeaderByte finds the one byte that keeps a header from being good.
func wrongHeaderByte(header []byte, s seed, offset int64) (index int64, found bool) {
	tried := slices.Clone(header)
	for i := range tried {
		for value := range 256 {
			tried[i] = byte(value)
			if _, ok := parseFrame(tried, s, offset); ok {
				return int64(i), true
			}
		}
		tried[i] = header[i]
	}
	return 0, false
}

// wrongBit finds how many bytes follow the one bit whose flip changes a checksum by
// difference. A CRC is linear, so that does not depend on the other bits.
func wrongBit(difference uint32, length int) (back int64, found bool) {
	change := uint32(1)
	for bit := range 8 * int64(length) {
		if change = change>>1 ^ crc32.Castagnoli*(change&1); change == difference {
			return bit / 8, true
		}
	}
	return 0, false
}
