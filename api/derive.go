package api

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
	"time"

	"github.com/google/uuid"
)

const referenceDomain = "weir-reference-v1\x00"

// DeriveID returns the ID of the transfer with this reference and time of creation, which is the
// same wherever it is worked out. The time counts in whole milliseconds, and follows Created's rules.
//
// The ID is a UUIDv7 of that time, whose other bits are a hash of the reference alone. It takes any
// spelling, so check one that comes from a database with Spelling.Check.
func DeriveID(reference string, created time.Time) (ID, error) {
	created, err := Created(reference, created)
	if err != nil {
		return ID{}, err
	}
	var id ID
	binary.BigEndian.PutUint64(id[:], uint64(created.UnixMilli())<<16)
	hash := sha256.Sum256([]byte(referenceDomain + reference))
	copy(id[6:], hash[:])
	id[6] = id[6]&0x0f | 0x70 // the version
	id[8] = id[8]&0x3f | 0x80 // the variant
	id[11] |= 0x80            // which is clear in every ID that an outbox of 0.4.0 made
	return id, nil
}

// Created returns a transfer's time of creation, cut to whole milliseconds. A reference that is a
// UUIDv7 or a ULID has a time of its own, so given may then be zero, and must otherwise equal it.
// An error is Malformed.
func Created(reference string, given time.Time) (time.Time, error) {
	own, dated := ReferenceTime(reference)
	if given.IsZero() {
		given = own
	}
	given = given.Truncate(time.Millisecond).UTC()
	switch {
	case reference == "":
		return time.Time{}, FieldErrorf(Malformed, "reference", "must not be empty")
	case given.IsZero():
		return time.Time{}, FieldErrorf(Malformed, "created",
			"give the time at which the transfer was created, and the same time in every repeat, unless its reference is a UUIDv7 or a ULID")
	case dated && !given.Equal(own):
		return time.Time{}, FieldErrorf(Malformed, "created",
			"is %s, but the reference is dated %s; give that time or none", given.Format(time.RFC3339Nano), own.Format(time.RFC3339Nano))
	case given.Year() < 1970 || given.Year() >= 2100:
		return time.Time{}, FieldErrorf(Malformed, "created", "must be in the years 1970 to 2099, not %d", given.Year())
	}
	return given, nil
}

// ReferenceTime returns the time in a reference that is a UUIDv7, with its hyphens, or a ULID.
func ReferenceTime(reference string) (time.Time, bool) {
	const uuidLength = 36
	if len(reference) == uuidLength {
		if id, err := uuid.Parse(reference); err == nil {
			return IDTime(id)
		}
	}
	return ulidTime(reference)
}

// ulidTime asks for a letter and a likely year, since a ULID has no version by which
// to tell it from an order number of the same length.
func ulidTime(reference string) (time.Time, bool) {
	const alphabet, timeDigits, length = "0123456789ABCDEFGHJKMNPQRSTVWXYZ", 10, 26
	if len(reference) != length {
		return time.Time{}, false
	}
	millis, letters := int64(0), false
	for i, c := range []byte(reference) {
		if c >= 'a' && c <= 'z' {
			c -= 'a' - 'A'
		}
		digit := strings.IndexByte(alphabet, c)
		if digit < 0 {
			return time.Time{}, false
		}
		letters = letters || digit > 9
		if i < timeDigits {
			millis = millis<<5 | int64(digit)
		}
	}
	at := time.UnixMilli(millis).UTC()
	if !letters || at.Year() < 2020 || at.Year() >= 2100 {
		return time.Time{}, false
	}
	return at, true
}

// IDTime returns the time in an ID that is a UUIDv7.
func IDTime(id ID) (time.Time, bool) {
	if id.Version() != 7 || id.Variant() != uuid.RFC4122 {
		return time.Time{}, false
	}
	return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) >> 16)).UTC(), true
}
