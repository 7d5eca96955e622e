package logstore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

const (
	// DefaultSectorBytes is what a zero Options.SectorBytes means. No disk writes less at once.
	DefaultSectorBytes = 512

	maxHeaderBytes = frameFixedBytes + 5*binary.MaxVarintLen64
)

// garbled reports whether the flaw that ends a prefix is none that a power cut makes.
// A cut leaves the file short, or leaves zeros in the sectors that it kept from being
// written. Either shows that the append was never synced. Other wrong bytes show nothing.
func (p *prefix) garbled(data []byte, s seed, sectorBytes int64) bool {
	rest := data[min(p.flaw, int64(len(data))):]
	if len(rest) == 0 || p.flaw == p.end && isPartOf(encodeFooter(&p.contents, s, p.end), rest) {
		return false
	}
	// A payload may have zeros of its own, and a wrong byte can make the last header seem
	// to run past the file's end. So a flaw that the checksum can place is judged by its place.
	from, to := p.flaw, p.flaw+int64(min(len(rest), maxHeaderBytes))
	switch f, parsed := parseFrame(rest, s, p.flaw); {
	case !parsed:
		if i, found := wrongHeaderByte(data[from:to], s, p.flaw); found {
			from, to = from+i, from+i+1
		} else if headerRunsOut(rest) {
			return false
		}
	case f.data == nil:
		return false
	default:
		to = f.end
		if back, found := wrongBit(f.dataSum^s.sum(f.offset, f.data), len(f.data)); found {
			from, to = to-back-1, to-back
		}
	}
	for sector := from - from%sectorBytes; sector < to; sector += sectorBytes {
		appended := data[max(sector, p.end):min(sector+sectorBytes, int64(len(data)))]
		if len(bytes.TrimLeft(appended, "\x00")) == 0 {
			return false
		}
	}
	return true
}

// isPartOf reports whether found is the start of written, but for zeros.
func isPartOf(written, found []byte) bool {
	for i, b := range found {
		if i == len(written) || b != 0 && b != written[i] {
			return false
		}
	}
	return true
}

// headerRunsOut reports whether the file ends inside the header that rest starts with.
func headerRunsOut(rest []byte) bool {
	if len(rest) < frameFixedBytes {
		return true
	}
	f, r := frame{kind: frameKind(rest[frameFixedBytes-1])}, numberReader{rest: rest[frameFixedBytes:]}
	_, count := f.numbers()
	for range count + 1 {
		r.next()
	}
	return (f.kind.isEntry() || f.kind == kindCut || f.kind.isState()) && r.failed && len(rest) < maxHeaderBytes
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
