package transport

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestLanesKeepOrderAndLoseNothing(t *testing.T) {
	a, b := linked(t, must(pki.NewAuthority()))
	random := rand.New(rand.NewPCG(1, 2))
	var sizes [wire.Lanes][]int
	const count = 5000
	for i := range count {
		lane, size := wire.Lane(random.IntN(2)), 8+random.IntN(1<<random.IntN(16))
		if i == count/2 {
			size = maxMessageBytes - 5 // with its tag and length, the very limit
		}
		a.Send("b", lane, numbered(uint64(len(sizes[lane])), size))
		sizes[lane] = append(sizes[lane], size)
	}
	var next [wire.Lanes]uint64
	for range count {
		e := b.expect(Received)
		if n := next[e.Lane]; e.Peer != "a" || numberOf(e.Message) != n || len(e.Message.Value) != sizes[e.Lane][n] {
			t.Fatalf("lane %d: got message %d of %d bytes from %q, want message %d", e.Lane, numberOf(e.Message), len(e.Message.Value), e.Peer, n)
		}
		next[e.Lane]++
	}
}

func TestCrossedDialsMakeOneLinkAndKeepIt(t *testing.T) {
	ca := must(pki.NewAuthority())
	for range 40 {
		a, b := linked(t, ca)
		for n := range uint64(20) {
			a.Send("b", wire.Control, numbered(n, 0))
			b.expectNumber(n)
			b.Send("a", wire.Bulk, numbered(n, 0))
			a.expectNumber(n)
		}
		a.Close()
		b.Close()
	}
}

func TestDropBringsANewLink(t *testing.T) {
	a, b := linked(t, must(pki.NewAuthority()))
	for n := range uint64(4) {
		a.Drop("b")
		bounce(a, b)
		b.Send("a", wire.Bulk, numbered(n, 0))
		a.expectNumber(n)
	}
}

// The old process only stops listening, as a host that lost power leaves its
// connections open at the other end.
func TestRestartedPeerReplacesItsLinkAtOnce(t *testing.T) {
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		ca := must(pki.NewAuthority())
		stays, old := newEnd(t, ca, names[0]), newEnd(t, ca, names[1])
		stays.SetPeers(map[string]string{names[1]: old.Addr()})
		stays.expect(Up)
		old.expect(Up) // although it knows no peer

		old.listener.Close()
		restarted := newEndAt(t, ca, names[1], old.Addr())
		restarted.SetPeers(map[string]string{names[0]: stays.Addr()})
		bounce(stays)
		restarted.expect(Up)
		stays.Send(names[1], wire.Control, numbered(7, 0))
		restarted.expectNumber(7)
	}
}

func TestBlockedBulkLaneSparesControlThenOverflows(t *testing.T) {
	ca := must(pki.NewAuthority())
	a, control := newEnd(t, ca, "a"), make(chan uint64, 1)
	b := listen(t, ca, "b", func(e Event[message]) {
		switch {
		case e.Kind == Received && e.Lane == wire.Bulk:
			<-t.Context().Done()
		case e.Kind == Received:
			control <- numberOf(e.Message)
		}
	})
	a.SetPeers(map[string]string{"b": b.Addr()})
	a.expect(Up)
	large := numbered(0, 1<<20)
	for range 100 {
		a.Send("b", wire.Bulk, large)
	}
	a.Send("b", wire.Control, numbered(1, 0))
	if got := <-control; got != 1 {
		t.Fatalf("got message %d", got)
	}
	for range maxQueued {
		a.Send("b", wire.Bulk, large)
	}
	a.expect(Down)
}

func TestOversizedMessageClosesTheLink(t *testing.T) {
	a, b := linked(t, must(pki.NewAuthority()))
	a.Send("b", wire.Bulk, numbered(0, maxMessageBytes))
	bounce(a, b)
}

func TestDelayHoldsMessagesSideBySide(t *testing.T) {
	a, b := linked(t, must(pki.NewAuthority()))
	const delay, count = 100 * time.Millisecond, 10_000 // one after another, they would outlast the test
	a.SetFaults(Faults{Delay: delay})
	start := time.Now()
	for n := range uint64(count) {
		a.Send("b", wire.Bulk, numbered(n, 0))
	}
	a.SetFaults(Faults{})
	a.Send("b", wire.Bulk, numbered(count, 0))
	b.expectNumber(0)
	if waited := time.Since(start); waited < delay {
		t.Fatalf("the first message came after %v", waited)
	}
	for n := range uint64(count) {
		b.expectNumber(n + 1)
	}
}

// A busy machine only adds time, so lower bounds hold under any load.
func TestASlowedLinkIsNeverEarly(t *testing.T) {
	const size, want = 200_000, 100 * time.Millisecond
	for name, c := range map[string]struct{ sender, receiver Faults }{
		"a delay to one peer": {sender: Faults{PeerDelays: map[string]time.Duration{"b": want}}},
		"a cap on sending":    {sender: Faults{BytesPerSecond: 1e6}},
		"a cap on receiving":  {receiver: Faults{BytesPerSecond: 1e6}},
	} {
		a, b := linked(t, must(pki.NewAuthority()))
		a.SetFaults(c.sender)
		b.SetFaults(c.receiver)
		// A read that began before the cap is not held to it.
		a.Send("b", wire.Bulk, numbered(0, 0))
		b.expectNumber(0)
		start := time.Now()
		a.Send("b", wire.Bulk, numbered(1, size))
		b.expectNumber(1)
		if took := time.Since(start); took < want {
			t.Errorf("with %s, the message came after %v", name, took)
		}
	}
}

func TestASlowMessageIsHeardBeforeItIsWhole(t *testing.T) {
	a, b := linked(t, must(pki.NewAuthority()))
	a.SetFaults(Faults{BytesPerSecond: 20_000})
	a.Send("b", wire.Bulk, numbered(1, 26_000))
	if b.expectNumber(1); b.trickles.Load() == 0 {
		t.Error("the lane was silent for a second")
	}
}

func TestMuteIsOneWayAndLeavesNoGap(t *testing.T) {
	a, b := linked(t, must(pki.NewAuthority()))
	a.SetFaults(Faults{Mute: []string{"b"}})
	a.Drop("b")
	bounce(a, b)
	a.Send("b", wire.Control, numbered(1, 0))
	b.Send("a", wire.Control, numbered(2, 0))
	a.expectNumber(2)

	a.SetFaults(Faults{MuteBulk: []string{"b"}})
	bounce(a, b)
	a.Send("b", wire.Bulk, numbered(3, 0))
	a.Send("b", wire.Control, numbered(4, 0))
	b.expectNumber(4)

	a.SetFaults(Faults{})
	bounce(a, b)
	a.Send("b", wire.Bulk, numbered(5, 0))
	b.expectNumber(5)
}

func TestDialNamesTheWrongValidator(t *testing.T) {
	ca := must(pki.NewAuthority())
	a, c := newEnd(t, ca, "a"), newEnd(t, ca, "c")
	if err := a.peer("b").dial(c.Addr()); err == nil || !strings.Contains(err.Error(), `"c" answers`) {
		t.Fatalf("got %v", err)
	}
}

func TestOnlyPeerCertificatesOfTheCAGetAnAnswer(t *testing.T) {
	ca, other := must(pki.NewAuthority()), must(pki.NewAuthority())
	a := newEnd(t, ca, "a")
	for name, test := range map[string]struct {
		pair  pki.Pair
		admit bool
	}{
		"peer":        {must(ca.IssuePeer("b", time.Hour)), true},
		"own name":    {must(ca.IssuePeer("a", time.Hour)), false},
		"expired":     {must(ca.IssuePeer("b", -time.Hour)), false},
		"client port": {must(ca.IssueServer("b", []string{"b"}, time.Hour)), false},
		"other CA":    {must(other.IssuePeer("b", time.Hour)), false},
	} {
		c := dialAs(t, a, test.pair)
		_ = writeHello(c, hello{Lane: wire.Bulk}) // a refusal may already have closed the connection
		if _, err := readHello(c); (err == nil) != test.admit {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestOtherVersionIsToldOursAndRefused(t *testing.T) {
	ca := must(pki.NewAuthority())
	c := dialAs(t, newEnd(t, ca, "a"), must(ca.IssuePeer("b", time.Hour)))
	if err := binary.Write(c, binary.BigEndian, preamble{protocolMagic, protocolVersion + 1}); err != nil {
		t.Fatal(err)
	}
	if answer, err := readHello(c); err != nil || answer.Accepted {
		t.Fatalf("got %+v, %v", answer, err)
	}
}

func TestIdleConnectionsAreBoundedAndLockNobodyOut(t *testing.T) {
	ca := must(pki.NewAuthority())
	a, b := newEnd(t, ca, "a"), newEnd(t, ca, "b")
	idle := make([]net.Conn, maxHandshakes+1)
	for i := range idle {
		idle[i] = must(net.Dial("tcp", a.Addr()))
		defer idle[i].Close()
	}
	if _, err := io.ReadAll(idle[0]); err != nil {
		t.Fatal(err)
	}
	b.SetPeers(map[string]string{"a": a.Addr()})
	a.expect(Up)
}

func dialAs(t *testing.T, to *end, pair pki.Pair) net.Conn {
	c := must(tls.Dial("tcp", to.Addr(), &tls.Config{
		Certificates: []tls.Certificate{must(tls.X509KeyPair(pair.Cert, pair.Key))}, InsecureSkipVerify: true,
	}))
	t.Cleanup(func() { c.Close() })
	return c
}

// BenchmarkFanOut sends each message to eight peers, as a leader does.
func BenchmarkFanOut(b *testing.B) {
	for name, size := range map[string]int{"64B": 64, "256KiB": 256 << 10} {
		b.Run(name, func(b *testing.B) {
			ca := must(pki.NewAuthority())
			leader, addresses := newEnd(b, ca, "leader"), map[string]string{}
			window := make(chan struct{}, min(8192, 32<<20/size))
			for _, peer := range strings.Split("abcdefgh", "") {
				addresses[peer] = listen(b, ca, peer, func(e Event[message]) {
					if e.Kind == Received {
						<-window
					}
				}).Addr()
			}
			leader.SetPeers(addresses)
			for range addresses {
				leader.expect(Up)
			}
			m := numbered(0, size)
			b.SetBytes(int64(size * len(addresses)))
			for b.Loop() {
				for peer := range addresses {
					window <- struct{}{}
					leader.Send(peer, wire.Bulk, m)
				}
			}
		})
	}
}
