package limits

import (
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

// readsPerGateway leaves room for a few processes, and for tails whose clients have gone unnoticed.
const readsPerGateway = 16

var (
	errOwners      = hint.Errorf(api.OverCapacity, hint.Vacancy, "gateways' own reads have half of this validator's limits.connections, which is all that they may; ask another")
	errOneOwner    = hint.Errorf(api.OverCapacity, hint.Vacancy, "this gateway has %d pages and tails open at this validator, which is the limit", readsPerGateway)
	errOwnersBytes = hint.Errorf(api.OverCapacity, hint.Moment, "this validator holds all the records that it can for gateways that read slowly; ask another")
)

// Owners bounds the gateways that read their own records. They are many, and are not trusted as
// a token's holder is, so they take none of the Readers, and no one of them can keep the rest out.
type Owners struct {
	Quota
	// bytes counts what is on its way to them.
	bytes Quota

	mu   sync.Mutex
	open map[string]int
}

// Seat is one read's place among the Owners. It is not safe for concurrent use.
type Seat struct {
	owners  *Owners
	gateway string
	lease   Lease
}

// Seat takes a place, or fails with an *api.Error.
func (o *Owners) Seat(gateway string) (*Seat, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.open[gateway] == readsPerGateway {
		return nil, errOneOwner
	} else if !o.Take(1) {
		return nil, errOwners
	}
	o.open[gateway]++
	return &Seat{o, gateway, o.bytes.Lease()}, nil
}

// Roomy reports whether a piece may be larger than the Allowance, unless one record makes it so.
func (s *Seat) Roomy() bool { return s.owners.bytes.Used() < s.owners.bytes.Limit()/2 }

// Hold charges a piece in place of the last.
func (s *Seat) Hold(bytes int) error {
	if s.lease.Release(); !s.lease.Grow(bytes) {
		return errOwnersBytes
	}
	return nil
}

// Leave frees the place.
func (s *Seat) Leave() {
	s.lease.Release()
	o := s.owners
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.open[s.gateway]--; o.open[s.gateway] == 0 {
		delete(o.open, s.gateway)
	}
	o.Give(1)
}
