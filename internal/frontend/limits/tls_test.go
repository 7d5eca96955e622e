package limits

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/config"
)

// crypto/tls cannot pad, so a long hello stands in for a handshake that ends with a padded record.
func TestAPaddedHandshakeLeavesRoomForAFullRecord(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	for helloKiB, passes := range map[int]bool{6 + 16: true, 26: false} {
		tcp, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		l := New(config.Limits{Connections: 10}).Listen(ListenTLS(tcp, certified.TLS), 0)
		defer l.Close()
		go func() {
			offered := append(slices.Repeat([]string{strings.Repeat("x", 255)}, 4*(helloKiB-2)), "http/1.1")
			if near, err := tls.Dial("tcp", tcp.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: offered, DynamicRecordSizingDisabled: true}); err == nil {
				defer near.Close()
				_, _ = near.Write(make([]byte, 16<<10)) // the reader reports a failure
				_, _ = io.Copy(io.Discard, near)
			}
		}()
		far, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer far.Close()
		if _, err := far.Read(make([]byte, 1)); passes && err != nil || !passes && !errors.Is(err, errUnexplained) {
			t.Errorf("after a hello of %d KiB, the first read gave %v", helloKiB, err)
		}
	}
}

func TestANewHandshakeEndsTheOldestAndNoConnectionThatHasSpoken(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := New(config.Limits{Connections: 10}).Listen(tls.NewListener(&guardListener{Listener: tcp, most: 2}, certified.TLS), 0)
	defer l.Close()
	connect := func() net.Conn {
		near, err := net.Dial("tcp", tcp.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		far, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { near.Close() })
		go func() {
			defer far.Close()
			_, _ = io.Copy(far, far)
		}()
		return tls.Client(near, &tls.Config{InsecureSkipVerify: true})
	}
	echoes := func(c net.Conn) bool {
		const size = 10 * mostUnexplainedBytes
		_ = c.SetDeadline(time.Now().Add(10 * time.Second))
		go func() { _, _ = c.Write(make([]byte, size)) }()
		_, err := io.CopyN(io.Discard, c, size)
		return err == nil
	}

	gateway := connect()
	if !echoes(gateway) {
		t.Fatal("a long text did not pass")
	}
	oldest, next, newest := connect(), connect(), connect()
	if got := [...]bool{echoes(gateway), echoes(oldest), echoes(next), echoes(newest)}; got != [...]bool{true, false, true, true} {
		t.Errorf("of the gateway and three handshakes, these work: %v", got)
	}
}
