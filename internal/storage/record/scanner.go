package record

import "bytes"

// A scanner finds the values in a payload, by the punctuation that JSON, XML, CSV
// and forms have in common. It knows no schema and checks no syntax: all that it
// does not call a value is kept as text, so a wrong guess costs only bytes.
type scanner struct {
	// The payload ends the data.
	data     []byte
	at       int
	isBinary bool
	// name is the last key or tag. Until there is one, separators tells the fields of a row apart.
	name       []byte
	separators int
}

const (
	// A separator ends one field of a row.
	separator = 1 << iota
	// punctuation ends a value that is not in quotes.
	punctuation
	// padding is skipped before a value, and may be inside one.
	padding
)

var classes = func() (classes [256]uint8) {
	for class, members := range map[uint8]string{separator | punctuation: ",;|\t", punctuation: "\"<>{}[]=&\r\n", padding: ": /"} {
		for _, c := range []byte(members) {
			classes[c] = class
		}
	}
	return classes
}()

// newScanner takes a payload with a control character near its start to be binary, and so one value.
func newScanner(data []byte, at int) scanner {
	const near = 32
	for _, c := range data[at:min(len(data), at+near)] {
		if c < ' ' && classes[c] == 0 {
			return scanner{data: data, at: at, isBinary: true, name: data[:0]}
		}
	}
	return scanner{data: data, at: at}
}

// next finds the next value, which is data[start:end]. If there is none, both are the end of the data.
func (s *scanner) next() (start, end int, found bool) {
	p := s.data
	for s.at < len(p) {
		switch c := p[s.at]; {
		case s.isBinary:
			start, s.at = s.at, len(p)
			return start, s.at, true
		case c == '"':
			start, end = s.at+1, s.closingQuote(s.at+1)
			if s.at = end + 1; !s.nextIs(':') {
				return start, end, true
			}
			s.name = p[start:end]
		case c == '<':
			start, s.at = s.at, s.runEnd(s.at+1)
			s.name = p[start:s.at]
		case classes[c] != 0:
			s.separators += int(classes[c] & separator)
			if s.at++; c == '\n' {
				s.separators = 0
			}
		default:
			start, s.at = s.at, s.runEnd(s.at)
			if !s.nextIs('=') || s.at-start > longestName {
				return start, s.at, true
			}
			s.name = p[start:s.at]
		}
	}
	return len(p), len(p), false
}

// longestName keeps base64, which may end in "=", from being taken for a name.
const longestName = 20

func (s *scanner) nextIs(c byte) bool { return s.at < len(s.data) && s.data[s.at] == c }

func (s *scanner) runEnd(at int) int {
	p := s.data
	for at < len(p) && classes[p[at]]&punctuation == 0 {
		at++
	}
	return at
}

func (s *scanner) closingQuote(at int) int {
	for ; ; at++ {
		n := bytes.IndexByte(s.data[at:], '"')
		if n < 0 {
			return len(s.data)
		}
		if at += n; s.data[at-1] != '\\' {
			return at
		}
	}
}
