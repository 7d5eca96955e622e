// Package load drives any system with the same records and the same timing, and
// checks its answers against what it stored.
package load

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"
)

// A record is 250 bytes, its ID included.
const (
	IDBytes   = 16
	BodyBytes = 250 - IDBytes
)

// ID is shaped like a UUIDv7: eight bytes name the run, and eight count its records.
type ID [IDBytes]byte

// variant is the top of the count, as RFC 9562 requires.
const variant = 1 << 63

// firstID starts a run whose IDs sort after those of earlier runs.
func firstID(now time.Time) (id ID) {
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16|0x7000|rand.Uint64N(0x1000))
	return id.WithNumber(0)
}

// Number is the record's place in its run, from zero.
func (id ID) Number() uint64 { return binary.BigEndian.Uint64(id[8:]) &^ variant }

// WithNumber names another record of the same run.
func (id ID) WithNumber(n uint64) ID {
	binary.BigEndian.PutUint64(id[8:], variant|n)
	return id
}

// Body returns the record's incompressible bytes. They follow from its ID, so
// the check needs no copy of them.
func (id ID) Body() (body [BodyBytes]byte) {
	var noise rand.PCG
	noise.Seed(binary.BigEndian.Uint64(id[:]), id.Number())
	var word [8]byte
	for rest := body[:]; len(rest) > 0; rest = rest[copy(rest, word[:]):] {
		binary.LittleEndian.PutUint64(word[:], noise.Uint64())
	}
	return body
}

// Outcome is what the client learned of a write.
type Outcome uint8

// The outcomes.
const (
	Unknown   Outcome = iota // it may be stored
	Committed                // it must be stored
	Refused                  // it must not be stored
)

// Write is one record, and the answer to it.
type Write struct {
	ID      ID
	Outcome Outcome
	// Place is where the system says that it committed: a position, a sequence
	// number or a revision.
	Place uint64
}

// Target is a client of a running system.
type Target interface {
	// Write sends one request and fills in the answers that come before ctx
	// ends. Its error says why not all were commits. Many calls run at once.
	Write(ctx context.Context, writes []Write) error
	// ReadBack visits the stored records of the run that ended with last,
	// perhaps from several goroutines.
	ReadBack(ctx context.Context, last ID, visit Visitor) error
	// BodyBytes is how much of a body the target sends as it is. Weir puts its
	// signature in place of the rest.
	BodyBytes() int
	Close()
}

// Visitor hears of one stored record.
type Visitor func(id ID, body []byte, place uint64)
