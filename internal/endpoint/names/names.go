// Package names keeps the addresses of a host name, so that a slow or failing name server stops nothing that worked.
package names

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// leastGap spares the name server when connections fail again and again.
	leastGap = 500 * time.Millisecond
	// lookupTimeout lets the system's resolver get past two dead servers.
	lookupTimeout = 20 * time.Second
)

// Lookup finds a name's addresses. Nil means the system's resolver.
type Lookup func(ctx context.Context, host string) ([]netip.Addr, error)

// Name is safe for concurrent use.
type Name struct {
	host   string
	lookup Lookup

	mu        sync.Mutex
	addresses []netip.Addr
	err       error
	done      chan struct{} // of the latest lookup
	endedAt   time.Time     // zero while that is under way
}

// New returns nil for a host that needs no lookup.
func New(host string, lookup Lookup) *Name {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return nil
	}
	if lookup == nil {
		lookup = func(ctx context.Context, host string) ([]netip.Addr, error) {
			return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		}
	}
	return &Name{host: host, lookup: lookup, err: &net.DNSError{Name: host, Err: "no answer yet", IsTemporary: true}}
}

// Addresses returns those of the last lookup that succeeded, sorted. It fails only if none has.
func (n *Name) Addresses() ([]netip.Addr, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.addresses, n.err
}

// Refresh begins a lookup under ctx, unless one is under way or has just ended. The channel closes at its end.
func (n *Name) Refresh(ctx context.Context) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.done == nil || !n.endedAt.IsZero() && time.Since(n.endedAt) >= leastGap {
		n.done, n.endedAt = make(chan struct{}), time.Time{}
		go n.lookUp(ctx)
	}
	return n.done
}

func (n *Name) lookUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	found, err := n.lookup(ctx, n.host)
	addresses := make([]netip.Addr, len(found))
	for i, address := range found {
		addresses[i] = address.Unmap()
	}
	slices.SortFunc(addresses, netip.Addr.Compare)

	n.mu.Lock()
	defer n.mu.Unlock()
	if len(addresses) > 0 {
		n.addresses, n.err = slices.Compact(addresses), nil
	} else if err != nil && n.addresses == nil {
		n.err = err
	}
	n.endedAt = time.Now()
	close(n.done)
}
