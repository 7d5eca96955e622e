package api

import "time"

// Reasons that a gateway with a deadline may get.
const (
	// Late refuses a payment whose deadline has passed. It holds back no other write, and says
	// nothing of other attempts. A CheckIn that lists the ID in Expire gets the final word.
	Late Reason = "late"
	// Expired is what clients make of FateExpired. The write has not committed in this epoch, and never will.
	Expired Reason = "expired"
)

const (
	// ShortestDeadline and LongestDeadline bound the setting.
	ShortestDeadline, LongestDeadline = time.Second, 24 * time.Hour
	// MaxExpire is the most IDs that one CheckIn may ask about.
	MaxExpire = 4096
	// MaxDeadlineNames is the most gateways that one SetDeadline may name.
	MaxDeadlineNames = 500
)

// SetDeadline says how long after the time in its ID a payment of some gateways may be ordered. Zero means at any time.
type SetDeadline struct {
	Names []string `json:"names"`
	MS    uint32   `json:"ms"`
}

// Deadline is a gateway's, as a validator sees it at one moment. It is zero if the gateway has none.
type Deadline struct {
	MS uint32 `json:"ms"`
	// OverdueBefore is the validators' time less the deadline. A UUIDv7 with an earlier time is overdue.
	OverdueBefore Time `json:"overdue_before"`
}

// Fate is what the log says of an ID that it was asked to expire.
type Fate string

// The fates. A client must take any other for FateOpen.
const (
	// FateExpired is final: no payment with the ID has committed in this epoch, or ever will.
	FateExpired Fate = "expired"
	// FateHeld says that the log has a payment or a void with the ID. A repeat of the write gets its usual answer.
	FateHeld Fate = "held"
	// FateTooOld is as final as TooOld, and means the same.
	FateTooOld Fate = "too_old"
	// FateOpen settles nothing, as when the ID is not overdue, or could not be looked up just then.
	FateOpen Fate = "open"
	// FateExempt says that it is overdue, and that the log takes it all the same, since a restore
	// may have undone its payment. Only a void gives it up.
	FateExempt Fate = "exempt"
)
