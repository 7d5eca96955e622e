// Package record is the stored form of writes, and of the Raft entries that
// hold them. An ingress encodes a record as below, and its size in that form is
// what flow control counts. The leader packs a batch of them once, and those bytes
// are replicated and stored. docs/format-entries.md describes both.
//
//	record: gateway number (uvarint) | key version (uvarint) | payload length (uvarint)
//	        | ID (16) | signature (64) | payload
//
// A void has no payload, and voidLength in place of its length. bundle.go has what a bundled record adds.
package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"runtime"

	"github.com/weirlog/weir/api"
)

// Key identifies a write for the life of the log.
type Key struct {
	// Gateway is the number that the log gave the gateway: 1, 2, 3 and so on.
	Gateway uint32
	ID      api.ID
}

// Record is one write. Its slices point into the bytes that it was cut from.
type Record struct {
	Key
	KeyVersion uint32
	Void       bool // needs Level4
	// Bundle needs Level6. Each record of a bundle has the same Signature.
	Bundle api.BundlePlace
	// Legs counts the further legs of the transfer that it begins. It follows from its batch, so Cut leaves it out.
	Legs      uint16
	Signature []byte
	Payload   []byte
}

const (
	fixedBytes = len(api.ID{}) + api.SignatureBytes
	// voidLength is longer than any payload, so a release that knows no voids refuses it.
	voidLength = api.MaxPayloadBytes + 1
	// MaxBytes is the size of the largest record.
	MaxBytes = 3*binary.MaxVarintLen32 + fixedBytes + api.MaxPayloadBytes
)

// ErrMalformed reports bytes that are no record or entry.
var ErrMalformed = errors.New("malformed record or entry")

// Size is how many bytes Append adds for a record that is not bundled. One that is counts the same.
func (r *Record) Size() int { return sizeOf(r.Gateway, r.KeyVersion, uint32(len(r.Payload)), r.Void) }

func sizeOf(gateway, keyVersion, payloadBytes uint32, void bool) int {
	return uvarintSize(gateway) + uvarintSize(keyVersion) + uvarintSize(statedLength(payloadBytes, void)) + fixedBytes + int(payloadBytes)
}

func statedLength(payloadBytes uint32, void bool) uint32 {
	if void {
		return voidLength
	}
	return payloadBytes
}

// SameContent reports whether a write under r's ID is a repeat of it. A first leg alone is none, or it could be taken for paid.
func (r *Record) SameContent(other *Record) bool {
	return r.Void == other.Void && r.Legs == other.Legs && bytes.Equal(r.Payload, other.Payload)
}

// AppendSignedHead appends all that r's signature covers before the payload, unless it is bundled.
func (r *Record) AppendSignedHead(dst []byte, log api.LogID, gateway string) []byte {
	w := api.Write{Gateway: gateway, ID: r.ID, Void: r.Void}
	return w.AppendSigned(dst, log)
}

// Append encodes r, whose signature must be api.SignatureBytes long.
func (r *Record) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(r.Gateway))
	dst = binary.AppendUvarint(dst, uint64(r.KeyVersion))
	length, bundled := statedLength(uint32(len(r.Payload)), r.Void), r.Bundle.Count > 0
	if bundled {
		length += bundledLength
	}
	dst = append(binary.AppendUvarint(dst, uint64(length)), r.ID[:]...)
	if dst = append(dst, r.Signature...); bundled {
		dst = appendBundle(dst, r.Bundle.Index, &r.Bundle.Bundle)
	}
	return append(dst, r.Payload...)
}

// Cut decodes the first record of data into r and returns what follows it.
func (r *Record) Cut(data []byte) (rest []byte, err error) {
	var head [3]uint64
	for i := range head {
		value, n := binary.Uvarint(data)
		if n <= 0 || value > math.MaxUint32 {
			return nil, ErrMalformed
		}
		head[i], data = value, data[n:]
	}
	payloadAt := fixedBytes
	if head[2] >= bundledLength {
		head[2], payloadAt = head[2]-bundledLength, fixedBytes+bundleBytes
	}
	if r.Void = head[2] == voidLength; r.Void {
		head[2] = 0
	}
	if head[2] > api.MaxPayloadBytes || len(data) < payloadAt+int(head[2]) {
		return nil, ErrMalformed
	}
	if r.Bundle = (api.BundlePlace{}); payloadAt > fixedBytes {
		if r.Bundle.Index, r.Bundle.Bundle = parseBundle(data[fixedBytes:]); r.Bundle.Index >= r.Bundle.Count {
			return nil, ErrMalformed
		}
	}
	end := payloadAt + int(head[2])
	r.Gateway, r.KeyVersion, r.ID = uint32(head[0]), uint32(head[1]), api.ID(data)
	r.Signature = data[len(r.ID):fixedBytes:fixedBytes]
	r.Payload = data[payloadAt:end:end]
	return data[end:], nil
}

// Prefetch brings records into the processor's cache. Each Cut must wait for the
// last to learn where to read, so by themselves they miss it one at a time.
func Prefetch(data []byte) {
	const cacheLine = 64
	var sum byte
	for i := 0; i < len(data); i += cacheLine {
		sum += data[i]
	}
	runtime.KeepAlive(sum)
}

// uvarintSize counts seven bits to a byte, with no division.
func uvarintSize(v uint32) int { return (9*bits.Len32(v|1) + 64) >> 6 }
