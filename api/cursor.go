package api

import (
	"encoding/hex"
	"strconv"
	"strings"
)

// ParamCursor is the query parameter with which a read or a tail goes on from a Cursor.
const ParamCursor = "cursor"

// ErrBadCursor is for text that no validator has handed out as a Cursor.
var ErrBadCursor = &Error{Reason: Malformed, Field: ParamCursor, Message: "must be the whole cursor of a page or a record"}

// ErrTwoStarts is for a read that names a cursor, and a position or an epoch too.
var ErrTwoStarts = &Error{Reason: Malformed, Field: ParamCursor, Message: "says where to read and in which epoch, so leave out from and epoch"}

// Cursor says how far a reader has read, and in which history. A reader stores it, as text or
// JSON, with whatever it has made of the records. A validator goes on from it only if its own
// log holds those same records. The zero Cursor names no place, and its text is empty.
type Cursor struct {
	Log   LogID
	Epoch uint64
	// Term is a Raft term by which the records had committed, or zero if none is known.
	Term uint64
	// Position is the last that has been read.
	Position uint64
	// Tag says which records it has passed over. See CheckFilter.
	Tag FilterTag
}

// A tag shares the term's number in a cursor's text, so that programs which know of no tags carry it unharmed.
// From the top, that number then has the bit tagged, the tag, and the term. A term that does not fit is left unknown.
const (
	tagged   = 1 << (tagBits + termBits)
	termBits = 34
)

func (c Cursor) termAndTag() uint64 {
	if c.Tag == 0 {
		return c.Term
	} else if c.Term >= 1<<termBits {
		c.Term = 0
	}
	return tagged | uint64(c.Tag)<<termBits | c.Term
}

// IsZero reports whether the cursor names no place.
func (c Cursor) IsZero() bool { return c == Cursor{} }

// At returns the cursor of another position in the same history.
func (c Cursor) At(position uint64) Cursor {
	if position > c.Position {
		c.Term, c.Tag = 0, 0 // it may yet commit in any term, and no filter has read that far
	}
	c.Position = position
	return c
}

// AppendText puts the log's ID last, so that text which was cut short is no cursor at all.
func (c Cursor) AppendText(text []byte) ([]byte, error) {
	if c.IsZero() {
		return text, nil
	}
	for _, n := range [...]uint64{c.Position, c.termAndTag(), c.Epoch} {
		text = append(strconv.AppendUint(text, n, 10), '.')
	}
	return hex.AppendEncode(text, c.Log[:]), nil
}

// MarshalText gives at most 96 characters, none of which needs escaping in JSON, a URL or a shell.
func (c Cursor) MarshalText() ([]byte, error) { return c.AppendText(nil) }

func (c Cursor) String() string {
	text, _ := c.MarshalText()
	return string(text)
}

// UnmarshalText is ParseCursor.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCursor(string(text))
	return err
}

// ParseCursor is the inverse of String. Its error is ErrBadCursor.
func ParseCursor(text string) (c Cursor, err error) {
	if text == "" {
		return c, nil
	}
	for _, n := range [...]*uint64{&c.Position, &c.Term, &c.Epoch} {
		var digits string
		digits, text, _ = strings.Cut(text, ".")
		if *n, err = strconv.ParseUint(digits, 10, 63); err != nil {
			return Cursor{}, ErrBadCursor
		}
	}
	if len(text) != hex.EncodedLen(len(c.Log)) || c.Epoch == 0 {
		return Cursor{}, ErrBadCursor
	}
	if _, err := hex.Decode(c.Log[:], []byte(text)); err != nil {
		return Cursor{}, ErrBadCursor
	}
	if c.Term >= tagged {
		c.Tag, c.Term = FilterTag((c.Term-tagged)>>termBits), c.Term%(1<<termBits)
	}
	return c, nil
}
