package transport

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/wire"
)

const (
	minRedial = 10 * time.Millisecond
	maxRedial = 250 * time.Millisecond
	// recheckPause spaces the dials that check a link against the listed address.
	recheckPause = time.Second

	// logInterval spaces the lines about one lasting problem.
	logInterval = 30 * time.Second
	// linkLogBurst is how many of one peer's ups and downs are logged in a row.
	linkLogBurst = 10
)

// peer is all that is known of one other validator. One goroutine serves its
// links, one after another, which is what keeps their events in order.
// Another dials whenever there is none, or it may lead to the wrong process.
type peer[M proto.Message] struct {
	transport *Transport[M]
	name      string

	// serving is the link between its Up and its Down.
	serving atomic.Pointer[link[M]]

	// displaced is set from when the peer prefers another process under this validator's name, until there is a link.
	displaced atomic.Bool

	linked    chan struct{} // signalled when newest changes
	dialAgain chan struct{} // signalled when the listed address should be dialled again
	linkLog   *rate.Limiter
	dialLog   rate.Sometimes
	twinLog   rate.Sometimes

	destination destination

	mu      sync.Mutex
	address string   // empty if it is not ours to dial
	newest  *link[M] // may be closed, or waiting for its forerunner's Down
	agreement
}

func newPeer[M proto.Message](t *Transport[M], name string) *peer[M] {
	return &peer[M]{
		transport: t, name: name,
		linked:    make(chan struct{}, 1),
		dialAgain: make(chan struct{}, 1),
		linkLog:   rate.NewLimiter(rate.Every(logInterval/linkLogBurst), linkLogBurst),
		dialLog:   rate.Sometimes{Interval: logInterval},
		twinLog:   rate.Sometimes{Interval: logInterval},
		agreement: agreement{incumbent: Incumbent{vacant: true}},
	}
}

func (p *peer[M]) setAddress(address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.address != address {
		p.address, p.incumbent = address, Incumbent{vacant: address == ""}
		pause.Wake(p.dialAgain)
	}
}

// live returns the newest link, unless it has closed. The caller holds p.mu.
func (p *peer[M]) live() *link[M] {
	if p.newest == nil || p.newest.ctx.Err() != nil {
		return nil
	}
	return p.newest
}

func (p *peer[M]) state() (address string, live *link[M]) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.address, p.live()
}

// install makes a link of conns, in place of any other. The caller holds p.mu.
func (p *peer[M]) install(conns [wire.Lanes]*conn, run uint64) *link[M] {
	if p.newest != nil {
		p.newest.close(errReplaced)
	}
	p.newest = newLink[M](p.transport.ctx, conns)
	p.newest.peerRun = run
	p.displaced.Store(false)
	pause.Wake(p.linked)
	return p.newest
}

func (p *peer[M]) serveLoop() {
	for {
		select {
		case <-p.transport.ctx.Done():
			return
		case <-p.linked:
		}
		if _, l := p.state(); l != nil {
			p.serve(l)
		}
	}
}

func (p *peer[M]) serve(l *link[M]) {
	t := p.transport
	p.serving.Store(l)
	p.logLink("link up")
	t.deliver(Event[M]{Peer: p.name, Kind: Up, Dated: l.dated(), Listed: func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.incumbent.Listed(l.peerRun)
	}})
	cause := l.run(t.options.New, func(lane wire.Lane, m M) {
		t.deliver(Event[M]{Peer: p.name, Kind: Received, Lane: lane, Message: m})
	})
	p.serving.Store(nil)
	p.logLink("link down", "cause", cause)
	t.deliver(Event[M]{Peer: p.name, Kind: Down})
}

func (p *peer[M]) logLink(message string, args ...any) {
	if t := p.transport; t.ctx.Err() == nil && p.linkLog.Allow() {
		t.options.Log.With("peer", p.name).Info(message, args...)
	}
}

func (p *peer[M]) dialLoop() {
	t := p.transport
	redial := minRedial
	for t.ctx.Err() == nil {
		address, l := p.state()
		switch {
		case l != nil:
			p.checkWhileLinked(l)
			if time.Since(l.born) > maxRedial {
				redial = minRedial
			}
		case address == "":
			select {
			case <-t.ctx.Done():
			case <-p.dialAgain:
			}
			continue
		default:
			err := p.dial(address)
			if err == nil {
				continue
			}
			// A peer that is only restarting is back before the pauses grow long.
			if redial == maxRedial && t.ctx.Err() == nil {
				p.dialLog.Do(func() { t.options.Log.Warn("cannot reach peer", "peer", p.name, "address", address, "error", err) })
			}
		}
		pause.For(t.ctx, redial/2+rand.N(redial/2))
		redial = min(2*redial, maxRedial)
	}
}

// checkWhileLinked returns once a link has closed. Until then it dials whenever
// the link is not known to lead to the listed address.
func (p *peer[M]) checkWhileLinked(l *link[M]) {
	for l.ctx.Err() == nil {
		p.mu.Lock()
		address, settled := p.address, p.incumbent.Listed(p.theirs.Run) && p.challenger == 0
		p.mu.Unlock()
		if address != "" && !settled {
			_ = p.dial(address) // if it fails, the link stands
			pause.For(l.ctx, recheckPause)
			continue
		}
		select {
		case <-l.ctx.Done():
		case <-p.dialAgain:
		}
	}
}
