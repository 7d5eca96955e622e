package outboxhttp

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

const token = "a-token-for-the-tests"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// site is a served outbox. It checks every answer against the description.
type site struct {
	t      *testing.T
	log    *fakelog.Log
	box    *outbox.Outbox
	server *httptest.Server
	spec   *openapi3.T
	header http.Header
}

func newSite(t *testing.T, maxBytes int64) *site {
	s := &site{t: t, log: fakelog.New(), header: http.Header{"Authorization": {"Bearer " + token}}}
	s.header.Set(HeaderCreated, time.Now().Format(time.RFC3339))
	var err error
	s.spec, err = openapi3.NewLoader().LoadFromData(OpenAPI)
	must(t, err)
	must(t, s.spec.Validate(t.Context()))
	s.log.SetClock(time.Until(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))) // so that the tests' fixed dates never grow old
	s.box, err = outbox.Open(outbox.Config{Dir: newFolder(t), Cluster: s.log.Cluster(), Key: fakelog.Key, MaxBytes: maxBytes, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	s.server = httptest.NewServer(Handler(s.box, token))
	t.Cleanup(func() { s.server.Close(); must(t, s.box.Close()) })
	return s
}

func specPath(path string) string {
	if strings.HasPrefix(path, transferPrefix) {
		return transferPrefix + "{reference}"
	}
	return path
}

// want makes a request such as "GET /healthz", and checks its status and a part of its answer.
func (s *site) want(line, body string, status int, part string) (answer string) {
	s.t.Helper()
	method, target, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.server.URL+target, strings.NewReader(body))
	must(s.t, err)
	request.Header = s.header
	response, err := s.server.Client().Do(request)
	must(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(s.t, err)
	if response.StatusCode != status || !strings.Contains(string(text), part) {
		s.t.Errorf("%.80s got %d %.300s; want %d with %s", line, response.StatusCode, text, status, part)
	}
	if allowed := response.Header.Get("Access-Control-Allow-Origin"); allowed != "" {
		s.t.Errorf("%s lets pages of %s read it", line, allowed)
	}
	if item := s.spec.Paths.Value(specPath(request.URL.Path)); item != nil && item.GetOperation(method) != nil {
		input := &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{
				Request: request, Route: &routers.Route{Spec: s.spec, PathItem: item, Operation: item.GetOperation(method)},
			},
			Status: response.StatusCode, Header: response.Header, Options: &openapi3filter.Options{IncludeResponseStatus: true},
		}
		if err := openapi3filter.ValidateResponse(s.t.Context(), input.SetBodyBytes(text)); err != nil {
			s.t.Errorf("%s departs from openapi.yaml: %v", line, err)
		}
	}
	return string(text)
}

func TestATransfersLife(t *testing.T) {
	s := newSite(t, 0)
	s.log.Judge(func(api.Write) api.Result {
		return api.Result{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 1}
	})
	s.want("PUT /v1/outbox/a", "pay", 202, `"state":"waiting"`)
	s.want("PUT /v1/outbox/a?wait=10ms", "pay", 202, `"state":"waiting"`)
	s.want("PUT /v1/outbox/a", "pay twice", 503, `"unconfirmed"`)
	s.want("PUT /v1/outbox/b", "oops", 202, "")
	s.want("GET /v1/outbox?state=waiting", "", 200, `"reference":"b"`)
	s.want("DELETE /v1/outbox/b?wait=0s", "", 202, `"state":"cancelling"`)
	s.want("PUT /v1/outbox/b", "oops", 202, `"state":"cancelling"`)
	s.want("GET /v1/outbox?state=cancelling&after=a", "", 200, `"reference":"b"`)
	s.want("GET /healthz", "", 200, "")
	s.want("GET /readyz", "", 200, "")
	s.want("GET /metrics", "", 200, `weir_outbox_transfers{state="waiting"} 1`)

	s.log.ProxyLimit.Store(int64(len("pay"))) // so that the void wins
	s.log.Judge(nil)
	s.want("GET /v1/outbox/a?wait=60s", "", 200, `"state":"committed"`)
	s.want("DELETE /v1/outbox/b?wait=60s", "", 200, `"state":"cancelled"`)
	s.want("PUT /v1/outbox/a", "pay", 200, `"state":"committed"`)
	s.want("PUT /v1/outbox/a", "pay twice", 409, `"conflict"`)
	s.want("PUT /v1/outbox/b", "oops", 409, `"reason":"cancelled"`)
	s.want("PUT /v1/outbox/b", "oops", 409, `"epoch":1`)
	s.want("PUT /v1/outbox/c?wait=60s", "pay", 200, `"position":3`)
	s.want("DELETE /v1/outbox/a", "", 409, `"already_sent"`)
	s.want("GET /v1/status", "", 200, `"waiting":0,"committed":2,"cancelling":0,"cancelled":1`)
	s.want("POST /v1/prune?before=2999-01-01T00:00:00Z", "", 200, `"pruned":0`)
	s.want("GET /v1/outbox/e", "", 404, `"not_found"`)
	s.want("DELETE /v1/outbox/e?wait=60s", "", 200, `"position":4`)

	must(t, s.box.Close())
	s.want("PUT /v1/outbox/d", "pay", 503, `"stopped"`)
	s.want("GET /healthz", "", 503, `"stopped"`)
}

func TestATransferNeedsItsOneTime(t *testing.T) {
	const uuid, ulid, theirTime = "01b977d7-aa7b-7cc3-98c4-dc0c0c07398f", "01Q5VXFAKVTSV4RRFFQ69G5FAV", "2030-01-31T12:00:00.123Z"
	s := newSite(t, 0)
	for _, given := range [][]string{nil, {""}, {"yesterday"}, {"2030-01-31T12:00:00"}, {"0001-01-01T00:00:00Z"}, {"9999-01-01T00:00:00Z"}, {theirTime, theirTime}} {
		s.header[HeaderCreated] = given
		for _, method := range []string{"PUT", "GET", "DELETE"} {
			s.want(method+" /v1/outbox/a", "pay", 400, `"field":"Weir-Created"`)
		}
	}
	for _, given := range [][]string{nil, {theirTime}, {"2030-01-31T17:30:00.1239+05:30"}} {
		s.header[HeaderCreated] = given
		s.want("PUT /v1/outbox/"+uuid+"?wait=60s", "pay", 200, `"position":1`)
		s.want("PUT /v1/outbox/"+ulid+"?wait=60s", "pay", 200, `"created":"`+theirTime)
	}
	s.want("PUT /v1/outbox/a", "pay", 400, "cut it to "+theirTime)
	s.header.Set(HeaderCreated, "2030-01-31T17:30:00.123000+05:30")
	s.want("PUT /v1/outbox/a", "pay", 202, "")
	s.header.Set(HeaderCreated, "2030-01-31T12:00:00.124Z")
	for _, method := range []string{"PUT", "GET", "DELETE"} {
		s.want(method+" /v1/outbox/"+uuid, "pay", 400, `"field":"Weir-Created"`)
		s.want(method+" /v1/outbox/a", "pay", 409, `"field":"Weir-Created"`)
	}
	s.header.Set(HeaderCreated, "2020-01-01T00:00:00Z")
	s.want("PUT /v1/outbox/old", "pay", 410, `"too_old"`)
}

func TestReferencesAreTakenAsWritten(t *testing.T) {
	s := newSite(t, 0)
	for path, reference := range map[string]string{
		"a/b": "a/b", "a//b": "a//b", "a/./b": "a/./b", "a/b/": "a/b/", "x%2Fy": "x/y", "../status": "../status",
		"no.%201%3F%23+": "no. 1?#+", "caf%C3%A9": "café", "%3Cb%3E%22": `<b>"`,
	} {
		quoted, _ := json.Marshal(reference)
		s.want("PUT /v1/outbox/"+path+"?wait=60s", path, 200, `"reference":`+string(quoted))
	}
}

func TestBadRequestsAreNamedAndStoreNothing(t *testing.T) {
	s := newSite(t, 0)
	s.want("PUT /v1/outbox/a", "", 400, "the payload is empty")
	s.want("PUT /v1/outbox/a", strings.Repeat("x", api.MaxPayloadBytes+1), 413, "at most 262144")
	for line, cause := range map[string]string{
		"PUT /v1/outbox/": "reference", "PUT /v1/outbox/a%0A": "control", "PUT /v1/outbox/caf%E9": "UTF-8",
		"PUT /v1/outbox/" + strings.Repeat("x", 201): "200 bytes",
		"PUT /v1/outbox/a?7":                         "%3F", "PUT /v1/outbox/a?wait=5": "unit", "PUT /v1/outbox/a?wait=2m": "at most 60s",
		"POST /v1/outbox/a": "takes DELETE, GET, PUT", "PUT /v1/box/a": "openapi.yaml", "GET /v1/outbox": "lost or too_old", "GET /v1/outbox?state=lost&after=7": "after",
		"POST /v1/prune": "before", "POST /v1/prune?before=2027-01-01T00:00:00Z&lost=maybe": "true or false",
	} {
		s.want(line, "pay", 400, cause)
	}
	s.header.Set("Content-Encoding", "gzip")
	s.want("PUT /v1/outbox/a", "pay", 400, "gzip")
	if status := s.box.Status(); status.Bytes != 0 {
		t.Errorf("the status is %+v", status)
	}
}

func TestACallerThatSendsAllOfAHugeBodyBeforeItReadsIsToldWhy(t *testing.T) {
	const size = 64 << 20 // more than the sockets' buffers hold
	s := newSite(t, 0)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, s.server.URL+"/v1/outbox/a", bytes.NewReader(make([]byte, size)))
	must(t, err)
	request.Header = s.header
	conn, err := net.Dial("tcp", request.Host)
	must(t, err)
	defer conn.Close()
	must(t, request.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	must(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("the answer is %s", response.Status)
	}
}

func TestAHealthCheckMayUseHead(t *testing.T) {
	s := newSite(t, 0)
	s.header = http.Header{}
	s.want("HEAD /healthz", "", 200, "")
	s.want("HEAD /v1/status", "", 401, "")
}

func TestAFullOutboxSaysSo(t *testing.T) {
	s := newSite(t, api.MaxPayloadBytes+200)
	s.want("PUT /v1/outbox/a", strings.Repeat("x", api.MaxPayloadBytes), 202, "")
	s.want("PUT /v1/outbox/b", "pay", 503, `"outbox_full"`)
	s.want("GET /readyz", "", 503, `"outbox_full"`)
	s.want("GET /healthz", "", 200, "")
}

func TestEveryRouteIsDescribedAndGuarded(t *testing.T) {
	s := newSite(t, 0)
	served, described := map[string]bool{}, map[string]bool{}
	for path, methods := range Handler(s.box, token).(*handler).routes {
		for method, route := range methods {
			served[method+" "+specPath(path)] = route.open
		}
	}
	for path, item := range s.spec.Paths.Map() {
		for method, operation := range item.Operations() {
			described[method+" "+path] = operation.Security != nil
		}
	}
	if !maps.Equal(served, described) {
		t.Errorf("routes, and whether they are open:\nserved    %v\ndescribed %v", served, described)
	}
	for _, header := range []http.Header{{"Origin": {"https://shop.example"}}, {"Authorization": {"Bearer "}}, {"Authorization": {"Bearer " + token + "x"}}} {
		s.header = header
		s.want("OPTIONS /v1/outbox/a", "", 401, "token")
		for line, open := range served {
			s.want(line, "pay", map[bool]int{true: 200, false: 401}[open], "")
		}
	}
	if status := s.box.Status(); status.Bytes != 0 {
		t.Errorf("the status is %+v", status)
	}
}

func TestTheDescriptionHasEveryField(t *testing.T) {
	s := newSite(t, 0)
	for _, of := range []reflect.Type{reflect.TypeFor[outbox.Transfer](), reflect.TypeFor[outbox.Status]()} {
		var names []string
		for _, field := range reflect.VisibleFields(of) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "-" && !field.Anonymous {
				names = append(names, name)
			}
		}
		slices.Sort(names)
		if described := slices.Sorted(maps.Keys(s.spec.Components.Schemas[of.Name()].Value.Properties)); !slices.Equal(names, described) {
			t.Errorf("%s has %q, and its description has %q", of.Name(), names, described)
		}
	}
}

func TestTokenFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	made, err := LoadToken(path)
	must(t, err)
	if again, err := LoadToken(path); err != nil || again != made {
		t.Fatalf("%q came back as %q, %v", made, again, err)
	}
	for text, good := range map[string]bool{"\ufeff" + token + "\r\n": true, "": false, "short": false, token + "\n" + token: false} {
		must(t, os.WriteFile(path, []byte(text), 0o600))
		if got, err := LoadToken(path); (err == nil) != good || good && got != token {
			t.Errorf("%q reads as %q, %v", text, got, err)
		}
	}
	must(t, os.Chmod(path, 0o644))
	if _, err := LoadToken(path); err == nil || !strings.Contains(err.Error(), "chmod") {
		t.Errorf("a file that anyone can read gave %v", err)
	}
}

func newFolder(t *testing.T) string {
	dir := t.TempDir()
	if err := outbox.Create(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}
