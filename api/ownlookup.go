package api

import "encoding/binary"

// OwnLookup asks for one write on its gateway's behalf. In place of a token it
// carries a signature, which is good for this log, gateway and ID alone.
type OwnLookup struct {
	Gateway string `json:"gateway"`
	ID      ID     `json:"id"`
	// Signature covers the bytes that Signed returns.
	Signature []byte `json:"signature"`
	// KeyVersion names the key that signed, which must not be retired. Zero means 1.
	KeyVersion uint32 `json:"key_version,omitempty"`
	// LaterFrom is no longer served; any value but zero gets UpgradeNeeded.
	// It asks for the gateway's first write from that position on whose ID is an earlier outbox's, and above this one.
	LaterFrom uint64 `json:"later_from,omitempty"`
}

// lookupDomain differs from signingDomain, so that neither a write's signature,
// which the log shows to every reader, nor a lookup's passes for the other.
const lookupDomain = "weir-lookup-v1\x00"

// AppendSignedLookup appends the bytes that the signature of an OwnLookup covers.
func AppendSignedLookup(dst []byte, log LogID, gateway string, id ID) []byte {
	return appendWriteName(append(dst, lookupDomain...), log, gateway, id)
}

// Signed returns the bytes that the request's signature covers.
func (r *OwnLookup) Signed(log LogID) []byte {
	signed := AppendSignedLookup(nil, log, r.Gateway, r.ID)
	if r.LaterFrom != 0 {
		signed = binary.BigEndian.AppendUint64(signed, r.LaterFrom)
	}
	return signed
}
