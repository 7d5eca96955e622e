package record

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
)

// Split payloads, which need Level3, have the values of each field side by side, where
// they compress better. What is left of a payload is its outline, which is a value of field 0.
//
//	count of fields | for each: its count of values × 2, + 1 if it is transposed
//	| for each: a code for each value | for each: the bytes of its new values
//
//	code:    a new value's length × 2, or the number of an earlier new value × 2 + 1
//	outline: length | text | field, and so on until the field is 0
//
// All numbers are uvarints. A transposed field has the first byte of every new value,
// then the second byte of all that have one, and so on.
const (
	outlineField = 0
	maxFields    = 512
	// maxTransposed is the longest value of a transposed field.
	maxTransposed = 255
)

// span is where a value is in a buffer.
type span struct{ at, length uint32 }

func spanOf(start, end int) span { return span{uint32(start), uint32(end - start)} }

func (s span) of(buffer []byte) []byte { return buffer[s.at : s.at+s.length] }

// splitter is scratch space, in proportion to the largest batch. The zero value is ready.
type splitter struct {
	// text is the payloads, and then their outlines.
	text []byte
	// found has the values in the order of the payloads, and sorted has them by field.
	found  []value
	sorted []span
	fields []field
	// byName and byPlace give a value its field.
	byName  map[string]int
	byPlace []int
	// followed counts the payloads that have fitted a template.
	template template
	followed int
	// seen is a hash table of one field's new values, by their numbers from 1.
	seen []uint32

	split []byte
	// partEnds cuts split into parts, each of which holds one kind of byte.
	partEnds []int
}

type value struct {
	span
	field uint32
}

type field struct {
	count      int
	values     []span
	transposed bool
}

// run splits payloads that lie end to end. Its results are valid until the next call.
func (s *splitter) run(payloads []byte, lengths []uint64) (split []byte, partEnds []int) {
	s.findValues(payloads, lengths)
	s.sort()

	s.split, s.partEnds = binary.AppendUvarint(s.split[:0], uint64(len(s.fields))), s.partEnds[:0]
	for i := range s.fields {
		f := &s.fields[i]
		header := f.count * 2
		if f.transposed = i != outlineField && s.suitsTransposing(f.values); f.transposed {
			header++
		}
		s.split = binary.AppendUvarint(s.split, uint64(header))
	}
	for i := range s.fields {
		s.fields[i].values = s.appendCodes(s.fields[i].values)
	}
	for _, f := range s.fields {
		if f.transposed {
			s.appendTransposed(f.values)
			continue
		}
		s.partEnds = append(s.partEnds, len(s.split))
		for _, v := range f.values {
			s.split = append(s.split, v.of(s.text)...)
		}
	}
	return s.split, append(s.partEnds, len(s.split))
}

// findValues takes them out of as many payloads as there are lengths.
func (s *splitter) findValues(payloads []byte, lengths []uint64) {
	s.text, s.found, s.fields = append(s.text[:0], payloads...), s.found[:0], append(s.fields[:0], field{})
	s.byName, s.byPlace = map[string]int{}, s.byPlace[:0]
	s.template, s.followed = template{steps: s.template.steps[:0]}, 0
	at := 0
	for _, length := range lengths {
		if data := payloads[:at+int(length)]; s.follow(data, at) {
			s.followed++
		} else {
			s.scan(data, at)
		}
		at += int(length)
	}
}

// scan takes the values out of the payload that ends the data, and makes its outline.
func (s *splitter) scan(data []byte, done int) {
	outlineAt, in, t := len(s.text), newScanner(data, done), &s.template
	for t.steps = t.steps[:0]; ; {
		start, end, found := in.next()
		t.end = spanOf(done, start)
		s.text = append(binary.AppendUvarint(s.text, uint64(start-done)), data[done:start]...)
		if !found {
			break
		}
		number := uint32(s.fieldAt(&in))
		s.text = binary.AppendUvarint(s.text, uint64(number))
		t.steps = append(t.steps, templateStep{t.end, number, start > done && data[start-1] == '"'})
		s.found, done = append(s.found, value{spanOf(start, end), number}), end
	}
	s.text = append(s.text, outlineField)
	t.outline = spanOf(outlineAt, len(s.text))
	if s.found = append(s.found, value{t.outline, outlineField}); in.isBinary { // whose value does not end at punctuation
		*t = template{steps: t.steps[:0]}
	}
}

// fieldAt is the field of the value that was just found. The last takes all that have no other.
func (s *splitter) fieldAt(in *scanner) int {
	if in.name == nil {
		for len(s.byPlace) <= in.separators && len(s.fields) < maxFields {
			s.byPlace, s.fields = append(s.byPlace, len(s.fields)), append(s.fields, field{})
		}
		if in.separators < len(s.byPlace) {
			return s.byPlace[in.separators]
		}
	} else if number, known := s.byName[string(in.name)]; known {
		return number
	} else if len(s.fields) < maxFields {
		s.byName[string(in.name)], s.fields = len(s.fields), append(s.fields, field{})
	}
	return len(s.fields) - 1
}

func (s *splitter) sort() {
	for _, v := range s.found {
		s.fields[v.field].count++
	}
	s.sorted = slices.Grow(s.sorted[:0], len(s.found))
	free := s.sorted[:len(s.found)]
	for i := range s.fields {
		f := &s.fields[i]
		f.values, free = free[:0], free[f.count:]
	}
	for _, v := range s.found {
		f := &s.fields[v.field]
		f.values = append(f.values, v.span)
	}
}

// seed keeps a gateway from choosing values that collide. The result does not depend on it.
var seed = maphash.MakeSeed()

// appendCodes returns the new values, in the place of them all.
func (s *splitter) appendCodes(values []span) (fresh []span) {
	s.partEnds = append(s.partEnds, len(s.split))
	size := 2 << bits.Len(uint(len(values)))
	s.seen = append(s.seen[:0], make([]uint32, size)...)
	seen, mask := s.seen, uint64(size-1)
	fresh = values[:0]
	for _, v := range values {
		text := v.of(s.text)
		slot := maphash.Bytes(seed, text) & mask
		for seen[slot] != 0 && !bytes.Equal(fresh[seen[slot]-1].of(s.text), text) {
			slot = (slot + 1) & mask
		}
		code := seen[slot]*2 - 1
		if seen[slot] == 0 {
			fresh = append(fresh, v)
			seen[slot], code = uint32(len(fresh)), v.length*2
		}
		s.split = binary.AppendUvarint(s.split, uint64(code))
	}
	return fresh
}

// suitsTransposing is true of numbers, dates and identifiers, in which a byte's
// place says most about it. Words are better left whole, so that they can be matched.
func (s *splitter) suitsTransposing(values []span) bool {
	const sample = 16
	if len(values) < sample || slices.ContainsFunc(values, func(v span) bool { return v.length > maxTransposed }) {
		return false
	}
	letters, all := 0, 0
	for _, v := range values[:sample] {
		all += int(v.length)
		for _, c := range v.of(s.text) {
			if 'f' < c && c <= 'z' { // the others may be hexadecimal
				letters++
			}
		}
	}
	return letters < all/4
}

// places has, for each place in a transposed field's values, the offset of its next byte.
type places [maxTransposed + 1]uint32

// start lays out the values from an offset. Past the longest, each place is at their end.
func (p *places) start(values []span, at uint32) {
	for _, v := range values {
		p[v.length]++
	}
	longer := uint32(len(values))
	for i, ended := range p {
		longer -= ended
		p[i], at = at, at+longer
	}
}

func (s *splitter) appendTransposed(values []span) {
	var next places
	next.start(values, uint32(len(s.split)))
	end := next[maxTransposed]
	for i := 0; next[i] < end; i++ {
		s.partEnds = append(s.partEnds, int(next[i]))
	}
	split := slices.Grow(s.split, int(end)-len(s.split))[:end]
	for _, v := range values {
		from := v.of(s.text)
		for i, at := range next[:len(from)] {
			split[at], next[i] = from[i], at+1
		}
	}
	s.split = split
}
