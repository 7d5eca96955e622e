package transport

import (
	"net"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/pki"
)

func (e *end) awaitLinking(want bool) {
	e.t.Helper()
	for began := time.Now(); e.Linking() != want; time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			e.t.Fatalf("Linking is still %t", !want)
		}
	}
}

func TestLinkingLastsUntilEachHandshakeHasEnded(t *testing.T) {
	ca := must(pki.NewAuthority())
	a, b := newEnd(t, ca, "a"), newEnd(t, ca, "b")
	a.awaitLinking(false)

	slow := must(net.Listen("tcp", anyPort))
	a.SetPeers(map[string]string{"c": slow.Addr().String()})
	if !a.Linking() {
		t.Error("no link is expected of an address that has yet to answer")
	}
	slow.Close()
	a.awaitLinking(false)

	caller := must(net.Dial("tcp", a.listener.Addr().String()))
	a.awaitLinking(true)
	caller.Close()
	a.awaitLinking(false)

	b.SetPeers(map[string]string{"a": a.listener.Addr().String()})
	a.expect(Up)
	a.awaitLinking(false)
}

func TestOnlyAListenerThatOtherHostsCanReachAwaitsCallers(t *testing.T) {
	for _, c := range []struct {
		ip     string
		age    time.Duration
		awaits bool
	}{{"192.0.2.1", -time.Hour, true}, {"::", -time.Hour, true}, {"::", knockWithin, false}, {"127.0.0.1", -time.Hour, false}} {
		transport := &Transport[message]{listener: listenerAt{ip: c.ip}, began: time.Now().Add(-c.age)}
		if transport.AwaitsCallers() != c.awaits {
			t.Errorf("%+v", c)
		}
	}
}

// listenerAt has an address, and no socket.
type listenerAt struct {
	net.Listener
	ip string
}

func (l listenerAt) Addr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(l.ip)} }
