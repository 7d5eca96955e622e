package httpapi

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func openSecured(t *testing.T, l config.Limits) *testServer {
	certified := httptest.NewTLSServer(nil) // only for its certificate
	certified.Close()
	return openWith(t, l, &tls.Config{Certificates: certified.TLS.Certificates})
}

func TestWritesPagesAndTailsOverTLS(t *testing.T) {
	d := openSecured(t, config.Limits{})
	next := d.openTail("")
	writes := append(servicetest.Writes(300, 160), servicetest.Writes(4, api.MaxPayloadBytes)...)
	if a := d.post(api.PathWrites, "", marshal(t, api.Batch{Writes: writes})); a.status != http.StatusOK || len(d.fake.Records()) != len(writes) {
		t.Fatalf("got %d %.200s", a.status, a.body)
	}
	if page := decode[api.Page](t, d.get(api.PathRecords, readToken).body); !reflect.DeepEqual(page.Records, d.fake.Records()) {
		t.Error("the page differs from the log")
	}
	for _, want := range d.fake.Records() {
		got := decode[api.Record](t, next())
		if want.Last = min(got.Last, uint64(len(writes))); !reflect.DeepEqual(got, d.inTail(want)) { // the log grew as it was read
			t.Fatalf("the tail differs from the log at position %d", want.Position)
		}
	}
	if a := d.post(api.PathWrites, "", strings.Repeat(" ", api.MaxRequestBytes+1)); a.status != http.StatusRequestEntityTooLarge {
		t.Errorf("too large a request got %d %s", a.status, a.body)
	}
}

func TestPlainTextOnATLSPortIsToldSo(t *testing.T) {
	d := openSecured(t, config.Limits{})
	a := readAnswer(t, d.dial("GET /healthz HTTP/1.1\r\nHost: weir\r\n\r\n"))
	if got := decode[api.Result](t, a.body); a.status != http.StatusBadRequest || !strings.Contains(got.Message, "https://") {
		t.Errorf("got %d %+v", a.status, got)
	}
}

func TestAnUnfinishedHandshakeHoldsAPlace(t *testing.T) {
	d := openSecured(t, config.Limits{Connections: 1})
	silent := d.dial("\x16\x03\x01")
	servicetest.Eventually(t, "the connection to count", func() bool { return d.Budget.Connections.Used() == 1 })
	if a := d.get(api.PathInfo, ""); a.status != http.StatusServiceUnavailable {
		t.Errorf("past the limit got %d %s", a.status, a.body)
	}
	check(t, silent.Close())
	servicetest.Eventually(t, "its place to be freed", func() bool { return d.Budget.Connections.Used() == 0 })
}

func TestTheRestOfARefusedRequestIsTakenOverTLS(t *testing.T) {
	c := tls.Client(openSecured(t, config.Limits{}).dial(""), &tls.Config{InsecureSkipVerify: true})
	_, err := fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: weir\r\nContent-Length: %d\r\n\r\n", api.PathWrites, api.MaxRequestBytes+1)
	for range 8 {
		check(t, err) // a reset could destroy the answer
		_, err = c.Write(make([]byte, 64<<10))
		time.Sleep(5 * time.Millisecond)
	}
	if a := readAnswer(t, c); a.status != http.StatusRequestEntityTooLarge {
		t.Errorf("got %d %s", a.status, a.body)
	}
}
