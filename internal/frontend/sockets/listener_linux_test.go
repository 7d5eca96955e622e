package sockets

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyAWaitingConnectionWithTheOpeningComesDetached(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer tcp.Close()
	l := Listen(tcp, []byte("POST"))
	for sent, detached := range map[string]bool{"POST /": true, "GET / ": false, "POS": false, "": false} {
		near, err := net.Dial("tcp", tcp.Addr().String())
		check(t, err)
		defer near.Close()
		_, err = io.WriteString(near, sent)
		check(t, err)
		awaitAcknowledgement(t, near)
		far, err := l.Accept()
		check(t, err)
		defer far.Close()
		s := far.(*Socket)
		if s.Detached() != detached || s.RemoteAddr().String() != near.LocalAddr().String() {
			t.Fatalf("with %q sent from %v, it is from %v, and detached is %t", sent, near.LocalAddr(), s.RemoteAddr(), s.Detached())
		}

		// Once attached, it is as any other connection.
		if detached {
			check(t, s.Attach(noDeadline))
		}
		got := make([]byte, len(sent))
		_, err = io.ReadFull(s, got)
		check(t, err)
		raw, err := s.SyscallConn()
		check(t, err)
		check(t, raw.Control(func(fd uintptr) {
			atOnce, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NODELAY) // an error leaves zero
			probed, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
			if string(got) != sent || atOnce != 1 || probed != 1 {
				t.Errorf("of %q it read %q, with TCP_NODELAY %d and SO_KEEPALIVE %d", sent, got, atOnce, probed)
			}
		}))
	}
}

// awaitAcknowledgement returns once all that was written has reached the other end.
func awaitAcknowledgement(t *testing.T, c net.Conn) {
	raw, err := c.(*net.TCPConn).SyscallConn()
	check(t, err)
	for unheard, began := 1, time.Now(); unheard > 0; time.Sleep(time.Millisecond) {
		check(t, raw.Control(func(fd uintptr) { unheard, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }))
		if check(t, err); time.Since(began) > time.Minute {
			t.Fatal("the bytes never arrived")
		}
	}
}

// A surplus connection is closed by a timer, which comes first if the process has been paused.
func TestASocketMayBeClosedBeforeItIsFirstAttached(t *testing.T) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	check(t, err)
	s := &Socket{fd: fd, bare: true}
	check(t, s.Close())
	attachErr := s.Attach(noDeadline)
	if _, err := s.Read(make([]byte, 1)); attachErr == nil || err == nil {
		t.Errorf("it was attached with %v, and read with %v", attachErr, err)
	}
}
