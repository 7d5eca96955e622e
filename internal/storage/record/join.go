package record

import (
	"encoding/binary"
	"slices"
	"sync"
)

// shortCopy is how many bytes are copied at once for any shorter value, which spares it a call and its branches.
const shortCopy = 32

// Join turns split payloads, as split.go describes them, back into the payloads end to
// end. It appends them to dst, and fails if they do not fit in its capacity, all of which it may change.
func Join(dst, split []byte) ([]byte, error) {
	j := joiners.Get().(*joiner)
	defer joiners.Put(j)
	if !j.read(split) || !j.readOutlines() {
		return nil, ErrMalformed
	}
	out, end, from, fields, spans := dst[:cap(dst)], len(dst), j.bytes, j.fields, j.spans
	put := func(s span) (fits bool) {
		if s.length <= shortCopy && end+shortCopy <= len(out) {
			const half = shortCopy / 2 // the most that the compiler copies without a call
			to, from := (*[shortCopy]byte)(out[end:]), (*[shortCopy]byte)(from[s.at:])
			*(*[half]byte)(to[:]), *(*[half]byte)(to[half:]) = [half]byte(from[:]), [half]byte(from[half:])
		} else if copy(out[end:], s.of(from)) < int(s.length) {
			return false
		}
		end += int(s.length)
		return true
	}
	for _, outline := range spans[:fields[outlineField].end] {
		for _, step := range j.steps[j.firstStep[outline.at]:] {
			if !put(step.span) {
				return nil, ErrMalformed
			} else if step.field == outlineField {
				break
			}
			f := &fields[step.field]
			if f.next == f.end || !put(spans[f.next]) {
				return nil, ErrMalformed
			}
			f.next++
		}
	}
	return out[:end], nil
}

// joiner is scratch space. Each value takes a byte of the input, which so bounds it all.
type joiner struct {
	fields []joinedField
	// spans holds the values of every field, and fresh the new ones.
	spans, fresh []span
	// bytes holds the new values of every field, none transposed, and then room for a shortCopy.
	bytes []byte
	// steps holds each new outline's texts, with the field that follows. firstStep finds them by the outline's offset.
	steps     []value
	firstStep []uint32
}

// joinedField holds no pointer, since to change one for each value would cost a write barrier.
type joinedField struct {
	header int
	// The values yet to be used are spans[next:end], and the new ones fresh[firstNew:endNew].
	next, end, firstNew, endNew int
}

var joiners = sync.Pool{New: func() any { return &joiner{} }}

// read finds every field's values.
func (j *joiner) read(split []byte) (ok bool) {
	in := reader{rest: split}
	fields, values := in.number(), 0
	if fields == 0 || fields > maxFields {
		return false
	}
	j.fields = j.fields[:0]
	for range fields {
		header := in.number()
		j.fields = append(j.fields, joinedField{header: header, next: values, end: values + header/2})
		if values += header / 2; values > len(in.rest) {
			return false
		}
	}
	j.spans, j.fresh = slices.Grow(j.spans[:0], values)[:values], slices.Grow(j.fresh[:0], values)[:values]
	spans, fresh, codes := j.spans, j.fresh, in.rest
	at, news, newBytes := 0, 0, 0
	for i := range j.fields {
		f, longest := &j.fields[i], 0
		f.firstNew = news
		for v := f.next; v < f.end; v++ {
			var code int
			if at < len(codes) && codes[at] < 0x80 { // nearly all are
				code, at = int(codes[at]), at+1
			} else {
				in.rest = codes[at:]
				code = in.number()
				at = len(codes) - len(in.rest)
			}
			if code%2 == 0 {
				spans[v] = span{uint32(newBytes), uint32(code / 2)}
				fresh[news], news, longest = spans[v], news+1, max(longest, code/2)
				if newBytes += code / 2; newBytes > len(codes) {
					return false
				}
			} else if number := f.firstNew + code/2; number < news {
				spans[v] = fresh[number]
			} else {
				return false
			}
		}
		if f.endNew = news; f.header%2 == 1 && longest > maxTransposed {
			return false
		}
	}
	if in.failed || newBytes != len(codes)-at {
		return false
	}
	j.bytes = append(append(j.bytes[:0], codes[at:]...), make([]byte, shortCopy)...)
	for _, f := range j.fields {
		if f.header%2 == 1 && f.endNew > f.firstNew {
			j.untranspose(fresh[f.firstNew:f.endNew], codes[at:])
		}
	}
	return true
}

// readOutlines parses each outline once, however many payloads have it.
func (j *joiner) readOutlines() (ok bool) {
	j.steps, j.firstStep = j.steps[:0], j.firstStep[:0]
	for _, outline := range j.fresh[:j.fields[outlineField].endNew] {
		j.firstStep = append(slices.Grow(j.firstStep, int(outline.at)-len(j.firstStep))[:outline.at], uint32(len(j.steps)))
		for in, number := (reader{rest: outline.of(j.bytes)}), -1; number != outlineField; {
			length := in.number()
			text := span{outline.at + outline.length - uint32(len(in.rest)), uint32(length)}
			in.bytes(length)
			if number = in.number(); in.failed || number >= len(j.fields) {
				return false
			}
			j.steps = append(j.steps, value{text, uint32(number)})
		}
	}
	return true
}

func (j *joiner) untranspose(values []span, from []byte) {
	var next places
	next.start(values, values[0].at)
	// Up to the shortest value's end, a value's bytes are evenly spaced, and are gathered a word at a time.
	count, shortest := len(values), uint32(maxTransposed)
	for _, value := range values {
		shortest = min(shortest, value.length)
	}
	for v, value := range values {
		to, at := value.of(j.bytes), int(values[0].at)+v
		i := uint32(0)
		for ; i+4 <= shortest; i, at = i+4, at+4*count {
			binary.LittleEndian.PutUint32(to[i:], uint32(from[at])|uint32(from[at+count])<<8|uint32(from[at+2*count])<<16|uint32(from[at+3*count])<<24)
		}
		for ; i < value.length; i++ {
			to[i] = from[next[i]]
			next[i]++
		}
	}
}

// reader gives zeros and nothing once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

// number reads a uvarint. None in a batch is above twice its size.
func (r *reader) number() int {
	if len(r.rest) > 0 && r.rest[0] < 0x80 { // nearly all are
		value := r.rest[0]
		r.rest = r.rest[1:]
		return int(value)
	}
	value, n := binary.Uvarint(r.rest)
	if n <= 0 || value > 2*MaxBatchBytes+1 {
		r.rest, r.failed = nil, true
		return 0
	}
	r.rest = r.rest[n:]
	return int(value)
}

func (r *reader) bytes(n int) (taken []byte) {
	if n > len(r.rest) {
		r.rest, r.failed = nil, true
		return nil
	}
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}
