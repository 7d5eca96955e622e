package archive

import "time"

// A round must report before the other validators take over, or they all share its link for the same work.
const (
	// roundTime is when a round stops beginning transfers.
	roundTime = 5 * time.Second
	// After a slowRound the next ones have less on its way at once, and after a quickRound more again.
	slowRound, quickRound = 10 * time.Second, 7 * time.Second
	mostHalvings          = 6
	waryBytes             = 512 << 10
)

// pace is how often an uploader has halved its transfers.
type pace int

func (p *pace) note(took time.Duration) {
	if took < quickRound {
		*p = max(*p-1, 0)
	}
	for ; took > slowRound; took /= 2 {
		*p = min(*p+1, mostHalvings)
	}
}

// beWary is for a round after a problem or a takeover, whose link may be slow, and shared with other uploaders.
func (p *pace) beWary(objectBytes int) {
	for p.of(objectBytes) > waryBytes {
		*p++
	}
}

func (p pace) of(amount int) int { return max(amount>>p, 1) }

// late reports whether the round should leave the rest to the next.
func (r *round) late() bool { return !r.stopAt.IsZero() && time.Now().After(r.stopAt) }
