package logstore

import "bytes"

// DefaultSectorBytes is what a zero Options.SectorBytes means. No disk writes less at once.
const DefaultSectorBytes = 512

// tailKind is what the bytes after a prefix are.
type tailKind uint8

const (
	// torn is what a power cut leaves: a short file, or zeros in the sectors that
	// it kept from being written. Either shows that the append was never synced.
	torn tailKind = iota
	// damaged is an append that is bad in any other way.
	damaged
	// garbled is bytes with no frame among them, which need never have been an append.
	garbled
)

// kindOfTail judges the flaw that ends a prefix.
func (p *prefix) kindOfTail(data []byte, s seed, sectorBytes int64) tailKind {
	if p.isTorn(data, s, sectorBytes) {
		return torn
	}
	for range goodFrames(data, p.end, s) {
		return damaged
	}
	return garbled
}

func (p *prefix) isTorn(data []byte, s seed, sectorBytes int64) bool {
	size := int64(len(data))
	rest := data[min(p.flaw, size):]
	if len(rest) == 0 || p.flaw == p.end && isPartOf(encodeFooter(&p.contents, s, p.end), rest) {
		return true
	}
	emptyAt := func(sector int64) bool { return isEmpty(data[max(sector, p.end):min(sector+sectorBytes, size)]) }
	// With no preface, or a bad one, only the first bad frame is known to be part of the append.
	written := p.preface
	if written == nil {
		if wrong, found := loneWrongByte(data, s, p.flaw); found && !emptyAt(wrong-wrong%sectorBytes) {
			return false
		}
		written = &preface{span: span{p.flaw, p.flaw + headerLength(rest)}}
		if f, ok := parseFrame(rest, s, p.flaw); ok {
			written.to = f.end
		}
	}
	if size < written.to {
		return true
	}
	for sector := written.from - written.from%sectorBytes; sector < written.to; sector += sectorBytes {
		if emptyAt(sector) && !written.isSparse(sector) {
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

// headerLength is how far the bad header that p starts with reaches. That is past p's end if it is cut short.
func headerLength(p []byte) int64 {
	if len(p) < frameFixedBytes || !frameKind(p[frameFixedBytes-1]).isKnown() {
		return frameFixedBytes
	}
	f := frame{kind: frameKind(p[frameFixedBytes-1])}
	_, count := f.numbers()
	length := frameFixedBytes
	for numbers := count + 1; numbers > 0 && length < maxFrameHeaderBytes; length++ {
		if length >= len(p) || p[length] < 0x80 {
			numbers--
		}
	}
	return int64(length)
}
