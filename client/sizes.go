package client

import (
	"encoding/base64"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// A request stays under the 1 MiB that proxies commonly allow, and is small beside
	// a validator's credit, which a larger one would overrun in a lump.
	maxRequestWrites = 64
	maxRequestBytes  = 1_000_000
	// envelopeBytes is the most JSON around one payload.
	envelopeBytes = 300
	// proxyLimitLasts is how long a proxy's limit is believed without being met again.
	proxyLimitLasts = time.Minute
	// A lone write of largeWrite bytes that outlasts the timeout shows that the line may be thin. For
	// thinLineLasts such writes get the time that they need at thinLineRate, in bytes a second.
	// A validator would not wait for the largest write at a lower rate.
	largeWrite    = 32 << 10
	thinLineRate  = 12_000
	thinLineLasts = time.Minute
)

func wireSize(payload []byte) int {
	return base64.StdEncoding.EncodedLen(len(payload)) + envelopeBytes
}

// requestLimit is the size of the largest request that the proxies on the way should take.
type requestLimit struct {
	mu    sync.Mutex
	bytes int
	until time.Time
	// thinUntil is for the writes that cannot be split to suit the line.
	thinUntil time.Time
}

func isLarge(writes []api.Write) bool {
	return len(writes) == 1 && len(writes[0].Payload) >= largeWrite
}

// uploadTime is what a request gets beside the timeout.
func (l *requestLimit) uploadTime(writes []api.Write) time.Duration {
	if !isLarge(writes) {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().After(l.thinUntil) {
		return 0
	}
	return time.Duration(wireSize(writes[0].Payload)) * time.Second / thinLineRate
}

// tookLong takes a request that has used up the timeout.
func (l *requestLimit) tookLong(writes []api.Write) {
	if isLarge(writes) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.thinUntil = time.Now().Add(thinLineLasts)
	}
}

func (l *requestLimit) get() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Now().After(l.until) {
		return maxRequestBytes
	}
	return l.bytes
}

// turnedDown takes the size of a request of several writes that a proxy found too large.
func (l *requestLimit) turnedDown(size int) {
	bytes := min(l.get(), size/2)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes, l.until = bytes, time.Now().Add(proxyLimitLasts)
}

// fit returns the first entries that may go in one request, which are at least one.
func (g *Gateway) fit(waiting []outgoing) []outgoing {
	return within(waiting[:min(len(waiting), maxRequestWrites)], g.client.requestLimit.get())
}

func within(waiting []outgoing, bytes int) []outgoing {
	for i, o := range waiting {
		if bytes -= o.size(); bytes < 0 {
			return waiting[:max(i, 1)]
		}
	}
	return waiting
}

func sizeOf(group []outgoing) (bytes int) {
	for _, o := range group {
		bytes += o.size()
	}
	return bytes
}
