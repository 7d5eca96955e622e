package limits

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/config"
)

func TestNoFloodOfSilentOrStalledClientsShutsAProbeOut(t *testing.T) {
	for name, c := range map[string]struct{ said, probeFrom string }{
		"silent, from its own host":  {"", "127.0.0.1"},
		"stalled, from another host": {"G", "127.0.0.2"},
	} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			must(err)
			listener := New(config.Limits{}).Listen(tcp, 4)
			defer listener.Close()
			var probe net.Conn
			for i := range 21 {
				from, text := "127.0.0.1", c.said
				if i == 10 {
					from, text = c.probeFrom, "GET"
				}
				conn, err := net.DialTCP("tcp", &net.TCPAddr{IP: net.ParseIP(from)}, tcp.Addr().(*net.TCPAddr))
				must(err)
				defer conn.Close()
				if _, err = conn.Write([]byte(text)); i == 10 {
					probe = conn
				}
				must(err)
			}
			must(tcp.SetDeadline(time.Now().Add(surplusLife / 2)))
			outcome := errors.New("the probe was not accepted")
			var served net.Conn
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				defer conn.Close()
				if conn.RemoteAddr().String() == probe.LocalAddr().String() {
					served = conn
				}
				if served != nil {
					outcome = served.SetDeadline(time.Time{}) // which fails once it is closed
				}
			}
			must(outcome)
		})
	}
}

func TestAClientThatStallsAfterAByteMakesWayForItsOwnHost(t *testing.T) {
	p := newPort(t, 0, 4)
	for range 4 {
		client, served := p.connect()
		_, _ = client.Write([]byte("G"))
		if _, err := served.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		go served.Read(make([]byte, 1)) //nolint:errcheck // it ends with the connection
		for !served.visit.awaited.Load() {
			time.Sleep(time.Millisecond)
		}
		served.came = time.Now().Add(time.Hour) // so that it is not too old, however slow the test
	}
	if !p.takeSurplus("127.0.0.1") {
		t.Error("a probe would find no place")
	}
}

// slowReader has taken bytes from its socket, and gets no core to return them.
type slowReader struct {
	*net.TCPConn
	took, resume chan struct{}
}

func (r slowReader) Read(p []byte) (int, error) {
	n, err := r.TCPConn.Read(p)
	close(r.took)
	<-r.resume
	return n, err
}

func TestAProbeWhoseRequestIsBeingReadIsNotStalled(t *testing.T) {
	client, served := newPort(t, 0, 4).connect()
	slow := slowReader{served.Conn.(*net.TCPConn), make(chan struct{}), make(chan struct{})}
	defer close(slow.resume)
	served.Conn = slow
	if _, err := client.Write([]byte("GET /readyz HTTP/1.0\r\n\r\n")); err != nil {
		t.Fatal(err)
	}
	go served.Read(make([]byte, 100)) //nolint:errcheck // it ends with the test
	if <-slow.took; served.isStalled() {
		t.Error("it would make way for a silent client")
	}
}
