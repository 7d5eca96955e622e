package api

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
)

// Bundle is what a bundle states beside its records and their one signature. A bundle is consecutive writes of
// one gateway and key version, with distinct IDs, which commit at consecutive positions or not at all. In a
// request its first write has the Bundle and the signature, and the rest have neither. docs/bundles.md describes it.
type Bundle struct {
	Count uint16 `json:"count"`
	Seed  Seed   `json:"seed"`
}

// BundlePlace is where a record is in its bundle. It is zero for a record that was signed singly.
type BundlePlace struct {
	// Index counts from zero, so the bundle begins that many positions earlier.
	Index uint16 `json:"index"`
	Bundle
}

// Seed gives each record of a bundle its salt. It is base64 in JSON.
type Seed [16]byte

// NewSeed returns a random one, which names no place in a sequence.
func NewSeed() (seed Seed) {
	for first := true; first || seed.NamesPlace(); first = false {
		_, _ = rand.Read(seed[:]) // it never fails
	}
	return seed
}

// MarshalText implements encoding.TextMarshaler.
func (s Seed) MarshalText() ([]byte, error) { return base64.StdEncoding.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Seed) UnmarshalText(text []byte) error {
	seed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(seed) != len(s) {
		return fmt.Errorf("a seed must be %d bytes in base64", len(s))
	}
	*s = Seed(seed)
	return nil
}

const (
	// MaxBundleBytes bounds the sum of BundledBytes over a bundle's writes, if they are several.
	MaxBundleBytes = 256 << 10
	// UsualBundleWrites is the most that a sender should bundle for speed alone. More would save
	// under half a byte a record, and a repeat among them would have more sent singly.
	UsualBundleWrites = 128
	// MaxBundleWrites follows from MaxBundleBytes.
	MaxBundleWrites = MaxBundleBytes / bundledOverhead

	bundledOverhead = 96
)

// BundledBytes is what a write with a payload of some size counts toward MaxBundleBytes.
func BundledBytes(payloadBytes int) int { return payloadBytes + bundledOverhead }

// Unbundle refuses a write that is not in the log, and cannot get there in this bundle: another of
// the bundle's IDs is taken or too old, or the bundle is more than a validator may hold.
const Unbundle Reason = "unbundle"

// SignBundle makes one bundle of some writes, of which there must be 1 to MaxBundleWrites.
func (s Signer) SignBundle(log LogID, seed Seed, writes []Write) {
	MarkBundle(writes, seed)
	var room [MaxSignedBundleBytes]byte
	signature := s.Sign(AppendSignedBundle(room[:0], log, writes))
	writes[0].Signature = signature[:]
}

// MarkBundle is SignBundle for those who sign by other means. The first
// write then needs a signature over the output of AppendSignedBundle.
func MarkBundle(writes []Write, seed Seed) {
	for i := range writes {
		writes[i].Bundle, writes[i].Signature = Bundle{}, nil
	}
	writes[0].Bundle = Bundle{Count: uint16(len(writes)), Seed: seed}
}

// AppendSignedBundle appends the bytes that a bundle's signature covers. The writes are exactly the bundle's.
func AppendSignedBundle(dst []byte, log LogID, writes []Write) []byte {
	tree := NewBundleTree(writes[0].Bundle.Seed)
	for i := range writes {
		tree.Add(writes[i].ID, writes[i].Void, writes[i].Payload)
	}
	return tree.AppendSigned(dst, log, writes[0].Gateway)
}

// SignedTogether counts the first writes of some that share a signature, and so their fate. That is 1 unless the first
// begins a bundle. If the bundle's form is wrong, it counts those that seem to belong to it, and all are invalid for the cause.
func SignedTogether(writes []Write) (count int, cause *Error) {
	first := &writes[0]
	stated, bytes := int(first.Bundle.Count), BundledBytes(len(first.Payload))
	if stated == 0 {
		return 1, nil
	}
	for count = 1; count < min(stated, len(writes)); count++ {
		w := &writes[count]
		if len(w.Signature) > 0 || w.Bundle.Count > 0 {
			break
		}
		if w.Gateway != first.Gateway || max(w.KeyVersion, 1) != max(first.KeyVersion, 1) {
			cause = errMixedBundle
		}
		bytes += BundledBytes(len(w.Payload))
	}
	switch {
	case count < stated:
		cause = FieldErrorf(Malformed, "bundle", "has a count of %d, but %d writes; only its first may have a signature", stated, count)
	case bytes > MaxBundleBytes && count > 1: // any payload may go alone, as it must in a signed order
		cause = FieldErrorf(TooLarge, "bundle", "is %d bytes, with %d counted for each write beside its payload, and the limit is %d", bytes, bundledOverhead, MaxBundleBytes)
	}
	return count, cause
}

var errMixedBundle = FieldErrorf(Malformed, "bundle", "has a write that is malformed, or is of another gateway or key version than the first")

// These are the failures of VerifyBundle.
var (
	ErrBundleNotWhole = errors.New("the records are not one whole bundle")
	ErrBundleForged   = errors.New("the signature does not match the bundle's records")
)

// VerifyBundle checks that some records are a whole bundle, in its order, which the key has signed.
func VerifyBundle(scheme Scheme, key *[KeyBytes]byte, log LogID, records []Record) error {
	if len(records) == 0 || len(records) != int(records[0].Bundle.Count) {
		return ErrBundleNotWhole
	}
	first := &records[0]
	tree := NewBundleTree(first.Bundle.Seed)
	whole := true
	for i := range records {
		r := &records[i]
		whole = whole && r.Bundle == BundlePlace{uint16(i), first.Bundle.Bundle} && r.Position == first.Position+uint64(i) &&
			r.Gateway == first.Gateway && r.KeyVersion == first.KeyVersion && slices.Equal(r.Signature, first.Signature)
		tree.Add(r.ID, r.Void, r.Payload)
	}
	switch signed := tree.AppendSigned(nil, log, first.Gateway); {
	case !whole:
		return ErrBundleNotWhole
	case !Verify(scheme, key, signed, first.Signature):
		return ErrBundleForged
	}
	return nil
}
