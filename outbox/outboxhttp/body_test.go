package outboxhttp

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func TestABodyThatBreaksOffGetsNoFinalAnswer(t *testing.T) {
	s := newSite(t, 0)
	for _, cause := range []error{os.ErrDeadlineExceeded, io.ErrUnexpectedEOF} {
		for method, path := range map[string]string{http.MethodPut: "/v1/outbox/sale", http.MethodPost: "/v1/outbox"} {
			request := httptest.NewRequestWithContext(t.Context(), method, path, io.MultiReader(strings.NewReader("pay"), iotest.ErrReader(cause)))
			request.Header = s.header
			answer := httptest.NewRecorder()
			if Handler(s.box, token).ServeHTTP(answer, request); answer.Code != http.StatusServiceUnavailable || s.box.Status().Bytes != 0 {
				t.Errorf("a %s that ended with %v got %d %s", method, cause, answer.Code, answer.Body)
			}
		}
	}
}

func TestHeadersThatStallGetNoFinalAnswer(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	h := newHandler(newSite(t, 0).box, token)
	server := &http.Server{Handler: h, ReadHeaderTimeout: 200 * time.Millisecond}
	go func() { _ = server.Serve(callers{h.budget.Listen(listener, 1)}) }()
	defer server.Close()
	send := func(request string, halfClose bool) string {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		must(t, err)
		defer conn.Close()
		if _, _ = io.WriteString(conn, request); halfClose {
			must(t, conn.(*net.TCPConn).CloseWrite())
		}
		answer, _ := io.ReadAll(conn)
		return string(answer)
	}
	for _, halfClose := range []bool{false, true} {
		if answer := send("PUT /v1/outbox/sale HTTP/1.1\r\nAuthoriz", halfClose); answer != "" {
			t.Errorf("it got %q", answer)
		}
	}
	whole := "PUT /v1/outbox/sale HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + token + "\r\n\r\n"
	if answer := send(whole, true); !strings.HasPrefix(answer, "HTTP/1.1 400 ") {
		t.Errorf("a whole request that is invalid got %q", answer)
	}
}
