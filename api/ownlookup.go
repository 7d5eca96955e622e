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
	// LaterFrom, if set, asks instead for the position and ID of the gateway's first write
	// from that position on whose ID is a UUIDv7 above this one. A long search ends in
	// NotFound with a FirstPosition, from which to ask again. The error is Trimmed if the
	// trimmed positions may hold such a write and the log cannot tell, except as in TakesAnyTrimmed.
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

// An outbox's IDs end in OutboxMark and three bytes for its folder.
const (
	OutboxMark = "\x0b\x0c"
	// outboxSearch begins the second half of no UUIDv7, and is above that of all.
	outboxSearch = "\xff\xff\xff" + OutboxMark
	// unmarkedSearch is the same in that.
	unmarkedSearch = "\xff\xff\xfe" + OutboxMark
)

// OutboxSearch returns the ID with which to ask LaterFrom for the IDs of one outbox's folder, or
// of any if folder is zero, whose first half is above id's, or was before they were renewed. Older validators
// give others' too, and no renewed ones.
func OutboxSearch(id ID, folder [3]byte) ID {
	copy(id[8:], outboxSearch+string(folder[:]))
	return id
}

// IsOutboxSearch reports whether an ID comes from OutboxSearch.
func IsOutboxSearch(id ID) bool { return string(id[8:13]) == outboxSearch }

// UnmarkedSearch is OutboxSearch for an outbox of release 0.2.0, whose IDs have no mark. All UUIDv7s count.
func UnmarkedSearch(id ID) ID {
	copy(id[8:], unmarkedSearch+"\x00\x00\x00")
	return id
}

// TakesAnyTrimmed reports whether an ID comes from OutboxSearch or UnmarkedSearch. Among trimmed positions,
// these ask only for a sign that a later ID has committed. A Trimmed record then names any such ID of the gateway,
// which may lie before LaterFrom, and its position is only the one after which to go on.
func TakesAnyTrimmed(id ID) bool { return IsOutboxSearch(id) || string(id[8:13]) == unmarkedSearch }

// BeforeRenewal returns the UUIDv7 that an outbox's renewed ID replaces, and any other ID as it is.
// One that would be dated past 2109 is taken for a random ID, as nearly all of those are.
func BeforeRenewal(id ID) ID {
	if id.Version() == 4 && string(id[11:13]) == OutboxMark && id[0] < 4 {
		id[6] |= 0x70
	}
	return id
}

// AnswersLater reports whether an ID that the log holds answers a LaterFrom about another.
func AnswersLater(asked, id ID) bool {
	if IsOutboxSearch(asked) {
		id = BeforeRenewal(id)
	}
	if id.Version() != 7 || string(id[:]) <= string(asked[:]) {
		return false
	}
	folder := [3]byte(asked[13:])
	return !IsOutboxSearch(asked) || string(id[11:13]) == OutboxMark && (folder == [3]byte{} || folder == [3]byte(id[13:]))
}
