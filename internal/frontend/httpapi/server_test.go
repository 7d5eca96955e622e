package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestTokens(t *testing.T) {
	d := open(t, config.Limits{})
	const get, post = http.MethodGet, http.MethodPost
	for _, c := range []struct {
		method, path string
		// The statuses with no token, a wrong one, a reader's and an admin's.
		want [4]int
	}{
		{get, api.PathInfo, [4]int{200, 200, 200, 200}},
		{get, api.PathHealth, [4]int{200, 200, 200, 200}},
		{get, api.PathReady, [4]int{200, 200, 200, 200}},
		{get, api.PathMetrics, [4]int{200, 200, 200, 200}},
		{get, api.PathStatus, [4]int{401, 401, 200, 200}},
		{get, api.PathRecords, [4]int{401, 401, 200, 200}},
		{get, api.PathLookup, [4]int{401, 401, 400, 400}},
		{get, api.PathTail + "?from=x", [4]int{401, 401, 400, 400}},
		{get, api.PathGateways, [4]int{401, 401, 403, 200}},
		{post, api.PathAdmin, [4]int{401, 401, 403, 200}},
		{post, api.PathFetch, [4]int{401, 401, 403, 200}},
		{post, api.PathLab, [4]int{401, 401, 403, 200}},
		{get, "/debug/pprof/", [4]int{401, 401, 403, 200}},
		{get, "/debug/pprof/heap", [4]int{401, 401, 403, 200}},
		{get, "/ui/../debug/pprof/cmdline", [4]int{401, 401, 403, 200}},
		{get, "/ui/%2e%2e/v1/status", [4]int{401, 401, 200, 200}},
	} {
		var got [4]int
		for i, token := range []string{"", "wrong", readToken, adminToken} {
			got[i] = d.do(c.method, c.path, token, strings.NewReader("{}")).status
		}
		if got != c.want {
			t.Errorf("%s: statuses are %v, want %v", c.path, got, c.want)
		}
	}
}

func TestAdministration(t *testing.T) {
	d := open(t, config.Limits{})
	command := api.Command{AddGateways: make([]api.NewGateway, api.MaxNewGateways)}
	if got := decode[api.CommandResult](t, d.post(api.PathAdmin, adminToken, marshal(t, command)).body); got.KeyVersion != api.MaxNewGateways {
		t.Errorf("the service saw %d gateways", got.KeyVersion)
	}
	for body, want := range map[string]string{
		``:                                     "empty",
		`{"trimm":{}}`:                         `unknown field \"trimm\"`,
		`{"trim":{"position":"12"}}`:           `"field":"trim.position"`,
		`{"trim":{"position":1,"position":9}}`: `"field":"trim.position","message":"is given twice"`,
		`{"trim":{"position":1},"Trim":{}}`:    "is given twice",
		`{"trim":`:                             "not valid JSON",
		`{"trim":{}} {}`:                       "goes on",
	} {
		if a := d.post(api.PathAdmin, adminToken, body); a.status != http.StatusBadRequest || !bytes.Contains(a.body, []byte(want)) {
			t.Errorf("%s: got %d %s", body, a.status, a.body)
		}
	}
	page := decode[api.GatewayPage](t, d.get(api.PathGateways+"?name=a&after=5&limit=2", adminToken).body)
	if page.Next != 7 || page.Gateways[0].Name != "a" {
		t.Errorf("the service's echo is %+v", page)
	}
	if a := d.post(api.PathFetch, adminToken, "\ufeff\x00\xff"); string(a.body) != "\ufeff\x00\xff" {
		t.Errorf("fetch echoed %q", a.body)
	}

	d.fake.Failure.Store(&api.Error{Reason: api.NoLeader, Message: "none", RetryAfterMS: 2500})
	if a := d.post(api.PathAdmin, adminToken, "{}"); a.status != http.StatusServiceUnavailable || a.header.Get("Retry-After") != "3" {
		t.Errorf("with no leader got %d %v", a.status, a.header)
	}
	if ready, alive := d.get(api.PathReady, ""), d.get(api.PathHealth, ""); ready.status != 503 || alive.status != 200 {
		t.Errorf("with no leader, ready is %d and health is %d", ready.status, alive.status)
	}
	d.fake.Stuck.Store(true)
	if a := d.get(api.PathHealth, ""); a.status != http.StatusServiceUnavailable {
		t.Errorf("a stuck validator's health is %d", a.status)
	}
}

func TestUnknownRoutesAndMethods(t *testing.T) {
	d := open(t, config.Limits{})
	if a := d.get("/v2/write", ""); a.status != http.StatusNotFound || decode[api.Error](t, a.body).Reason != api.Malformed {
		t.Errorf("got %d %s", a.status, a.body)
	}
	a := d.get(api.PathWrite, "")
	checkInvalid(t, decode[api.Result](t, a.body), api.Malformed, "", "takes POST")
	if a.status != http.StatusMethodNotAllowed || a.header.Get("Allow") != http.MethodPost {
		t.Errorf("got %d %v", a.status, a.header)
	}
	if a := d.do(http.MethodHead, api.PathHealth, "", nil); a.status != http.StatusOK {
		t.Errorf("HEAD got %d", a.status)
	}
}

func TestNoReadMayBeCached(t *testing.T) {
	d := open(t, config.Limits{})
	for _, path := range []string{api.PathInfo, api.PathRecords, api.PathLookup + "?gateway=a&id=" + api.ID{1}.String()} {
		if a := d.get(path, readToken); a.header.Get("Cache-Control") != "no-store" {
			t.Errorf("%s: got %d %v", path, a.status, a.header)
		}
	}
}

func TestStatusPage(t *testing.T) {
	d := open(t, config.Limits{})
	for _, path := range []string{"/", "/ui"} {
		if a := d.get(path, ""); a.status != http.StatusFound || a.header.Get("Location") != "/ui/" {
			t.Errorf("%s: got %d %v", path, a.status, a.header)
		}
	}
	for path, contentType := range map[string]string{"/ui/": "text/html", "/ui/app.js": "text/javascript"} {
		a := d.get(path, "")
		if !strings.HasPrefix(a.header.Get("Content-Type"), contentType) || a.header.Get("Content-Security-Policy") != pagePolicy || len(a.body) == 0 {
			t.Errorf("%s: got %d %v", path, a.status, a.header)
		}
	}
}

func TestUnreadableRequestsAreAnsweredAndNeverQuoted(t *testing.T) {
	d := open(t, config.Limits{})
	const authorization = "Authorization: Bearer " + adminToken + "\r\n"
	for request, status := range map[string]int{
		authorization + "\r\n": 400,
		"GET /v1/status HTTP/1.1\r\nHost: weir\r\nAuthorization Bearer " + adminToken + "\r\n\r\n":                    400,
		"GET /v1/status HTTP/1.1\r\nHost: weir\r\nAuthorization: Bearer " + adminToken + "\x00\r\n\r\n":               400,
		"POST /v1/write HTTP/1.1\r\nHost: weir\r\n" + authorization + "Content-Length: x\r\n\r\n":                     400,
		"POST /v1/write HTTP/1.1\r\nHost: weir\r\n" + authorization + "Transfer-Encoding: chunked\r\n\r\nz\r\n":       400,
		"GET / HTTP/1.1\r\nHost: weir\r\n" + authorization + "X: " + strings.Repeat("x", maxHeaderBytes) + "\r\n\r\n": 413,
	} {
		c := d.dial(request)
		a := readAnswer(t, c)
		c.Close()
		if a.status != status || decode[api.Result](t, a.body).Outcome != api.Invalid || bytes.Contains(a.body, []byte(adminToken)) {
			t.Errorf("%.100q: got %d %s", request, a.status, a.body)
		}
	}
	check(t, d.Shutdown(context.Background()))
	d.log.Lock()
	defer d.log.Unlock()
	if log := d.log.String(); strings.Contains(log, adminToken) {
		t.Errorf("the log has the token: %s", log)
	}
}

func writeHeader(length int) string {
	return fmt.Sprintf("POST /v1/writes HTTP/1.1\r\nHost: weir\r\nContent-Length: %d\r\n\r\n", length)
}

func TestConnectionLimit(t *testing.T) {
	d := open(t, config.Limits{Connections: 2})
	const probe = "GET /healthz HTTP/1.1\r\nHost: weir\r\n\r\n"
	first := d.dial(probe)
	readAnswer(t, first)
	readAnswer(t, d.dial(probe))

	a := d.post(api.PathWrite, "", goodWrite)
	if result := decode[api.Result](t, a.body); a.status != http.StatusServiceUnavailable || result.Outcome != api.Refused || result.RetryAfterMS == 0 {
		t.Errorf("past the limit a write got %d %+v", a.status, result)
	}
	if a := d.get(api.PathHealth, ""); a.status != http.StatusOK {
		t.Errorf("past the limit a probe got %d", a.status)
	}
	first.Close()
	servicetest.Eventually(t, "a write gets in", func() bool { return d.post(api.PathWrite, "", goodWrite).status == http.StatusOK })
}

func TestAnnouncingABodyReservesNothing(t *testing.T) {
	d := open(t, config.Limits{BufferedBytes: 16 << 20})
	for range 50 {
		d.dial(writeHeader(api.MaxRequestBytes) + strings.Repeat(" ", prefetchBytes+1))
	}
	if a := d.post(api.PathWrites, "", marshal(t, api.Batch{Writes: servicetest.Writes(api.MaxRequestWrites, 600)})); a.status != http.StatusOK {
		t.Errorf("beside 50 slow senders, a large batch got %d %s", a.status, a.body)
	}
}

func TestSpentBudgetRefusesLargeRequestsOnly(t *testing.T) {
	d := open(t, config.Limits{BufferedBytes: 16 << 20})
	batch := marshal(t, api.Batch{Writes: servicetest.Writes(1000, 160)})
	if !d.Budget.Bytes.Take(16 << 20) {
		t.Fatal("the budget is not whole")
	}
	a := d.post(api.PathWrites, "", batch)
	if result := decode[api.Result](t, a.body); a.status != http.StatusTooManyRequests || result.Outcome != api.Refused {
		t.Errorf("a large batch got %d %+v", a.status, result)
	}
	if a := d.post(api.PathWrite, "", goodWrite); a.status != http.StatusOK {
		t.Errorf("a small write got %d %s", a.status, a.body)
	}
	d.Budget.Bytes.Give(16 << 20)
	if a := d.post(api.PathWrites, "", batch); a.status != http.StatusOK || len(d.fake.Records()) != 1001 {
		t.Errorf("with room again a large batch got %d, and the log has %d", a.status, len(d.fake.Records()))
	}
}

func TestBodyCutShortCommitsNothingAndIsNotInvalid(t *testing.T) {
	d := open(t, config.Limits{})
	body := `{"writes":[` + goodWrite + `]}` + strings.Repeat(" ", 2*prefetchBytes)
	const inChunks = "POST /v1/writes HTTP/1.1\r\nHost: weir\r\nTransfer-Encoding: chunked\r\n\r\n"
	for _, request := range []string{
		writeHeader(len(body)) + body,
		strings.Replace(writeHeader(len(goodWrite)), api.PathWrites, api.PathWrite, 1) + goodWrite,
		fmt.Sprintf("%s%x\r\n%s\r\n0\r\n\r\n", inChunks, len(body), body),
	} {
		for sent := 1; sent < len(request); sent++ {
			if sent > 100 && sent < len(request)-10 {
				continue
			}
			c := d.dial(request[:sent])
			check(t, c.(*net.TCPConn).CloseWrite())
			said, err := io.ReadAll(c)
			check(t, err)
			if c.Close(); len(said) > 0 && !strings.Contains(string(said), `"outcome":"unknown"`) {
				t.Fatalf("after %d of %d bytes the answer was %s", sent, len(request), said)
			}
		}
	}
	checkInvalid(t, decode[api.Result](t, readAnswer(t, d.dial(inChunks+"no size\r\n")).body), api.Malformed, "", "chunks")
	if len(d.fake.Records()) != 0 {
		t.Error("the write was stored")
	}
}

// resentStart is the beginning of a proxy's second copy of a write, whose first may commit.
const resentStart = "POST /v1/writes HTTP/1.1\r\nHost: weir\r\nWeir-Proxy: resent\r\nContent-Length: 100\r\n\r\n{"

func TestARequestThatEndsEarlyHidesNoEarlierCopy(t *testing.T) {
	d := open(t, config.Limits{})
	for _, sent := range []int{10, 40, 60, len(resentStart)} {
		c := d.dial(resentStart[:sent])
		check(t, c.(*net.TCPConn).CloseWrite())
		if text, _ := io.ReadAll(c); len(text) > 0 && !bytes.Contains(text, []byte(`"outcome":"unknown"`)) {
			t.Errorf("%q got %q", resentStart[:sent], text)
		}
	}
}

func TestSlowRequestIsCutOffAndHidesNoEarlierCopy(t *testing.T) {
	t.Parallel()
	d := open(t, config.Limits{})
	silent, resent, unmarked := d.dial(""), d.dial(resentStart), d.dial(writeHeader(100)+"{")
	if text, err := io.ReadAll(silent); err != nil || len(text) > 0 {
		t.Errorf("a connection that sent nothing got %q, %v", text, err)
	}
	for _, c := range []net.Conn{resent, unmarked} {
		if result := decode[api.Result](t, readAnswer(t, c).body); result.Outcome != api.Unknown || !strings.Contains(result.Message, "too long") {
			t.Errorf("got %+v", result)
		}
		if _, err := io.Copy(io.Discard, c); err != nil {
			t.Errorf("the connection did not end cleanly: %v", err)
		}
	}
}

func TestShutdownAnswersAcceptedWrites(t *testing.T) {
	d := open(t, config.Limits{})
	release := d.fake.Hold()
	body := `{"writes":[` + goodWrite + `]}`
	c := d.dial(writeHeader(len(body)) + body)
	servicetest.Eventually(t, "the write is accepted", func() bool { return len(d.fake.Records()) == 1 })
	stopped := make(chan error)
	go func() { stopped <- d.Shutdown(context.Background()) }()
	<-d.running.Done()
	release()
	if got := decode[api.BatchResult](t, readAnswer(t, c).body); got.Results[0].Outcome != api.Committed {
		t.Errorf("got %+v", got)
	}
	check(t, <-stopped)
}
