package archive

import (
	"cmp"
	"time"
)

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

// note takes the part of a round's time that latency does not explain, since smaller transfers would save none of the rest.
func (p *pace) note(took time.Duration) {
	if took < quickRound/4 {
		*p = max(*p-2, 0)
	} else if took < quickRound {
		*p = max(*p-1, 0)
	}
	for ; took > slowRound; took /= 2 {
		*p = min(*p+1, mostHalvings)
	}
}

// latency is how long the last small requests took. An upload includes its reading back.
type latency struct{ read, upload, lastUpload time.Duration }

// note goes by the quicker of two uploads, so that one which met a queue excuses no slow round.
func (l *latency) note(upload time.Duration) {
	l.upload, l.lastUpload = min(cmp.Or(l.lastUpload, upload), upload), upload
}

// waves is how many latencies so many requests take.
func waves(requests, atOnce int) time.Duration {
	return time.Duration((requests + atOnce - 1) / atOnce)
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
