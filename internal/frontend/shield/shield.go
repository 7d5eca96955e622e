// Package shield decides which connections an edge holds back for sending forgeries.
//
// Only a connection's own failures can get it refused. Anybody can use a gateway's name or
// share its address, so a name counts for nothing, and an address only shortens the patience.
package shield

import (
	"hash/maphash"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// A connection is held after so many forgeries with no new commit between them. The first two
	// are large because a proxy in front may mix a forger's requests with those of others.
	provedPatience, usualPatience, suspectPatience = 1024, 64, 2
	// holdFor is the time between the requests that a held connection gets through.
	holdFor = time.Second

	// Each forgery adds to its address's debt, which time pays off.
	debtEach, suspectDebt, mostDebt = 100 * time.Millisecond, usualPatience * debtEach, time.Minute
)

// Verdict is what becomes of a request.
type Verdict int

// The verdicts.
const (
	Pass   Verdict = iota
	Sample         // a few writes go first, and the rest only if those are genuine
	Hold
)

// Standing is what a Shield knows of one connection. The zero value is that of a new one.
type Standing struct {
	mu        sync.Mutex
	forgeries int
	// proved means that a new write of it has committed. Anybody can repeat an old one.
	proved    bool
	heldUntil time.Time // zero unless it is held
}

// Shield is safe for concurrent use.
type Shield struct {
	seed  maphash.Seed
	began time.Time
	// paidAt is when each debt ends, by the address's hash. Two that share a place cost a genuine write nothing.
	paidAt [1 << 16]atomic.Int64
}

// New returns a Shield that suspects nobody.
func New() *Shield { return &Shield{seed: maphash.MakeSeed(), began: time.Now()} }

// Judge is asked for each request.
func (s *Shield) Judge(now time.Time, c *Standing, from net.Addr) Verdict {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case now.Before(c.heldUntil):
		return Hold
	case !c.heldUntil.IsZero():
		c.heldUntil = now.Add(holdFor)
		return Sample
	case !c.proved && s.charge(now, from, 0) >= suspectDebt:
		return Sample
	}
	return Pass
}

// Learn takes a validator's results.
func (s *Shield) Learn(now time.Time, c *Standing, from net.Addr, results []api.Result) {
	forged, fresh := 0, false
	for i := range results {
		if r := &results[i]; IsForgery(r) {
			forged++
		} else if r.Outcome == api.Committed && !r.Duplicate {
			fresh = true
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if fresh {
		c.proved, c.forgeries, c.heldUntil = true, 0, time.Time{}
	}
	if forged == 0 {
		return
	}
	patience := usualPatience
	if _, given := addressOf(from); s.charge(now, from, forged) >= suspectDebt && given {
		patience = suspectPatience
	}
	if c.proved {
		patience = provedPatience
	}
	if c.forgeries += forged; c.forgeries >= patience {
		c.heldUntil = now.Add(holdFor)
	}
}

// IsForgery reports whether a write was signed by no key that the log knows.
func IsForgery(r *api.Result) bool {
	return r.Reason == api.BadSignature || r.Reason == api.UnknownGateway || r.Reason == api.UnknownKey
}

// charge returns an address's debt. Two charges at once may count as one.
func (s *Shield) charge(now time.Time, from net.Addr, forgeries int) time.Duration {
	address, _ := addressOf(from)
	key := address.As16()
	if address.Is6() {
		clear(key[8:]) // one host has a whole /64
	}
	paidAt, age := &s.paidAt[maphash.Comparable(s.seed, key)%uint64(len(s.paidAt))], now.Sub(s.began)
	debt := min(max(time.Duration(paidAt.Load())-age, 0)+time.Duration(forgeries)*debtEach, mostDebt)
	if forgeries > 0 {
		paidAt.Store(int64(age + debt))
	}
	return debt
}
