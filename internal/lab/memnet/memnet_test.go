package memnet_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/internal/lab/memnet"
)

const delay = 10 * time.Millisecond

var hostA, hostB = netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")

type pair struct {
	*memnet.Network
	a, b      *memnet.Process
	near, far net.Conn
}

func connected(t *testing.T, test func(t *testing.T, p pair)) {
	synctest.Test(t, func(t *testing.T) {
		n := memnet.New(func(_, _ netip.Addr) time.Duration { return delay })
		p := pair{Network: n, a: n.Start(hostA), b: n.Start(hostB)}
		listener, err := p.b.Listen(":80")
		if err == nil {
			p.near, err = p.a.Dial(t.Context(), "10.0.0.2:80")
		}
		if err == nil {
			p.far, err = listener.Accept()
		}
		if err != nil {
			t.Fatal(err)
		}
		test(t, p)
	})
}

func wantRead(t *testing.T, c net.Conn, want string, wantErr error, after time.Duration) {
	t.Helper()
	began := time.Now()
	if got, err := io.ReadAll(c); string(got) != want || !errors.Is(err, wantErr) || time.Since(began) != after {
		t.Errorf("read %q and %v in %v, want %q and %v in %v", got, err, time.Since(began), want, wantErr, after)
	}
}

func TestACutHoldsBytesBackUntilItHeals(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		_, _ = io.WriteString(p.near, "one ")
		time.AfterFunc(time.Minute, p.Cut(hostA, hostB))
		_, _ = io.WriteString(p.near, "two")
		p.near.Close()
		wantRead(t, p.far, "one two", nil, time.Minute+delay)
	})
}

func TestALongCutEndsAnImpatientConnection(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		p.near.(*memnet.Conn).GiveUpAfter(5 * time.Second)
		time.AfterFunc(4*time.Second, p.Cut(hostA, hostB))
		time.AfterFunc(10*time.Second, func() { p.Cut(hostA, hostB) })
		wantRead(t, p.near, "", syscall.ETIMEDOUT, 15*time.Second)
	})
}

func TestAKillClosesEverySocket(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		p.b.Kill()
		wantRead(t, p.near, "", nil, delay)
		wantRead(t, p.far, "", net.ErrClosed, 0)
		if _, err := p.a.Dial(t.Context(), "10.0.0.2:80"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial gave %v", err)
		}
	})
}

func TestALossOfPowerShowsOnlyAtAWriteAfterTheBoot(t *testing.T) {
	connected(t, func(t *testing.T, p pair) {
		p.b.LosePower()
		time.AfterFunc(time.Second, func() { p.Start(hostB) })
		_ = p.near.SetDeadline(time.Now().Add(time.Hour))
		wantRead(t, p.near, "", os.ErrDeadlineExceeded, time.Hour)
		_ = p.near.SetDeadline(time.Time{})
		_, _ = io.WriteString(p.near, "hello")
		wantRead(t, p.near, "", syscall.ECONNRESET, delay)
	})
}
