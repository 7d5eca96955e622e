package grpctransport

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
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

func (validator) WriteOrdered(context.Context, *weirpb.OrderedWriteRequest) (*weirpb.WriteResponse, error) {
	return &weirpb.WriteResponse{}, nil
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
