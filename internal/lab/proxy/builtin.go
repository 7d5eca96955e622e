// Package proxy stands in for the shared reverse proxies between gateways and
// validators: a builtin one, and a way to run it, nginx or HAProxy as a process.
//
// The builtin proxy passes one request on for each that it gets, and never
// merges or resends any. It must cost no more than nginx, or the lab would
// measure itself. So it copies bytes without rebuilding them, in a few loops
// that share nothing: each has its own clients and its own upstream connections.
package proxy

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/lab/poll"
)

// warmConns is how many connections a proxy opens to each upstream at its start:
// about what a rush needs, so that the rush does not begin with a storm of dials.
const warmConns = 128

var errNoUpstreams = errors.New("a proxy needs at least one upstream")

// Serve proxies the listener's connections to the upstream addresses, in turn,
// until ctx ends. It closes the listener. The limit on open files bounds the
// connections, and so the requests in flight.
func Serve(ctx context.Context, listener *net.TCPListener, addresses []string, threads int) error {
	defer listener.Close()
	if len(addresses) == 0 {
		return errNoUpstreams
	}
	limits.GrowTable(1 << 16)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })

	loops := make([]*loop, max(threads, 1))
	for i := range loops {
		l, err := newLoop(ctx, addresses)
		if err != nil {
			return err
		}
		loops[i] = l
		for _, u := range l.upstreams {
			running.Go(func() { l.warm(u, warmConns/len(loops)) })
		}
		running.Go(l.run)
	}
	for turn := 0; ctx.Err() == nil; turn++ {
		tcp, err := listener.AcceptTCP()
		if err != nil {
			time.Sleep(10 * time.Millisecond) // out of descriptors, most likely
			continue
		}
		if fd, err := poll.Detach(tcp); err == nil {
			loops[turn%len(loops)].hand(arrival{fd: fd})
		}
	}
	return nil
}
