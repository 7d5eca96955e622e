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
	// Resending stands until the next check-in, but for ResendingMS at most. Releases before 0.6.0 refuse it.
	Resending   Resending `json:"resending,omitempty"`
	ResendingMS uint32    `json:"resending_ms,omitempty"`
	// Signature covers the bytes that Signed returns.
	Signature []byte `json:"signature"`
	// KeyVersion names the key that signed, which must not be retired. Zero means 1.
	KeyVersion uint32 `json:"key_version,omitempty"`
}

const (
	checkInDomain = "weir-check-in-v1\x00"
	movedDomain   = "weir-moved-v1\x00"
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
	}
	signed := append([]byte(domain), log[:]...)
	signed = append(append(signed, byte(len(c.Gateway))), c.Gateway...)
	for _, n := range [...]uint32{c.Waiting, c.OldestMS, c.Source} {
		signed = binary.BigEndian.AppendUint32(signed, n)
	}
	if signed = binary.BigEndian.AppendUint64(signed, uint64(c.TimeUS)); c.Resending != ResendingNothing {
		signed = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(signed, uint32(c.Resending)), c.ResendingMS)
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
	// Epoch is the one in which the Go client got the answer.
	Epoch uint64 `json:"-"`
}
