package transport

import (
	"net"
	"time"
)

// farthestTrip is the longest round trip between validators that is allowed for.
const farthestTrip = 600 * time.Millisecond

// knockWithin is how soon a validator that was already dialling is accepted by a new listener:
// its attempt under way runs out, it pauses, and its next takes a trip and a half.
const knockWithin = connectTimeout + maxRedial + farthestTrip*3/2

// Linking reports whether a link may be on its way: a handshake is unfinished, or an address has yet to be tried.
func (t *Transport[M]) Linking() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, p := range t.peers {
		if address, l := p.state(); address != "" && l == nil && !p.tried.Load() {
			return true
		}
	}
	return t.greeting.Load() > 0
}

// AwaitsCallers reports whether it is too soon to have heard from a validator on another
// host, whose address is not known here.
func (t *Transport[M]) AwaitsCallers() bool {
	address, _ := t.listener.Addr().(*net.TCPAddr)
	return !address.IP.IsLoopback() && time.Since(t.began) < knockWithin
}
