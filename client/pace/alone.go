package pace

import (
	"time"

	"github.com/weirlog/weir/api"
)

// These keep the longest wait of one write to some seconds.
const (
	mostDoublingsAlone = 6
	longestAlone       = 8 * time.Second
)

// ProxyLimit is the reason of a write whose request a proxy found too large.
const ProxyLimit api.Reason = "proxy_limit"

// Alone reports whether a result holds back only its own write, and for how long.
// The wait doubles with each earlier attempt that failed. The caller keeps that
// write aside for so long, and gives the Pacer Skip in place of Answer.
func Alone(result *api.Result, earlierAttempts int) (wait time.Duration, alone bool) {
	if result.Reason == api.Unbundle || result.Reason == api.Late {
		return 0, true
	} else if result.Reason != api.LookupsBusy && result.Reason != ProxyLimit && result.Reason != api.UpgradeNeeded {
		return 0, false
	}
	hint := time.Duration(min(max(result.RetryAfterMS, 1), longestPause.Milliseconds())) * time.Millisecond
	return min(hint<<min(earlierAttempts, mostDoublingsAlone), max(hint, longestAlone)), true
}

// Skip ends the flight of a write whose result says nothing of the gateway's others.
func (p *Pacer) Skip() { p.inFlight-- }
