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
	// Term is a Raft term by which the records had committed, or zero if none is known. With a Stretch, it counts from that stretch's first.
	Term uint64
	// Stretch is the ID of the Stretch in which it was given out, or zero. Grown is set with it if the epoch is a growth's.
	Stretch uint32
	Grown   bool
	// Position is the last that has been read.
	Position uint64
	// Tag says which records it has passed over. See CheckFilter.
	Tag FilterTag
}

// A tag and a stretch share the term's number in a cursor's text, so that programs which know of neither carry them unharmed.
// From the top, that number then has the bit packed, the tag, and termBits for the rest. Those are a term, which is left
// unknown if it does not fit, or else the bits inStretch and inGrowth, the stretch, and the term in that stretch.
const (
	packed          = 1 << (tagBits + termBits)
	termBits        = 2 + stretchBits + stretchTermBits
	inStretch       = 1 << (termBits - 1)
	inGrowth        = 1 << (termBits - 2)
	stretchBits     = 20
	stretchTermBits = 12
)

func (c Cursor) packTerm() uint64 {
	switch {
	case c.Stretch != 0:
		if c.Term = inStretch | uint64(c.Stretch&MaxStretchID)<<stretchTermBits | min(c.Term, lateInStretch); c.Grown {
			c.Term |= inGrowth
		}
	case c.Tag == 0:
		return c.Term
	case c.Term >= inStretch:
		c.Term = 0
	}
	return packed | uint64(c.Tag)<<termBits | c.Term
}

func (c *Cursor) unpackTerm() {
	if c.Term < packed {
		return
	}
	if c.Tag, c.Term = FilterTag((c.Term-packed)>>termBits), c.Term%(1<<termBits); c.Term >= inStretch {
		c.Stretch, c.Grown, c.Term = uint32(c.Term>>stretchTermBits)&MaxStretchID, c.Term&inGrowth != 0, c.Term&lateInStretch
	}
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
	for _, n := range [...]uint64{c.Position, c.packTerm(), c.Epoch} {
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
	c.unpackTerm()
	return c, nil
}
