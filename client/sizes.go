package client

import (
	"encoding/base64"
	"sync"
	"time"
)

const (
	// A request stays under the 1 MiB that proxies commonly allow, and takes a validator only a few milliseconds to verify.
	maxRequestWrites = 512
	maxRequestBytes  = 1_000_000
	// envelopeBytes is the most JSON around one payload.
	envelopeBytes = 300
	// proxyRetryMS is the wait of an entry that is too large even alone, which only a change to the proxy can help.
	proxyRetryMS = 1000
	// proxyLimitLasts is how long a proxy's limit is believed without being met again.
	proxyLimitLasts = time.Minute
)

func wireSize(payload []byte) int {
	return base64.StdEncoding.EncodedLen(len(payload)) + envelopeBytes
}

// requestLimit is the size of the largest request that the proxies on the way should take.
type requestLimit struct {
	mu    sync.Mutex
	bytes int
	until time.Time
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
	bytes, writes := g.client.requestLimit.get(), maxRequestWrites
	for i, o := range waiting {
		if bytes, writes = bytes-o.size(), writes-1-len(o.legs()); bytes < 0 || writes < 0 {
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
