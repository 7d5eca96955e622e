package outboxhttp

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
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
