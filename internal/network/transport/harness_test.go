package transport

import (
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/pki"
)

const (
	patience = 30 * time.Second
	anyPort  = "127.0.0.1:0"
)

type message = *wrapperspb.BytesValue

// numbered makes a message of at least size bytes that starts with n.
func numbered(n uint64, size int) message {
	value := make([]byte, max(size, 8))
	binary.BigEndian.PutUint64(value, n)
	return wrapperspb.Bytes(value)
}

func numberOf(m message) uint64 { return binary.BigEndian.Uint64(m.Value) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func writeFiles(t testing.TB, ca *pki.Authority, pair pki.Pair) config.PeerTLS {
	dir := t.TempDir()
	files := config.PeerTLS{CA: filepath.Join(dir, "ca"), Cert: filepath.Join(dir, "cert"), Key: filepath.Join(dir, "key")}
	for path, contents := range map[string][]byte{files.CA: ca.Cert, files.Cert: pair.Cert, files.Key: pair.Key} {
		if err := os.WriteFile(path, contents, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return files
}

// end is a transport whose events are checked for order as they come.
type end struct {
	*Transport[message]
	t      testing.TB
	events chan Event[message]
	// trickles counts the empty messages, which are left out of events.
	trickles atomic.Int64
}

func listen(t testing.TB, ca *pki.Authority, name string, deliver func(Event[message])) *Transport[message] {
	return listenAt(t, ca, name, anyPort, func(event Event[message]) {
		if !isTrickle(event) {
			deliver(event)
		}
	})
}

func isTrickle(event Event[message]) bool {
	return event.Kind == Received && len(event.Message.Value) == 0
}

func listenAt(t testing.TB, ca *pki.Authority, name, address string, deliver func(Event[message])) *Transport[message] {
	transport, err := Listen(Options[message]{
		Name: name, Address: address, TLS: writeFiles(t, ca, must(ca.IssuePeer(name, time.Hour))),
		New: func() message { return new(wrapperspb.BytesValue) }, Deliver: deliver, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(transport.Close)
	return transport
}

func newEnd(t testing.TB, ca *pki.Authority, name string) *end { return newEndAt(t, ca, name, anyPort) }

func newEndAt(t testing.TB, ca *pki.Authority, name, address string) *end {
	e := &end{t: t, events: make(chan Event[message], 64)}
	var mu sync.Mutex
	up := map[string]bool{}
	e.Transport = listenAt(t, ca, name, address, func(event Event[message]) {
		mu.Lock()
		if up[event.Peer] == (event.Kind == Up) {
			t.Errorf("%s: event of kind %d while up is %v", name, event.Kind, up[event.Peer])
		}
		up[event.Peer] = event.Kind != Down
		mu.Unlock()
		if isTrickle(event) {
			e.trickles.Add(1)
			return
		}
		select {
		case e.events <- event:
		case <-t.Context().Done():
		}
	})
	return e
}

func (e *end) expect(kind EventKind) Event[message] {
	e.t.Helper()
	select {
	case event := <-e.events:
		if event.Kind != kind {
			e.t.Fatalf("%s: got an event of kind %d, want %d", e.options.Name, event.Kind, kind)
		}
		return event
	case <-time.After(patience):
		e.t.Fatalf("%s: no event of kind %d came", e.options.Name, kind)
		return Event[message]{}
	}
}

func (e *end) expectNumber(want uint64) {
	e.t.Helper()
	if got := numberOf(e.expect(Received).Message); got != want {
		e.t.Fatalf("%s: got message %d, want %d", e.options.Name, got, want)
	}
}

// linked returns ends a and b, which dialled each other at once.
func linked(t testing.TB, ca *pki.Authority) (a, b *end) {
	a, b = newEnd(t, ca, "a"), newEnd(t, ca, "b")
	addresses := map[string]string{"a": a.Addr(), "b": b.Addr()}
	a.SetPeers(addresses)
	b.SetPeers(addresses)
	a.expect(Up)
	b.expect(Up)
	return a, b
}

// bounce expects the link to go down and come back at each end.
func bounce(ends ...*end) {
	for _, e := range ends {
		e.t.Helper()
		e.expect(Down)
		e.expect(Up)
	}
}

func (t *Transport[M]) Addr() string { return t.listener.Addr().String() }
