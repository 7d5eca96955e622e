package api

import "encoding/binary"

// PathCheckIn needs no token: POST CheckIn, answered by CheckInResult.
const PathCheckIn = "/v1/check-in"

// CheckIn is an OutboxReport that comes with no write. It is signed, and a
// validator keeps only the latest, so one that is repeated or held up does no harm.
type CheckIn struct {
	Gateway  string `json:"gateway"`
	Waiting  uint32 `json:"waiting"`
	OldestMS uint32 `json:"oldest_ms,omitempty"`
	Source   uint32 `json:"source,omitempty"`
	TimeUS   int64  `json:"time_us"`
	// Moved withdraws the reports that Source made up to TimeUS, since their writes now wait under another source.
	Moved bool `json:"moved,omitempty"`
	// Resending stands until the next check-in, but for ResendingMS at most.
	Resending   Resending `json:"resending,omitempty"`
	ResendingMS uint32    `json:"resending_ms,omitempty"`
	// ResendingFrom is the position that the next payment to be sent again had before the restore, or zero if that is not known.
	// It is not signed, and only for a validator that has stated ResendBelow.
	ResendingFrom uint64 `json:"resending_from,omitempty"`
	// Expire asks for the fates of up to MaxExpire IDs, and ends the chances of those that are overdue.
	// With it, TimeUS may be zero, and the check-in then reports nothing.
	Expire []ID `json:"expire,omitempty"`
	// Exempt keeps the chances of those in Expire instead, unless they have ended. It is for
	// payments that snapshots from before a growth may have answered, and that the log lacks.
	Exempt bool `json:"exempt,omitempty"`
	// ExpireIn, unless zero, is the only epoch in which Expire may end a chance. It is not signed.
	ExpireIn uint64 `json:"expire_in,omitempty"`
	// Signature covers the bytes that Signed returns.
	Signature []byte `json:"signature"`
	// KeyVersion names the key that signed, which must not be retired. Zero means 1.
	KeyVersion uint32 `json:"key_version,omitempty"`
}

const (
	checkInDomain = "weir-check-in-v1\x00"
	movedDomain   = "weir-moved-v1\x00"
	expireDomain  = "weir-expire-v1\x00"
	exemptDomain  = "weir-exempt-v1\x00"
)

// NewCheckIn returns a check-in that has yet to be signed.
func NewCheckIn(gateway string, r OutboxReport) CheckIn {
	return CheckIn{Gateway: gateway, Waiting: r.Waiting, OldestMS: r.OldestMS, Source: r.Source, TimeUS: r.TimeUS}
}

// Report is the inverse of NewCheckIn.
func (c *CheckIn) Report() OutboxReport {
	return OutboxReport{Given: true, Waiting: c.Waiting, OldestMS: c.OldestMS, Source: c.Source, TimeUS: c.TimeUS}
}

// Signed returns the bytes that the signature covers.
func (c *CheckIn) Signed(log LogID) []byte {
	domain := checkInDomain
	if c.Moved {
		domain = movedDomain
	} else if len(c.Expire) > 0 && c.Exempt {
		domain = exemptDomain
	} else if len(c.Expire) > 0 {
		domain = expireDomain
	}
	signed := appendWho([]byte(domain), log, c.Gateway)
	for _, n := range [...]uint32{c.Waiting, c.OldestMS, c.Source} {
		signed = binary.BigEndian.AppendUint32(signed, n)
	}
	if signed = binary.BigEndian.AppendUint64(signed, uint64(c.TimeUS)); c.Resending != ResendingNothing || len(c.Expire) > 0 {
		signed = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(signed, uint32(c.Resending)), c.ResendingMS)
	}
	for _, id := range c.Expire {
		signed = append(signed, id[:]...)
	}
	return signed
}

// CheckInResult comes only from a validator that has confirmed that it is current.
type CheckInResult struct {
	// Time is the validators' time of day.
	Time Time `json:"time"`
	// Last is the log's last position.
	Last uint64 `json:"last"`
	// LatestUS is the TimeUS of this outbox's latest report, which the next must exceed.
	// It is above the check-in's own if that was overtaken, or the outbox's clock was set back.
	LatestUS int64 `json:"latest_us"`
	// Stopped is set while the validator refuses every write, as when the disks are full.
	Stopped bool `json:"stopped,omitempty"`
	// OthersResending is the most that another outbox of the gateway says.
	OthersResending Resending `json:"others_resending,omitempty"`
	// Turn is what this outbox may send, if it has yet to be told TurnAll since a restore.
	Turn Turn `json:"turn,omitempty"`
	// ResendBelow holds back a payment that another outbox may have made, unless its position before the restore was lower.
	// It is zero below level 6, and 1 until every outbox that runs has had its say.
	ResendBelow uint64 `json:"resend_below,omitempty"`
	// TurnMS is TurnLength, unless a lab has shortened it. An outbox asks for the epoch at least so often.
	TurnMS uint32 `json:"turn_ms,omitempty"`
	// RememberIDSeconds is as in Retention.
	RememberIDSeconds int64 `json:"remember_id_seconds,omitempty"`
	// Spelling is the gateway's, if one has been declared.
	Spelling StatedSpelling `json:"spelling,omitempty"`
	// SpelledAt is when. A name that was created before then may have been paid in another.
	SpelledAt Time `json:"spelled_at,omitzero"`
	// Bundles is set if the gateway is allowed them.
	Bundles  bool     `json:"bundles,omitempty"`
	Deadline Deadline `json:"deadline,omitzero"`
	// Fates answers Expire, in the same order. They hold only in the epoch FatesIn.
	Fates   []Fate `json:"fates,omitempty"`
	FatesIn uint64 `json:"fates_in,omitempty"`
	// Epoch is the one in which the Go client got the answer.
	Epoch uint64 `json:"-"`
}
