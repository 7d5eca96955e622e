// Package shield decides which connections are held back for sending forgeries.
//
// Only a connection's own failures count against it. Anybody can use a gateway's name or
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
	// holdFor is the time between the requests that a held connection gets through in a flood.
	holdFor = time.Second

	// Each forgery adds to its address's debt, which time pays off.
	debtEach, suspectDebt, mostDebt = 100 * time.Millisecond, usualPatience * debtEach, time.Minute
	// It adds to the whole edge's too. Under a thousand a second do validators no harm, and so get nobody refused.
	floodEach, floodDebt, mostFloodDebt = time.Millisecond, time.Second, 10 * time.Second
)

// Verdict is what becomes of a request.
type Verdict int

// The verdicts.
const (
	Pass   Verdict = iota
	Sample         // a few writes go first, and the rest only if those are genuine
	Hold
)

// Standing is what is known of one connection. The zero value is that of a new one.
type Standing struct {
	suspect, known atomic.Bool

	mu        sync.Mutex
	forgeries int
	// proved means that a new write of it has committed. Anybody can repeat an old one.
	proved    bool
	heldUntil time.Time // zero unless it is held
}

// Suspect reports whether its next write is more likely forged than not.
func (c *Standing) Suspect() bool { return c.suspect.Load() }

// Prove takes a valid token, or a write for which ProvesSender holds.
func (c *Standing) Prove() {
	if !c.known.Load() {
		c.known.Store(true)
	}
}

// Known reports whether Prove has been called.
func (c *Standing) Known() bool { return c.known.Load() }

// Learn takes results of its writes, and counts the forgeries among them.
func (c *Standing) Learn(results []api.Result) (forged int) {
	fresh := false
	for i := range results {
		if r := &results[i]; IsForgery(r) {
			forged++
		} else if ProvesSender(r) {
			fresh = true
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if fresh {
		c.proved, c.forgeries, c.heldUntil = true, 0, time.Time{}
	}
	c.forgeries += forged
	c.suspect.Store(c.forgeries >= provedPatience || c.forgeries > 0 && !c.proved)
	return forged
}

// Shield is an edge's. It is safe for concurrent use.
type Shield struct {
	seed  maphash.Seed
	began time.Time
	flood debt
	// addresses goes by their hashes. Two that share a place cost a genuine write nothing.
	addresses [1 << 16]debt
}

// New returns a Shield that suspects nobody.
func New() *Shield { return &Shield{seed: maphash.MakeSeed(), began: time.Now()} }

// Peer is a connection. It is asked only if need be, since its address is seldom in the cache.
type Peer interface{ RemoteAddr() net.Addr }

// Judge is asked for each request.
func (s *Shield) Judge(now time.Time, c *Standing, from Peer) Verdict {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch age := now.Sub(s.began); {
	case c.heldUntil.IsZero():
		if c.proved || s.debtOf(from).at(age) < suspectDebt {
			return Pass
		}
	case !now.Before(c.heldUntil):
		c.heldUntil = now.Add(holdFor)
	case s.flood.at(age) >= floodDebt:
		return Hold
	}
	return Sample
}

// Learn takes a validator's results.
func (s *Shield) Learn(now time.Time, c *Standing, from Peer, results []api.Result) {
	forged := time.Duration(c.Learn(results))
	if forged == 0 {
		return
	}
	age, patience := now.Sub(s.began), usualPatience
	s.flood.add(age, forged*floodEach, mostFloodDebt)
	if _, given := addressOf(from.RemoteAddr()); s.debtOf(from).add(age, forged*debtEach, mostDebt) >= suspectDebt && given {
		patience = suspectPatience
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.proved {
		patience = provedPatience
	}
	if c.forgeries >= patience {
		c.heldUntil = now.Add(holdFor)
	}
}

// ProvesSender reports whether a write was new, and has committed.
func ProvesSender(r *api.Result) bool { return r.Outcome == api.Committed && !r.Duplicate }

// IsForgery reports whether a write was signed by no key that the log knows.
func IsForgery(r *api.Result) bool {
	return r.Reason == api.BadSignature || r.Reason == api.UnknownGateway || r.Reason == api.UnknownKey
}

func (s *Shield) debtOf(from Peer) *debt {
	address, _ := addressOf(from.RemoteAddr())
	key := address.As16()
	if address.Is6() {
		clear(key[8:]) // one host has a whole /64
	}
	return &s.addresses[maphash.Comparable(s.seed, key)%uint64(len(s.addresses))]
}

// debt holds the age of the Shield at which it is paid off.
type debt struct{ paidAt atomic.Int64 }

func (d *debt) at(age time.Duration) time.Duration { return max(time.Duration(d.paidAt.Load())-age, 0) }

// add returns the new debt. Two calls at once may count as one.
func (d *debt) add(age, more, most time.Duration) time.Duration {
	owed := min(d.at(age)+more, most)
	d.paidAt.Store(int64(age + owed))
	return owed
}
