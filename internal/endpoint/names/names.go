// Package names keeps the addresses of a host name, so that a slow or failing name server stops nothing that worked.
package names

import (
	"context"
	"errors"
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
	n := &Name{host: host, lookup: lookup, err: &net.DNSError{Name: host, Err: "no answer yet", IsTemporary: true}}
	if lookup == nil {
		n.lookup = n.askSystem
	}
	return n
}

// askSystem asks again for a family of addresses that has vanished, since a resolver
// hides the failure of one of its two questions if the other is answered.
func (n *Name) askSystem(ctx context.Context, host string) ([]netip.Addr, error) {
	found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	known, _ := n.Addresses()
	for _, family := range []string{"ip4", "ip6"} {
		if old := ofFamily(known, family); len(old) > 0 && len(ofFamily(found, family)) == 0 {
			again, err := net.DefaultResolver.LookupNetIP(ctx, family, host)
			if failure, ok := errors.AsType[*net.DNSError](err); ok && !failure.IsNotFound {
				again = old
			}
			found = append(found, again...)
		}
	}
	return found, nil
}

func ofFamily(addresses []netip.Addr, family string) []netip.Addr {
	return slices.DeleteFunc(slices.Clone(addresses), func(a netip.Addr) bool { return a.Unmap().Is4() != (family == "ip4") })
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
