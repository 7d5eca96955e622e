package api

import (
	"crypto/sha256"
	"encoding/binary"
)

const legDomain = "weir-leg-v1\x00"

// LegID returns the ID of a further leg of a transfer that the clients or the outbox send as one bundle of count records.
// The first leg has the index 0, and the transfer's own ID. The others have that ID's time and version. They depend on
// the count, so that a repeat which leaves some out is not taken for paid.
func LegID(transfer ID, index, count int) (id ID) {
	named := binary.BigEndian.AppendUint16(append([]byte(legDomain), transfer[:]...), uint16(index))
	hash := sha256.Sum256(binary.BigEndian.AppendUint16(named, uint16(count)))
	copy(id[:6], transfer[:])
	copy(id[6:], hash[:])
	id[6] = id[6]&0x0f | transfer[6]&0xf0
	id[8] = id[8]&0x3f | transfer[8]&0xc0
	id[11] |= 0x80 // as in DeriveID
	return id
}

// CheckLegs refuses further legs that would not fit in one bundle with a payload.
func CheckLegs(payload []byte, legs [][]byte) error {
	bytes := BundledBytes(len(payload))
	for _, leg := range legs {
		bytes += BundledBytes(len(leg))
	}
	if len(legs) > 0 && bytes > MaxBundleBytes {
		return FieldErrorf(TooLarge, "legs", "make %d bytes with the payload, with %d counted for each beside its own, and the most is %d", bytes, bundledOverhead, MaxBundleBytes)
	}
	return nil
}
