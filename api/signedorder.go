package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/google/uuid"
)

// In a signed sequence every write is in a bundle whose seed names its place, so the bundle's signature covers that
// place. Marks in the sequence and in the seeds keep a proxy from passing either off as unsigned. docs/ordered.md describes it.
const (
	orderDomain  = "weir-order-v1\x00"
	orderMark    = "ordr"
	orderVersion = 8 // of UUIDs, which no random one has
)

// NewSignedSequence returns a random one.
func NewSignedSequence() uuid.UUID {
	sequence := uuid.New()
	copy(sequence[:], orderMark)
	sequence[6] = sequence[6]&0x0f | orderVersion<<4
	return sequence
}

// Signed reports whether a request, which need not be ordered, is of a signed sequence.
func (o *Order) Signed() bool {
	return o != nil && o.Sequence.Version() == orderVersion && bytes.HasPrefix(o.Sequence[:], []byte(orderMark))
}

// SeedAt is the seed of a bundle that begins at some index of a request in a signed sequence.
func (o Order) SeedAt(index int) (seed Seed) {
	var room [64]byte
	place := append(append(room[:0], orderDomain...), o.Sequence[:]...)
	place = binary.BigEndian.AppendUint64(place, uint64(o.Offset)+uint64(index))
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(place, o.Epoch))
	copy(seed[copy(seed[:], orderMark):], digest[:])
	return seed
}

// NamesPlace reports whether a bundle with this seed may commit only in a signed sequence.
func (s Seed) NamesPlace() bool { return bytes.HasPrefix(s[:], []byte(orderMark)) }
