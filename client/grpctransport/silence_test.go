//go:build extras

package grpctransport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/weirlog/weir/api/weirpb"
)

// forgetful stands for a firewall. Once it forgets, nothing gets back on the connections of before.
type forgetful struct {
	net.Listener
	table atomic.Int32
}

type tracked struct {
	net.Conn
	firewall *forgetful
	table    int32
}

func (f *forgetful) Accept() (net.Conn, error) {
	conn, err := f.Listener.Accept()
	return &tracked{conn, f, f.table.Load()}, err
}

func (c *tracked) Write(p []byte) (int, error) {
	if c.table != c.firewall.table.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

type validator struct{ weirpb.UnimplementedWeirServer }

func (validator) Info(context.Context, *weirpb.InfoRequest) (*weirpb.InfoResponse, error) {
	return &weirpb.InfoResponse{LogId: make([]byte, 16)}, nil
}

func TestAConnectionThatFallsSilentIsReplaced(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	firewall, server := &forgetful{Listener: listener}, grpc.NewServer()
	weirpb.RegisterWeirServer(server, validator{})
	go func() { _ = server.Serve(firewall) }()
	defer server.Stop()
	transports, err := DialPlain([]string{listener.Addr().String()}, "")
	if err != nil {
		t.Fatal(err)
	}
	defer transports[0].Close()
	if _, err := transports[0].Info(t.Context()); err != nil {
		t.Fatal(err)
	}

	firewall.table.Add(1)
	for began := time.Now(); time.Since(began) < time.Minute; {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err = transports[0].Info(ctx)
		if cancel(); err == nil {
			return
		}
	}
	t.Errorf("after a minute it still gives: %v", err)
}
