package ids

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// kind is what a run holds for each write.
type kind byte

const (
	// derived holds a hash and the position.
	derived kind = 'e'
	// coarse is the derived run of release 0.1.0, which holds a hash and a stretch
	// of positions. Such runs are read and merged, but no new keys go into them.
	coarse kind = 'd'
	// outline is a derived run whose entries are only in memory, if anywhere. See outline.go.
	outline kind = 'o'
	// sealed holds the whole key, the position and a digest of the payload.
	sealed kind = 's'
	// tombstone holds a limit for each gateway, and is a sealed run of the keys that no limit stands for.
	tombstone kind = 't'
)

// primary reports that a run of this kind needs no records, and cannot be made again without them.
func (k kind) primary() bool { return k == sealed || k == tombstone }

// place is how a run of this kind records a position.
func (k kind) place(position uint64) uint64 {
	if k == coarse {
		return (position - 1) / stretchWrites
	}
	return position
}

// positions is those that have a place.
func (k kind) positions(place uint64) extent {
	if k == coarse {
		return extent{place*stretchWrites + 1, (place + 1) * stretchWrites}
	}
	return extent{place, place}
}

// estimate is the usual size of a run of time-ordered IDs.
func (k kind) estimate(writes uint64) int64 {
	if k.primary() {
		return int64(writes * 23)
	}
	return int64(writes * 5)
}

// shape is all that is needed to encode or decode the entries of a run.
type shape struct {
	kind kind
	extent
}

// leafCodec is the state that encoding and decoding a list of entries share.
// Each entry is stored as its difference from the one before.
//
//	sealed:  uvarint(offset<<1 | 1 if the gateway differs) | uvarint(gateway step), if so
//	         | step in the ID's first half: a varint if so, else a uvarint
//	         | the ID's second half (8) | digest (8)
//	tombstone: the same, with twice the offset, or else 1 for a limit, which has no digest
//	derived: in bits, low first: step in hash, Rice-coded | offset
//
// An offset is a place less the run's first place. The first derived entry
// starts from a hash that is given in full (8).
type leafCodec struct {
	kind                kind
	firstPlace          uint64
	riceBits, placeBits int
	previous            entry
	bit                 int // where the next derived entry starts
}

func (s shape) codec() leafCodec {
	firstPlace := s.kind.place(s.first)
	return leafCodec{
		kind:       s.kind,
		firstPlace: firstPlace,
		riceBits:   max(hashBits-bits.Len64(s.count()-1), 0),
		placeBits:  bits.Len64(s.kind.place(s.last) - firstPlace),
	}
}

// leafWriter encodes entries into a limited number of bytes.
type leafWriter struct {
	leafCodec
	data  []byte
	limit int
	count int
}

// add reports false, having changed nothing, if e does not fit.
func (w *leafWriter) add(e *entry) bool {
	var fits bool
	if w.kind.primary() {
		fits = w.addSealed(e)
	} else {
		fits = w.addDerived(e)
	}
	if fits {
		w.previous.gateway, w.previous.high = e.gateway, e.highest().high
		w.count++
	}
	return fits
}

func (w *leafWriter) addSealed(e *entry) bool {
	data, offset, step := w.data, (e.place-w.firstPlace)<<1, e.highest().high-w.previous.high
	if e.isLimit() {
		offset = 1 << 1
	} else if w.kind == tombstone {
		offset <<= 1
	}
	if e.gateway == w.previous.gateway {
		data = binary.AppendUvarint(data, offset)
		data = binary.AppendUvarint(data, step)
	} else {
		data = binary.AppendUvarint(data, offset|1)
		data = binary.AppendUvarint(data, uint64(e.gateway-w.previous.gateway))
		data = binary.AppendVarint(data, int64(step))
	}
	if data = binary.LittleEndian.AppendUint64(data, e.highest().low); !e.isLimit() {
		data = binary.LittleEndian.AppendUint64(data, e.digest)
	}
	if len(data) > w.limit {
		return false
	}
	w.data = data
	return true
}

func (w *leafWriter) addDerived(e *entry) bool {
	if w.count == 0 {
		w.data, w.bit = binary.LittleEndian.AppendUint64(w.data, e.high), 64
		w.previous.high = e.high
	}
	step := e.high - w.previous.high
	start := w.bit + int(step>>w.riceBits) // the quotient is that many zeros, then a one
	end := start + 1 + w.riceBits + w.placeBits
	if end > 8*w.limit {
		return false
	}
	// With 38 bits of hash shared between them, the fields fit in one word.
	word := 1 | step&(1<<w.riceBits-1)<<1 | (e.place-w.firstPlace)<<(1+w.riceBits)
	for len(w.data) <= start/8 {
		w.data = append(w.data, 0)
	}
	word = word<<(start%8) | uint64(w.data[start/8])
	w.data = binary.LittleEndian.AppendUint64(w.data[:start/8], word)[:(end+7)/8]
	w.bit = end
	return true
}

// leafReader decodes what a leafWriter encoded. Its entry is in previous.
type leafReader struct {
	leafCodec
	decoder
	left int
}

func (s shape) leafReader(data []byte, count int) leafReader {
	r := leafReader{leafCodec: s.codec(), decoder: decoder{data: data}, left: count}
	if !s.kind.primary() {
		r.previous.high = r.uint64()
	}
	return r
}

// next reports false at the end, and for malformed data, which sets failed.
func (r *leafReader) next() bool {
	if r.left <= 0 {
		return false
	}
	r.left--
	if r.kind.primary() {
		r.nextSealed()
	} else {
		r.nextDerived()
	}
	return !r.failed
}

func (r *leafReader) nextSealed() {
	e := &r.previous
	head := r.uvarint()
	e.high, e.place = e.highest().high, r.firstPlace+head>>1
	if head&1 == 0 {
		e.high += r.uvarint()
	} else {
		step := r.uvarint()
		r.failed = r.failed || step > math.MaxUint32
		e.gateway += uint32(step)
		e.high += uint64(r.varint())
	}
	if r.kind == tombstone {
		if e.place = r.firstPlace + head>>2; head&2 != 0 {
			*e = limitEntry(e.gateway, limit{e.high, r.uint64()})
			return
		}
	}
	e.low, e.digest, e.limit = r.uint64(), r.uint64(), limit{}
}

func (r *leafReader) nextDerived() {
	start := r.bit
	word := r.peek()
	for word == 0 && r.bit < 8*len(r.data) {
		r.bit += 56
		word = r.peek()
	}
	r.bit += bits.TrailingZeros64(word)
	quotient := uint64(r.bit - start)
	word = r.peek() >> 1
	r.bit += 1 + r.riceBits + r.placeBits
	r.previous.high += quotient<<r.riceBits | word&(1<<r.riceBits-1)
	r.previous.place = r.firstPlace + word>>r.riceBits&(1<<r.placeBits-1)
	r.failed = r.failed || r.bit > 8*len(r.data) || r.previous.high>>hashBits != 0
}

// peek returns at least 57 bits, with zeros past the end.
func (r *leafReader) peek() uint64 {
	rest := r.data[min(r.bit/8, len(r.data)):]
	if len(rest) >= 8 {
		return binary.LittleEndian.Uint64(rest) >> (r.bit % 8)
	}
	var padded [8]byte
	copy(padded[:], rest)
	return binary.LittleEndian.Uint64(padded[:]) >> (r.bit % 8)
}
