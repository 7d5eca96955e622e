package httpapi

import (
	"fmt"
	"iter"

	"github.com/segmentio/encoding/json"

	"github.com/weirlog/weir/api"
)

// maxDepth bounds the nesting of a value that is passed over.
const maxDepth = 16

// scanner adds JSON's grammar to a tokenizer, which checks only single tokens.
// Its methods start on a value's first token and stop on its last. The first
// error sticks, and ends every loop.
type scanner struct {
	token json.Tokenizer
	size  int
	err   *api.Error
}

// start moves to the first token of text.
func (s *scanner) start(text []byte) {
	s.token.Reset(text)
	s.size, s.err = len(text), nil
	s.next()
}

// finish checks that nothing follows the value, and lets go of the text.
func (s *scanner) finish() *api.Error {
	if s.err == nil && (s.token.Next() || s.token.Err != nil) {
		s.expected("the end of the body")
	}
	s.token.Reset(nil)
	return s.err
}

func (s *scanner) next() bool {
	if s.err != nil {
		return false
	}
	from := s.size - s.token.Remaining()
	switch {
	case s.token.Next():
		return true
	case s.token.Err != nil:
		s.fail(api.Errorf(api.Malformed, "the body is not valid JSON after byte %d", from))
	default:
		s.fail(api.Errorf(api.Malformed, "the body ends before its JSON is complete"))
	}
	return false
}

func (s *scanner) fail(cause *api.Error) {
	if s.err == nil {
		s.err = cause
	}
}

func (s *scanner) expected(what string) {
	if s.err == nil {
		at := s.size - s.token.Remaining() - len(s.token.Value)
		s.err = &api.Error{Reason: api.Malformed, Message: fmt.Sprintf("the body's JSON should have %s at byte %d", what, at+1)}
	}
}

func (s *scanner) atString() bool { return s.token.Kind().Class() == json.String }

// members yields each name of an object, with the scanner on its value.
func (s *scanner) members() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for more := s.open('{', '}'); more; more = s.proceed('}') {
			name, ok := s.name()
			if !ok || !yield(name) {
				return
			}
		}
	}
}

// elements yields each index of an array, with the scanner on its value.
func (s *scanner) elements() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, more := 0, s.open('[', ']'); more && yield(i); i++ {
			more = s.proceed(']')
		}
	}
}

// open enters an object or array, and reports whether anything is in it.
func (s *scanner) open(opening, closing json.Delim) bool {
	if s.token.Delim != opening {
		s.expected(fmt.Sprintf("%q", rune(opening)))
	}
	return s.next() && s.token.Delim != closing
}

// proceed passes the comma after a value, and reports whether there was one.
func (s *scanner) proceed(closing json.Delim) bool {
	if !s.next() || s.token.Delim == closing {
		return false
	}
	if s.token.Delim != ',' {
		s.expected(fmt.Sprintf("',' or %q", rune(closing)))
	}
	return s.next()
}

func (s *scanner) name() (name []byte, ok bool) {
	if !s.atString() {
		s.expected("a name in double quotes")
		return nil, false
	}
	name = s.token.String()
	if s.next() && s.token.Delim != ':' {
		s.expected("':'")
	}
	return name, s.next()
}

// skip passes over a value of any type.
func (s *scanner) skip() {
	switch {
	case s.token.Delim == 0:
	case s.token.Depth >= maxDepth:
		s.expected("less nesting")
	case s.token.Delim == '{':
		for range s.members() {
			s.skip()
		}
	case s.token.Delim == '[':
		for range s.elements() {
			s.skip()
		}
	default:
		s.expected("a value")
	}
}
