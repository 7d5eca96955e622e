package transport

// A link is made in three steps:
//
//  1. The dialler opens both connections and completes TLS on them.
//  2. It says hello on Bulk. The listener parks that connection and answers.
//  3. If it still has no link, it says hello on Control: the offer. The listener
//     accepts, and both ends have the link, or refuses.
//
// A validator makes an offer only if it has no link to the process that it dialled,
// so an offer replaces whatever link its receiver has, if Incumbent admits it. The
// exception is two offers that cross: the validator whose name sorts first
// refuses the other's. It knows a crossed offer because its own is still
// unanswered, or because the offer's stamp is older than the acceptance's.

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// connectTimeout is short because the kernel's own retries slow down, and
	// would find a healed network late.
	connectTimeout   = time.Second
	handshakeTimeout = 5 * time.Second
	// maxHandshakes bounds unfinished inbound handshakes. A new one ends the
	// oldest, so idle connections cannot lock a validator out.
	maxHandshakes = 256
)

var (
	errRefused = errors.New("the peer refused the link")
	errTwin    = errors.New("the peer is linked to another process under this validator's name; stop one of the two")
)

// agreement is a peer's handshake state, guarded by its mutex.
type agreement struct {
	serial   uint64 // of the last stamp sent
	theirs   stamp  // on the offer or acceptance that made the newest link
	offering bool   // our offer is unanswered
	parked   *conn  // a Bulk connection that waits for its offer
	attempt  uint64 // of parked

	incumbent Incumbent
	// challenger made an offer that was not admitted, from challengerAt. It may be
	// the peer after a restart, so the listed address is dialled again.
	challenger   uint64
	challengerAt net.Addr
}

// linkedRun is the run at the other end of the live link, or zero. The caller holds p.mu.
func (p *peer[M]) linkedRun() uint64 {
	if p.live() == nil {
		return 0
	}
	return p.theirs.Run
}

func (p *peer[M]) nextStamp() stamp {
	p.serial++
	return stamp{Run: p.transport.run, Serial: p.serial}
}

// dial tries once to make a link. It returns nil if there is one now.
func (p *peer[M]) dial(listed string) error {
	address, err := p.destination.next(p.transport.ctx, listed)
	if err != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.onDialled(0)
		return err
	}
	ctx, cancel := context.WithTimeout(p.transport.ctx, handshakeTimeout)
	defer cancel() // closes the connections, unless they became a link

	attempt := randomID()
	conns, run, err := p.reach(ctx, address, attempt)
	p.destination.failed = err != nil

	p.mu.Lock()
	p.onDialled(run)
	if err != nil || run != 0 && run == p.linkedRun() {
		p.mu.Unlock()
		return err
	}
	p.offering = true
	offer := hello{Lane: wire.Control, Attempt: attempt, Stamp: p.nextStamp()}
	p.mu.Unlock()

	answer, err := ask(conns[wire.Control], offer)

	p.mu.Lock()
	defer p.mu.Unlock()
	p.offering = false
	if linked := p.linkedRun(); linked != 0 && run == linked {
		return nil
	}
	if errors.Is(err, errTwin) && p.live() == nil {
		p.displaced.Store(true)
	}
	if err != nil {
		return err
	}
	p.theirs = answer.Stamp
	p.install(conns, answer.Stamp.Run).open()
	return nil
}

// reach takes the first two steps, and returns the run that answers at the address.
func (p *peer[M]) reach(ctx context.Context, address string, attempt uint64) (conns [wire.Lanes]*conn, run uint64, err error) {
	var opening errgroup.Group
	for lane := range wire.Lanes {
		opening.Go(func() (err error) {
			conns[lane], err = p.connect(ctx, address)
			return err
		})
	}
	if err := opening.Wait(); err != nil {
		return conns, 0, err
	}
	answer, err := ask(conns[wire.Bulk], hello{Lane: wire.Bulk, Attempt: attempt})
	return conns, answer.Stamp.Run, err
}

// onDialled records who answers at the listed address. The caller holds p.mu.
func (p *peer[M]) onDialled(run uint64) {
	p.incumbent.Answered(run)
	if p.challenger != 0 && run != 0 && run != p.challenger {
		p.twinLog.Do(func() {
			p.transport.options.Log.Warn("refused a second process under a validator's name", "peer", p.name, "from", p.challengerAt)
		})
	}
	p.challenger = 0
}

func (p *peer[M]) connect(ctx context.Context, address string) (*conn, error) {
	dialling, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := p.transport.options.Network.Dial(dialling, address)
	if err != nil {
		return nil, err
	}
	c, name, err := p.transport.secure(ctx, newPending(ctx, socket), tls.Client)
	if err != nil {
		return nil, err
	}
	if name != p.name {
		return nil, fmt.Errorf("validator %q answers at that address", name)
	}
	return c, nil
}

// ask sends a hello and returns the answer, if that agrees.
func ask(c *conn, h hello) (hello, error) {
	if err := writeHello(c, h); err != nil {
		return hello{}, err
	}
	answer, err := readHello(c)
	switch {
	case err != nil || answer.Accepted:
		return answer, err
	case answer.Stamp.Run != 0:
		return hello{}, errTwin
	}
	return hello{}, errRefused
}

func (t *Transport[M]) acceptLoop() {
	recent := make([]func(), cmp.Or(t.options.MaxHandshakes, maxHandshakes))
	for next := 0; ; next = (next + 1) % len(recent) {
		socket, err := t.listener.Accept()
		if err != nil {
			if !pause.For(t.ctx, maxRedial) {
				return
			}
			t.acceptLog.Do(func() { t.options.Log.Warn("cannot accept on the peer port", "error", err) })
			continue
		}
		if endOldest := recent[next]; endOldest != nil {
			endOldest()
		}
		ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
		greeted := newPending(ctx, socket)
		recent[next] = func() {
			cancel()
			greeted.close() // left to the context, closing could fall any way behind accepting
		}
		t.workers.Go(func() {
			defer cancel() // closes the connection, unless it became part of a link
			if err := t.greet(ctx, greeted); err != nil && !isHangUp(err) {
				t.acceptLog.Do(func() {
					t.options.Log.Warn("refused a connection to the peer port", "from", socket.RemoteAddr(), "error", err)
				})
			}
		})
	}
}

// greet is the listener's side of one connection's handshake.
func (t *Transport[M]) greet(ctx context.Context, socket *pending) error {
	c, name, err := t.secure(ctx, socket, t.tlsServer)
	if err != nil {
		return err
	}
	if isInquiry(c.tls) {
		return t.answerInquiry(ctx, c)
	}
	if c.tls.ConnectionState().NegotiatedProtocol == vouchProtocol {
		return t.answerVouch(ctx, c, name)
	}
	if name == t.options.Name {
		return errors.New("it has this validator's own name")
	}
	h, err := readHello(c)
	if err != nil {
		// The answer carries our version, so that both ends can name a mismatch.
		_ = writeHello(c, hello{})
		return fmt.Errorf("validator %q: %w", name, err)
	}
	if h.Lane == wire.Bulk {
		return t.peer(name).park(ctx, c, h.Attempt)
	}
	l, answer := t.peer(name).consider(c, h)
	err = writeHello(c, answer)
	if l != nil {
		l.open() // if the answer failed, so will the link
	}
	return err
}

// park holds a Bulk connection for its offer, until the handshake's time is up.
func (p *peer[M]) park(ctx context.Context, c *conn, attempt uint64) error {
	p.mu.Lock()
	p.parked, p.attempt = c, attempt
	p.mu.Unlock()
	if err := writeHello(c, hello{Lane: wire.Bulk, Accepted: true, Attempt: attempt, Stamp: stamp{Run: p.transport.run}}); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// consider answers an offer, and returns the new link if it accepts.
func (p *peer[M]) consider(control *conn, offer hello) (*link[M], hello) {
	p.mu.Lock()
	defer p.mu.Unlock()
	answer := hello{Lane: wire.Control, Attempt: offer.Attempt}
	if !p.incumbent.Admits(offer.Stamp.Run, p.linkedRun()) {
		p.challenger, p.challengerAt = offer.Stamp.Run, control.socket.RemoteAddr()
		pause.Wake(p.dialAgain)
		answer.Stamp.Run = p.linkedRun()
		return nil, answer
	}
	crossed := p.offering && p.transport.options.Name < p.name || offer.Stamp.before(p.theirs)
	if crossed || p.parked == nil || p.attempt != offer.Attempt {
		return nil, answer
	}
	l := p.install([wire.Lanes]*conn{wire.Control: control, wire.Bulk: p.parked}, offer.Stamp.Run)
	p.parked, p.theirs = nil, offer.Stamp
	answer.Accepted, answer.Stamp = true, p.nextStamp()
	return l, answer
}
