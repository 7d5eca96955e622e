package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"testing"
)

// countingListener notes the most of its connections that were open when another was asked for.
type countingListener struct {
	net.Listener
	left, most int
	accepted   []*net.TCPConn
	stop       func()
}

func (l *countingListener) Accept() (net.Conn, error) {
	open := 0
	for _, c := range l.accepted {
		if must(c.SyscallConn()).Control(func(uintptr) {}) == nil {
			open++
		}
	}
	l.most = max(l.most, open)
	if l.left--; l.left < 0 {
		l.stop()
		return nil, net.ErrClosed
	}
	c, err := l.Listener.Accept()
	if err == nil {
		l.accepted = append(l.accepted, c.(*net.TCPConn))
	}
	return c, err
}

// With one core and a full backlog, the accepting goroutine runs ahead of every other.
func TestABurstOfConnectionsHoldsNoMoreDescriptorsThanItsBound(t *testing.T) {
	const burst, bound = 100, 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithCancel(t.Context())
	listener := &countingListener{Listener: must(net.Listen("tcp", anyPort)), left: burst, stop: cancel}
	defer listener.Close()
	for range burst {
		defer must(net.Dial("tcp", listener.Addr().String())).Close()
	}
	transport := &Transport[message]{options: Options[message]{Network: tcp{}, MaxHandshakes: bound, Log: slog.New(slog.DiscardHandler)}, tls: new(tls.Config), listener: listener, ctx: ctx}
	transport.faults.Store(&faults{})
	transport.acceptLoop()
	transport.workers.Wait()
	if listener.most > bound {
		t.Errorf("%d connections were open at once, under a bound of %d", listener.most, bound)
	}
}
