package grpctransport

import (
	"errors"
	"net"
	"testing"

	"google.golang.org/grpc"

	"github.com/weirlog/weir/client"
)

func TestOnlyDialPlainSpeaksPlainText(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	plainServer := grpc.NewServer()
	go func() { _ = plainServer.Serve(listener) }()
	defer plainServer.Stop()

	reaches := func(transports []client.Transport, err error) bool {
		if err != nil {
			t.Fatal(err)
		}
		defer transports[0].Close()
		_, err = transports[0].Info(t.Context())
		return !errors.Is(err, client.ErrUnreachable)
	}
	addresses := []string{listener.Addr().String()}
	if reaches(Dial(addresses, nil, "secret")) {
		t.Error("Dial with no TLS configuration connected in plain text")
	}
	if !reaches(DialPlain(addresses, "secret")) {
		t.Error("DialPlain did not connect")
	}
}
