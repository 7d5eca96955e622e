package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
)

func TestATransferThatADecoderWouldChangeNeverReachesTheOutbox(t *testing.T) {
	for _, to := range []string{"M\xfcller", `\ud83d`, `bob", "To": "carol`, `bob"} {"to": "carol`} {
		body := `{"created": "2027-01-06T07:00:00Z", "cents": 1250, "from": "alice", "to": "` + to + `"}`
		answer := httptest.NewRecorder()
		tillHandler(nil).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/transfers/sale-1", strings.NewReader(body)))
		if answer.Code != http.StatusBadRequest {
			t.Errorf("%s got %d", body, answer.Code)
		}
	}
}

func TestABodyThatBreaksOffIsToBeSentAgain(t *testing.T) {
	answer := httptest.NewRecorder()
	tillHandler(nil).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/transfers/sale-1", iotest.ErrReader(iotest.ErrTimeout)))
	if answer.Code != http.StatusServiceUnavailable {
		t.Errorf("it got %d", answer.Code)
	}
}
