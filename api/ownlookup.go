package api

// OwnLookup asks for one write on its gateway's behalf. In place of a token it
// carries a signature, which is good for this log, gateway and ID alone.
type OwnLookup struct {
	Gateway string `json:"gateway"`
	ID      ID     `json:"id"`
	// Signature covers AppendSignedLookup's bytes.
	Signature []byte `json:"signature"`
	// KeyVersion names the key that signed, which must not be retired. Zero means 1.
	KeyVersion uint32 `json:"key_version,omitempty"`
}

// lookupDomain differs from signingDomain, so that neither a write's signature,
// which the log shows to every reader, nor a lookup's passes for the other.
const lookupDomain = "weir-lookup-v1\x00"

// AppendSignedLookup appends the bytes that the signature of an OwnLookup covers.
func AppendSignedLookup(dst []byte, log LogID, gateway string, id ID) []byte {
	return appendWriteName(append(dst, lookupDomain...), log, gateway, id)
}
