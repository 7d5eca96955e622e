package api

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// Spelling is the one way in which a gateway writes those references that a database may give back in
// another. An ID hashes the very text, so two spellings of a reference would be two transfers.
//
// The zero value is the usual one: UUIDs in small letters with hyphens, and ULIDs in capitals.
// None but AnySpelling takes a space at either end, or text that is not in Unicode's NFC.
type Spelling uint8

// The ways in which a Spelling may differ from the usual one. They can be combined.
const (
	CapitalUUIDs Spelling = 1 << iota
	BareUUIDs             // with no hyphens
	BracedUUIDs
	SmallULIDs
	// AnySpelling checks nothing. It is safe only if references are stored byte for byte.
	AnySpelling
)

var spellingNames = []string{"capital-uuids", "bare-uuids", "braced-uuids", "small-ulids", "any"}

const usualSpelling = "usual"

// ParseSpelling is the inverse of String.
func ParseSpelling(text string) (s Spelling, err error) {
	if text == usualSpelling {
		return 0, nil
	}
	for name := range strings.SplitSeq(text, ",") {
		bit := slices.Index(spellingNames, name)
		if bit < 0 {
			return 0, fmt.Errorf("a spelling is %s, or some of %s with commas between them; not %.100q", usualSpelling, strings.Join(spellingNames, ", "), name)
		}
		s |= 1 << bit
	}
	return s, nil
}

func (s Spelling) String() string {
	var names []string
	for bit, name := range spellingNames {
		if s&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	if names == nil {
		return usualSpelling
	}
	return strings.Join(names, ",")
}

// StatedSpelling is a Spelling plus one, or zero where none is stated. In JSON it is the Spelling's name.
type StatedSpelling uint8

// Stated is the inverse of StatedSpelling.Spelling.
func (s Spelling) Stated() StatedSpelling { return StatedSpelling(s + 1) }

// Spelling is the usual one if none is stated.
func (s StatedSpelling) Spelling() Spelling { return Spelling(max(s, 1) - 1) }

// MarshalText implements encoding.TextMarshaler.
func (s StatedSpelling) MarshalText() ([]byte, error) {
	if s == 0 {
		return nil, nil
	}
	return []byte(s.Spelling().String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *StatedSpelling) UnmarshalText(text []byte) error {
	if *s = 0; len(text) == 0 {
		return nil
	}
	spelling, err := ParseSpelling(string(text))
	if err == nil {
		*s = spelling.Stated()
	}
	return err
}

// Check refuses a reference that is spelled otherwise. An error is Malformed.
func (s Spelling) Check(reference string) error {
	if right := s.Respell(reference); right != reference {
		return FieldErrorf(Malformed, "reference", "%+.210q is another spelling of %+.210q, and a database that turns one into the other "+
			"would make a repeat into a second transfer. Use the latter only if this transfer was never sent. If it may have been, or your gateway "+
			"always spells it so, keep it and declare that, as `weir gateway spelling` does for outboxes", reference, right)
	}
	return nil
}

// Respell gives the same text for all spellings of one reference. That has another ID than the rest.
func (s Spelling) Respell(reference string) string {
	if s&AnySpelling != 0 {
		return reference
	}
	reference = norm.NFC.String(strings.TrimSpace(reference))
	if digits, ok := uuidDigits(reference); ok {
		return s.spellUUID(digits)
	}
	if _, ok := ulidTime(reference); !ok {
		return reference
	} else if s&SmallULIDs != 0 {
		return strings.ToLower(reference)
	}
	return strings.ToUpper(reference)
}

// uuidDigits goes by the shape alone. With a test of the version, only one hash in eight would be refused.
// A row of decimal digits is an order number, as all but one UUID in a million has a letter.
func uuidDigits(text string) (digits string, ok bool) {
	if len(text) > 2 && text[0] == '{' && text[len(text)-1] == '}' {
		text = text[1 : len(text)-1]
	}
	if len(text) == 36 && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-' {
		digits = strings.ReplaceAll(text, "-", "")
	} else if strings.ContainsAny(text, "abcdefABCDEF") {
		digits = text
	}
	return digits, len(digits) == 32 && strings.Trim(digits, "0123456789abcdefABCDEF") == ""
}

func (s Spelling) spellUUID(text string) string {
	if text = strings.ToLower(text); s&CapitalUUIDs != 0 {
		text = strings.ToUpper(text)
	}
	if s&BareUUIDs == 0 {
		text = text[:8] + "-" + text[8:12] + "-" + text[12:16] + "-" + text[16:20] + "-" + text[20:]
	}
	if s&BracedUUIDs != 0 {
		text = "{" + text + "}"
	}
	return text
}
