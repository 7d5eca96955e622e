package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/endpoint/names"
)

// freshWait is how long a dial waits for a lookup before it uses the addresses that it knows.
const freshWait = 20 * time.Millisecond

// destination turns a peer's listed address into the one to dial. Only the peer's dialLoop uses it.
type destination struct {
	listed string
	name   *names.Name // nil unless listed has one
	last   netip.Addr
	failed bool
}

// next stays with an address until a dial fails, and then tries the name's others in turn,
// since any of them may be dark or another validator's.
func (d *destination) next(ctx context.Context, listed string) (string, error) {
	host, port, _ := net.SplitHostPort(listed) // the dial tells of a bad one
	if d.listed != listed {
		*d = destination{listed: listed, name: names.New(host, nil)}
	}
	if d.name == nil {
		return listed, nil
	}
	wait := freshWait
	if _, err := d.name.Addresses(); err != nil {
		wait = handshakeTimeout
	}
	select {
	case <-d.name.Refresh(ctx):
	case <-time.After(wait):
	}
	addresses, err := d.name.Addresses()
	if err != nil {
		return "", err
	}
	if i := slices.Index(addresses, d.last); i < 0 || d.failed {
		d.last = addresses[(i+1)%len(addresses)]
	}
	return net.JoinHostPort(d.last.String(), port), nil
}
