package client

import (
	"context"
	"sync"
)

// Hold keeps the gateway from making further requests to write, and returns once those under
// way have ended, or ctx has. A call that is cancelled meanwhile then leaves no entry in doubt
// for want of an answer. The caller must release the hold.
func (g *Gateway) Hold(ctx context.Context) (release func()) {
	d := &g.door
	d.mu.Lock()
	d.holds++
	d.mu.Unlock()
	d.when(ctx, func() bool { return d.requests == 0 })
	return sync.OnceFunc(func() { d.add(&d.holds, -1) })
}

// door counts the requests under way, and the holds that keep more from leaving.
type door struct {
	mu              sync.Mutex
	holds, requests int
	changed         chan struct{} // nil unless somebody waits
}

// enter reports whether a request may leave. If so, it must be followed by leave.
func (d *door) enter(ctx context.Context) bool {
	return d.when(ctx, func() bool {
		open := d.holds == 0
		if open {
			d.requests++
		}
		return open
	})
}

func (d *door) leave() { d.add(&d.requests, -1) }

func (d *door) add(count *int, n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if *count += n; d.changed != nil {
		close(d.changed)
		d.changed = nil
	}
}

// when calls met under the lock until it is true, or ctx ends.
func (d *door) when(ctx context.Context, met func() bool) bool {
	for {
		d.mu.Lock()
		if met() {
			d.mu.Unlock()
			return true
		}
		if d.changed == nil {
			d.changed = make(chan struct{})
		}
		changed := d.changed
		d.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
