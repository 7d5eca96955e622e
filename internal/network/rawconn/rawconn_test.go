package rawconn

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func pair(t *testing.T) (near, far *Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	dialled, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	must(t, err)
	accepted, err := listener.AcceptTCP()
	must(t, err)
	t.Cleanup(func() { _ = errors.Join(dialled.Close(), accepted.Close()) })
	return Wrap(dialled), Wrap(accepted)
}

func TestBytesArriveWholeHoweverTheyAreWritten(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 32<<20) // more than the kernel holds
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	some, err := near.WriteSome(sent)
	if err != nil || some == 0 || some == len(sent) {
		t.Fatalf("WriteSome wrote %d bytes: %v", some, err)
	}
	ended := make(chan error)
	go func() {
		_, err := near.Write(sent[some:])
		ended <- errors.Join(err, near.Close())
	}()
	got, err := io.ReadAll(far)
	if must(t, errors.Join(err, <-ended)); !bytes.Equal(got, sent) {
		t.Fatalf("%d bytes arrived, which are not the %d that were sent", len(got), len(sent))
	}
}

func TestErrorsAreThoseOfTheNetPackage(t *testing.T) {
	near, far := pair(t)
	expect := func(want error) {
		t.Helper()
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	must(t, near.SetReadDeadline(time.Now().Add(time.Millisecond)))
	expect(os.ErrDeadlineExceeded)
	must(t, errors.Join(near.SetReadDeadline(time.Time{}), far.SetLinger(0), far.Close()))
	expect(syscall.ECONNRESET)
	must(t, near.Close())
	expect(net.ErrClosed)
}
