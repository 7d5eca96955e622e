// Package transport keeps links between validators, over TCP and mutual TLS.
//
// A link is two connections, one for each lane, that come up and go down
// together. While it lives, each lane delivers every message in order. There is
// at most one link for a pair of validators, and either may dial it.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/network/wire"
)

// EventKind says what happened on a link.
type EventKind uint8

// For each peer, events run Up, Received..., Down, and then start again.
const (
	Up EventKind = iota
	Down
	Received
)

// Event is one thing that happened on the link to Peer. Lane and Message are
// set for Received, and the message then belongs to the consumer. It may be
// an empty one that nobody sent; see TrickleEvery.
type Event[M proto.Message] struct {
	Peer    string
	Kind    EventKind
	Lane    wire.Lane
	Message M
	// With Up, Dated is when the peer's certificates became valid, and Listed reports whether it is the process that answers at its address.
	Dated  int64
	Listed func() bool
}

// Options configures a Transport.
type Options[M proto.Message] struct {
	// Name is this validator's, and must be the one in its peer certificate.
	Name    string
	Address string
	TLS     config.PeerTLS
	// Network is the host's if nil.
	Network Network
	// MaxHandshakes lowers the number of unfinished inbound handshakes, unless it is zero.
	MaxHandshakes int
	// New returns an empty message to decode into.
	New func() M
	// Deliver is called from many goroutines, one for each lane of each link.
	// Blocking holds back that lane alone. Close waits for calls in progress.
	Deliver func(Event[M])
	// Standing answers an Inquire. If it is nil, none is answered.
	Standing func(context.Context) wire.Standing
	// Vouch answers a SendVouch.
	Vouch func(context.Context, *wire.Vouch) *wire.VouchAnswer
	Log   *slog.Logger
}

// Transport is one validator's end of all its links. It is safe for concurrent use.
type Transport[M proto.Message] struct {
	options  Options[M]
	tls      *tls.Config
	listener net.Listener
	// run tells this process's handshakes from those of an earlier one.
	run uint64

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	workers sync.WaitGroup

	faults    atomic.Pointer[faults]
	acceptLog rate.Sometimes

	mu    sync.RWMutex
	peers map[string]*peer[M] // only grows, and only by names that the operator or the CA gave
}

// Listen starts accepting links from any validator that the CA has signed for,
// since a new member may be unknown here. SetPeers starts the dialling.
func Listen[M proto.Message](o Options[M]) (*Transport[M], error) {
	tlsConfig, err := pki.PeerConfig(o.Name, o.TLS)
	if err != nil {
		return nil, fmt.Errorf("peer_tls: %w", err)
	}
	// Small first records help a browser paint sooner, and only cost us.
	tlsConfig.DynamicRecordSizingDisabled = true

	if o.Network == nil {
		o.Network = tcp{}
	}
	listener, err := o.Network.Listen(o.Address)
	if err != nil {
		return nil, fmt.Errorf("listen.peer: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	t := &Transport[M]{
		options: o, tls: tlsConfig, listener: listener, run: randomID(),
		ctx: ctx, cancel: cancel,
		acceptLog: rate.Sometimes{First: 3, Interval: logInterval},
		peers:     map[string]*peer[M]{},
	}
	t.faults.Store(&faults{})
	t.workers.Go(t.acceptLoop)
	return t, nil
}

// Send never blocks. m may be encoded later, so it must not change.
// With no link it is dropped, and a full queue closes the link.
func (t *Transport[M]) Send(peer string, lane wire.Lane, m M) {
	l := t.link(peer)
	if l == nil {
		return
	}
	f := t.faults.Load()
	if f.mutes(peer, lane) {
		l.discard(lane)
		return
	}
	if due := f.due(peer); !due.IsZero() || f.out != nil || !l.sendAtOnce(lane, m) {
		l.send(lane, m, due)
	}
}

// Drop closes the link to peer, if there is one. A new one soon follows.
func (t *Transport[M]) Drop(peer string) {
	if l := t.link(peer); l != nil {
		l.close(errDropped)
	}
}

// SetPeers replaces the set of validators to dial, and ignores this one's own
// name. It closes a link only if another process answers at the new address.
func (t *Transport[M]) SetPeers(addresses map[string]string) {
	for name := range addresses {
		if name != t.options.Name {
			t.peer(name)
		}
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	for name, p := range t.peers {
		p.setAddress(addresses[name])
	}
}

// Displaced reports whether this process is a clone: it has no link, and a peer has
// turned it away for another under the same name.
func (t *Transport[M]) Displaced() (displaced bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, p := range t.peers {
		if p.serving.Load() != nil {
			return false
		}
		displaced = displaced || p.displaced.Load()
	}
	return displaced
}

// Close ends every link, dropping what is still queued, and reports no Down for
// them. No event is delivered after it returns.
func (t *Transport[M]) Close() {
	t.mu.Lock() // so that peer starts no worker after the Wait below
	t.cancel()
	t.mu.Unlock()
	t.listener.Close()
	t.workers.Wait()
}

func (t *Transport[M]) link(peer string) *link[M] {
	t.mu.RLock()
	p := t.peers[peer]
	t.mu.RUnlock()
	if p == nil {
		return nil
	}
	return p.serving.Load()
}

// peer returns the state kept for name, and starts it on first use.
func (t *Transport[M]) peer(name string) *peer[M] {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[name]
	if p == nil {
		p = newPeer(t, name)
		t.peers[name] = p
		if t.ctx.Err() == nil {
			t.workers.Go(p.serveLoop)
			t.workers.Go(p.dialLoop)
		}
	}
	return p
}

func (t *Transport[M]) deliver(e Event[M]) {
	if t.ctx.Err() == nil {
		t.options.Deliver(e)
	}
}
