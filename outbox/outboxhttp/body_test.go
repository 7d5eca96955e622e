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
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	must(t, err)
	defer conn.Close()
	_, _ = io.WriteString(conn, "PUT /v1/outbox/sale HTTP/1.1\r\nAuthoriz")
	if answer, _ := io.ReadAll(conn); len(answer) > 0 {
		t.Errorf("it got %q", answer)
	}
}
