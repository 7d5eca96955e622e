//go:build extras

package grpctransport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
)

// thinLine takes all that is sent at once, and passes on 14 KB a second.
type thinLine struct{ net.Listener }

type thinConn struct {
	net.Conn
	packets chan []byte
	rest    []byte
}

func (l thinLine) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &thinConn{Conn: conn, packets: make(chan []byte, 1024)}
	go func() {
		defer close(c.packets)
		for {
			packet := make([]byte, 1400)
			n, err := conn.Read(packet)
			if err != nil {
				return
			}
			c.packets <- packet[:n]
		}
	}()
	return c, nil
}

func (c *thinConn) Read(p []byte) (int, error) {
	if len(c.rest) == 0 {
		if c.rest = <-c.packets; c.rest == nil {
			return 0, io.EOF
		}
		time.Sleep(time.Duration(len(c.rest)) * time.Second / 14_000)
	}
	n := copy(p, c.rest)
	c.rest = c.rest[n:]
	return n, nil
}

func (validator) WriteInParts(parts weirpb.Weir_WriteInPartsServer) error {
	request, err := parts.Recv()
	if err != nil {
		return err
	}
	refused := &weirpb.Run{Count: 1, Result: &weirpb.Result{Outcome: weirpb.Outcome_OUTCOME_REFUSED}}
	return parts.Send(&weirpb.WritePart{Tag: request.GetTag(), Runs: []*weirpb.Run{refused}, Last: true})
}

func TestAPingDoesNotCutOffASlowUpload(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	// With a validator's large windows, nothing comes back during the upload.
	server := grpc.NewServer(grpc.StaticStreamWindowSize(2<<20), grpc.StaticConnWindowSize(16<<20))
	weirpb.RegisterWeirServer(server, validator{})
	go func() { _ = server.Serve(thinLine{listener}) }()
	defer server.Stop()
	transports, err := DialPlain([]string{listener.Addr().String()}, "")
	if err != nil {
		t.Fatal(err)
	}
	defer transports[0].Close()
	if _, _, err := transports[0].WriteOrdered(t.Context(), api.Order{}, []api.Write{{Payload: make([]byte, api.MaxPayloadBytes)}}); err != nil {
		t.Error(err)
	}
}

// queued holds up the handshake of each connection but the first, as an upload on that one does.
type queued struct {
	net.Listener
	full bool
}

func (q *queued) Accept() (net.Conn, error) {
	conn, err := q.Listener.Accept()
	if err == nil && q.full {
		time.Sleep(reconnect.MinConnectTimeout + time.Second)
	}
	q.full = true
	return conn, err
}

func (validator) TailFiltered(*weirpb.FilteredTailRequest, weirpb.Weir_TailFilteredServer) error {
	return errors.New("reached")
}

func TestAQuestionAndATailGetThroughAFullQueue(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	weirpb.RegisterWeirServer(server, validator{})
	go func() { _ = server.Serve(&queued{Listener: listener}) }()
	defer server.Stop()
	line, err := newTransport(listener.Addr().String(), insecure.NewCredentials(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	defer line.uploading()()
	if _, err := line.Info(t.Context()); err != nil {
		t.Error(err)
	}
	if err := line.Tail(t.Context(), client.Query{}, nil); !strings.HasSuffix(fmt.Sprint(err), "reached") {
		t.Errorf("the tail got %v", err)
	}
}
