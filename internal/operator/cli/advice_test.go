package cli

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
)

// On a busy machine, a gRPC port's greeting can arrive before the request has been sent.
func TestAPortThatSpeaksFirstIsNamedAsTheWrongOne(t *testing.T) {
	near, far := net.Pipe()
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil }}
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		_, _ = far.Write([]byte("settings"))
		_, _ = io.Copy(io.Discard, far) // until the client has given the connection up
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1", nil)
	if err != nil {
		t.Fatal(err)
	}
	response, err := transport.RoundTrip(request)
	if err == nil {
		t.Fatal("it answered", response.Body.Close())
	}
	if !strings.Contains(adviceFor(err), "not its gRPC or peer port") {
		t.Errorf("got %v", err)
	}
}
