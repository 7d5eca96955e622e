package logstore

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A preface opens each append, and says what a tear of it would look like. Without
// it, zeros or a short file could as well be damage to an append that was synced.
// It is a state frame that repeats the last state, with this data:
//
//	the offset at which the append ends (4), and if any of its sectors is sparse, uvarints:
//	count of sparse stretches | for each: gap before it, length
//	| count of their bytes that are not zero | for each: distance from the last, value | filler
//
// Earlier releases take it for an ordinary state frame.
const (
	// A sector is sparse if fewer of its bytes than this are not zero. A little damage could empty
	// it, so its being empty shows no tear. The preface has a copy of it, so a tear does it no harm.
	denseBytes = 8

	prefaceEndBytes = 4
	prefaceFiller   = 0xff
)

// preface has its places as offsets in the file.
type preface struct {
	span
	sparse []span
	set    []setByte
}

type span struct{ from, to int64 }

type setByte struct {
	offset int64
	value  byte
}

// prefaceOf describes an append that is to be stored at offset.
func prefaceOf(appended []byte, offset, sectorBytes int64) preface {
	p := preface{span: span{offset, offset + int64(len(appended))}}
	for from := offset + (sectorBytes-offset%sectorBytes)%sectorBytes; from+sectorBytes <= p.to; from += sectorBytes {
		sector := appended[from-offset:][:sectorBytes]
		if isDense(sector) {
			continue
		}
		if last := len(p.sparse) - 1; last >= 0 && p.sparse[last].to == from {
			p.sparse[last].to += sectorBytes
		} else {
			p.sparse = append(p.sparse, span{from, from + sectorBytes})
		}
		for i, value := range sector {
			if value != 0 {
				p.set = append(p.set, setByte{from + int64(i), value})
			}
		}
	}
	return p
}

func isDense(sector []byte) bool {
	set := 0
	for _, b := range sector {
		if b != 0 {
			if set++; set == denseBytes {
				return true
			}
		}
	}
	return false
}

func (p *preface) encode() []byte {
	data := binary.LittleEndian.AppendUint32(nil, uint32(p.to))
	if len(p.sparse) == 0 {
		return data
	}
	data, at := appendNumbers(data, uint64(len(p.sparse))), p.from
	for _, s := range p.sparse {
		data, at = appendNumbers(data, uint64(s.from-at), uint64(s.to-s.from)), s.to
	}
	data, at = appendNumbers(data, uint64(len(p.set))), p.from
	for _, b := range p.set {
		data, at = appendNumbers(data, uint64(b.offset-at), uint64(b.value)), b.offset
	}
	return data
}

// asPreface takes a whole frame. Only a waypoint says that all before it is synced.
func (f *frame) asPreface() (p *preface, ok bool) {
	if f.kind != kindState || f.synced == f.offset || len(f.data) < prefaceEndBytes {
		return nil, false
	}
	p = &preface{span: span{f.offset, int64(binary.LittleEndian.Uint32(f.data))}}
	r := numberReader{rest: f.data[prefaceEndBytes:]} // filler reads as counts of zero
	distance := func() int64 { return int64(uint32(r.next())) }
	for count, at := r.next(), p.from; count > 0 && !r.failed; count-- {
		from := at + distance()
		at = from + distance()
		p.sparse = append(p.sparse, span{from, at})
	}
	for count, at := r.next(), p.from; count > 0 && !r.failed; count-- {
		at += distance()
		p.set = append(p.set, setByte{at, byte(r.next())})
	}
	return p, true
}

func (p *preface) isSparse(offset int64) bool {
	return slices.ContainsFunc(p.sparse, func(s span) bool { return s.from <= offset && offset < s.to })
}

// restore puts back into a file's data what its sparse sectors have lost, and reports whether they had.
func (p *preface) restore(data []byte) (changed bool) {
	for _, b := range p.set {
		if b.offset < int64(len(data)) && data[b.offset] == 0 && b.value != 0 {
			data[b.offset], changed = b.value, true
		}
	}
	return changed
}

// encodeAppend adds frames to p, which is to be stored at the segment's end.
func (l *Log) encodeAppend(p []byte, frames []frame) []byte {
	w := &l.writer
	start, s := len(p), w.segment.seed
	offset := w.end + int64(start)
	encodeFrames := func(p []byte) []byte {
		for i := range frames {
			frames[i].synced = w.synced
			p = l.encode(p, &frames[i], s, w.end+int64(len(p)))
		}
		return p
	}
	if l.options.Archive {
		return encodeFrames(p) // a backup's end is not judged by its bytes
	}
	// A longer preface moves the frames, and so changes what it must say.
	for room := prefaceEndBytes; ; {
		opening := frame{kind: kindState, synced: min(w.synced, offset-1), state: w.state, data: bytes.Repeat([]byte{prefaceFiller}, room)}
		p = encodeFrames(opening.encode(p[:start], s, offset))
		described := prefaceOf(p[start:], offset, l.options.SectorBytes)
		data := described.encode()
		if len(data) <= room {
			copy(opening.data, data)
			opening.encode(p[:start], s, offset) // in place
			return p
		}
		room = 2 * len(data)
	}
}

// encode is frame.encode, but pads a state frame so that neither its append nor the
// next has only a few bytes in a sector. Those would be as easily emptied as a sparse one.
func (l *Log) encode(dst []byte, f *frame, s seed, offset int64) []byte {
	f.padding = 0
	p := f.encode(dst, s, offset)
	if !f.kind.isState() || l.options.Archive {
		return p
	}
	sectorBytes := l.options.SectorBytes
	switch used := f.end % sectorBytes; {
	case used > sectorBytes-denseBytes:
		f.padding = int(sectorBytes - used)
	case used > 0 && used < denseBytes:
		f.padding = int(denseBytes - used)
	default:
		return p
	}
	return f.encode(p[:len(dst)], s, offset)
}
