package record

import (
	"encoding/binary"
	"slices"
	"sync"
)

// Join turns split payloads, as split.go describes them, back into the payloads end to
// end. It appends them to dst, and fails if they do not fit in its capacity.
func Join(dst, split []byte) ([]byte, error) {
	j := joiners.Get().(*joiner)
	defer joiners.Put(j)
	if !j.read(split) {
		return nil, ErrMalformed
	}
	for _, outline := range j.fields[outlineField].values {
		for in := (reader{rest: outline.of(j.bytes)}); ; {
			text := in.bytes(in.number())
			number := in.number()
			if in.failed || number >= len(j.fields) || len(text) > cap(dst)-len(dst) {
				return nil, ErrMalformed
			}
			if dst = append(dst, text...); number == outlineField {
				break
			}
			f := &j.fields[number]
			if len(f.values) == 0 || int(f.values[0].length) > cap(dst)-len(dst) {
				return nil, ErrMalformed
			}
			dst, f.values = append(dst, f.values[0].of(j.bytes)...), f.values[1:]
		}
	}
	return dst, nil
}

// joiner is scratch space. Each value takes a byte of the input, which so bounds it all.
type joiner struct {
	fields []joinedField
	// spans holds the values of every field, and fresh the new values of one.
	spans, fresh []span
	// bytes holds the new values of every field, none transposed.
	bytes []byte
}

type joinedField struct {
	header    int
	values    []span // those yet to be used
	newValues []span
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
		j.fields = append(j.fields, joinedField{header: header})
		if values += header / 2; values > len(in.rest) {
			return false
		}
	}
	j.spans, j.fresh = slices.Grow(j.spans[:0], values), slices.Grow(j.fresh[:0], values)
	newBytes := 0
	for i := range j.fields {
		f, first, firstNew := &j.fields[i], len(j.spans), len(j.fresh)
		for range f.header / 2 {
			code := in.number()
			if code%2 == 0 {
				value := span{uint32(newBytes), uint32(code / 2)}
				j.spans, j.fresh = append(j.spans, value), append(j.fresh, value)
				if newBytes += code / 2; newBytes > len(in.rest) || f.header%2 == 1 && code/2 > maxTransposed {
					return false
				}
			} else if number := firstNew + code/2; number < len(j.fresh) {
				j.spans = append(j.spans, j.fresh[number])
			} else {
				return false
			}
		}
		f.values, f.newValues = j.spans[first:], j.fresh[firstNew:]
	}
	if in.failed || newBytes != len(in.rest) {
		return false
	}
	j.bytes = append(j.bytes[:0], in.rest...)
	for _, f := range j.fields {
		if f.header%2 == 1 && len(f.newValues) > 0 {
			j.untranspose(f.newValues, in.rest)
		}
	}
	return true
}

func (j *joiner) untranspose(values []span, from []byte) {
	var next places
	next.start(values, values[0].at)
	for _, value := range values {
		to := value.of(j.bytes)
		for i, at := range next[:len(to)] {
			to[i], next[i] = from[at], at+1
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
