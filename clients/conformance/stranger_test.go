//go:build extras

package conformance

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// address passes connections on to a validator, and can be handed to another.
type address struct {
	net.Listener

	// thin makes each connection a thinLine, both ways.
	thin atomic.Bool

	mu     sync.Mutex
	target string
	tenure context.Context
	end    context.CancelFunc
}

func (f *fixture) address(target string) *address {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(f.T, err)
	a := &address{Listener: listener, end: func() {}}
	a.handTo(target)
	f.Cleanup(func() {
		listener.Close()
		a.handTo("")
	})
	go func() {
		for near, err := a.Accept(); err == nil; near, err = a.Accept() {
			go a.passOn(near)
		}
	}()
	return a
}

func (a *address) handTo(target string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.end()
	a.target = target
	a.tenure, a.end = context.WithCancel(context.Background())
}

func (a *address) passOn(near net.Conn) {
	defer near.Close()
	a.mu.Lock()
	target, tenure := a.target, a.tenure
	a.mu.Unlock()
	far, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer context.AfterFunc(tenure, func() { far.Close() })()
	var up, down io.ReadCloser = near, far
	if a.thin.Load() {
		up, down = thinLine{near}, thinLine{far}
	}
	go func() {
		_, _ = io.Copy(far, up)
		far.Close()
	}()
	_, _ = io.Copy(near, down)
}

func addressPasses(f *fixture) {
	passAddress(f, (*cluster.Cluster).HTTPAddrs, func(addresses ...string) (r request) {
		for _, a := range addresses {
			r.Endpoints = append(r.Endpoints, "http://"+a)
		}
		return r
	})
}

func TestAnAddressPassesToAStrangerOverGRPC(t *testing.T) {
	f := newFixture(t, newGoDriver, cluster.Options{Validators: 1, GRPC: true}, client.GenerateKey())
	passAddress(f, (*cluster.Cluster).GRPCAddrs, func(addresses ...string) request { return request{GRPC: addresses} })
}

// The stranger knows the same gateway and key, and is in another epoch.
func passAddress(f *fixture, ports func(*cluster.Cluster) []string, reaching func(...string) request) {
	stranger := newFixture(f.T, f.newDriver, cluster.Options{Validators: 1, GRPC: true}, f.key)
	stranger.saveLog()()
	ours, theirs := ports(f.cluster)[0], ports(stranger.cluster)[0]

	first, second := f.address(ours), f.address(ours)
	s := f.open(reaching(first.Addr().String(), second.Addr().String()))
	entries := s.write(transfers(1)...)
	// Whichever address the client is using, it passes in one of the rounds.
	for _, a := range []*address{first, second, first} {
		a.handTo(theirs)
		entries = append(entries, s.write(transfers(2)...)...)
		a.handTo(ours)
	}
	for _, a := range []*address{second, first} {
		a.handTo(theirs)
		f.wantRecords(s.want(none, request{Op: opRead}).Records, entries)
		a.handTo(ours)
	}

	// A client starts at a random endpoint.
	for range 10 {
		entries = append(entries, f.open(reaching(theirs, ours)).write(transfers(1)...)...)
	}
	// With no log's ID, it could not tell whose cluster it had reached.
	unnamed := reaching(theirs)
	unnamed.Op, unnamed.KeyFile = opOpen, f.save(f.key)
	session{f, f.newDriver(f.T)}.want(other, unnamed)
	for range 5 {
		f.wantRecords(f.open(reaching(theirs, ours)).want(none, request{Op: opTail, Limit: len(entries)}).Records, entries)
	}

	first.handTo(theirs)
	second.handTo(theirs)
	s.want(wrongLog, request{Op: opLookup, ID: entries[0].ID})
	f.wantResult(s.want(uncommitted, request{Op: opTryWrite, Entries: transfers(1)}).Entries[0], api.Refused, client.Unreachable)
	f.wantLog(entries)
	stranger.wantLog(nil)
}
