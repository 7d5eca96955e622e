package cli

import (
	"io"
	"net"
	"net/http/httptrace"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

// On a busy machine, a gRPC port's greeting can arrive before the request has been sent.
func TestAPortThatSpeaksFirstIsNamedAsTheWrongOne(t *testing.T) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	endpoints, err := endpoint.New([]string{"http://" + port.Addr().String()}, endpoint.Options{})
	if err != nil {
		t.Fatal(err)
	}
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		if far, err := port.Accept(); err == nil {
			defer far.Close()
			_, _ = far.Write([]byte("settings"))
			_, _ = io.Copy(io.Discard, far) // until the client has given the connection up
		}
	}})
	if _, err := endpoints[0].Call(ctx, api.PathInfo, nil, new(api.Info)); !strings.Contains(adviceFor(err), "not its gRPC or peer port") {
		t.Errorf("got %v", err)
	}
}
