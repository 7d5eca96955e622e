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

// tailKind is what the bytes after a prefix are.
type tailKind uint8

const (
	// torn is what a power cut leaves: a short file, or zeros in the sectors that
	// it kept from being written. Either shows that the append was never synced.
	torn tailKind = iota
	// garbled is other wrong bytes, which show nothing: some disks leave rubbish at a power cut.
	garbled
	// damaged is a frame that is whole but for one bit, or one byte of its header.
	damaged
)

// kindOfTail judges the flaw that ends a prefix.
func (p *prefix) kindOfTail(data []byte, s seed, sectorBytes int64) tailKind {
	rest := data[min(p.flaw, int64(len(data))):]
	if len(rest) == 0 || p.flaw == p.end && isPartOf(encodeFooter(&p.contents, s, p.end), rest) {
		return torn
	}
	hasHole := func(from, to int64) bool {
		for sector := from - from%sectorBytes; sector < to; sector += sectorBytes {
			if isEmpty(data[max(sector, p.end):min(sector+sectorBytes, int64(len(data)))]) {
				return true
			}
		}
		return false
	}
	var wrong int64
	var placed, looksTorn bool
	switch f, parsed := parseFrame(rest, s, p.flaw); {
	case !parsed:
		header := rest[:min(len(rest), maxHeaderBytes)]
		wrong, placed = wrongHeaderByte(header, s, p.flaw)
		wrong, looksTorn = p.flaw+wrong, headerRunsOut(rest) || hasHole(p.flaw, p.flaw+int64(len(header)))
	case f.data == nil:
		return torn
	default:
		wrong, placed = wrongBit(f.dataSum^s.sum(f.offset, f.data), len(f.data))
		wrong, looksTorn = f.end-1-wrong, hasHole(p.flaw, f.end)
	}
	// A wrong byte can make the last header seem to run past the file's end, and an
	// earlier release did not prove appends with zeros of their own. But a checksum may also point by chance.
	switch placed = placed && !hasHole(wrong, wrong+1); {
	case placed && !looksTorn:
		return damaged
	case placed || !looksTorn:
		return garbled
	}
	return torn
}

// hasEmptySector reports whether p, stored at offset, fills a whole sector with zeros.
func hasEmptySector(p []byte, offset, sectorBytes int64) bool {
	for at := (sectorBytes - offset%sectorBytes) % sectorBytes; at+sectorBytes <= int64(len(p)); at += sectorBytes {
		if isEmpty(p[at : at+sectorBytes]) {
			return true
		}
	}
	return false
}

func isEmpty(p []byte) bool { return len(bytes.TrimLeft(p, "\x00")) == 0 }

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
