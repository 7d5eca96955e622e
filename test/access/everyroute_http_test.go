//go:build extras

package access

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/weirlog/weir/api"
)

// answer is what came over HTTP. A tail's is cut at the end of the log.
type answer struct {
	status int
	body   []byte
	// These are gathered from all its lines.
	reason  api.Reason
	records []api.Record
	next    uint64
	undated uint64
}

// tryRoutes goes by openapi.yaml, which a test of the server keeps equal to its routes.
func (m *market) tryRoutes(t *testing.T, d door) {
	spec, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	check(t, err)
	for path, item := range spec.Paths.Map() {
		for method, operation := range item.Operations() {
			switch needs := *cmp.Or(operation.Security, &spec.Security); {
			case path == api.PathRecords || path == api.PathTail:
				m.trySearches(t, d, path)
			case len(needs) > 0:
				m.tryClosed(t, d, method, path)
			case method == http.MethodPost:
				m.trySigned(t, d, path)
			default:
				m.tryPublic(t, d, path)
			}
		}
	}
	m.tryPublic(t, d, "/ui/") // these two are not in it
	m.tryClosed(t, d, http.MethodGet, "/debug/pprof/heap")
	for _, path := range []string{api.PathRecords, api.PathTail, api.PathGateways, api.PathLookup + "?gateway=" + rival + "&id=" + m.theirs.ID.String()} {
		if a := m.ask(t, d, http.MethodGet, path, m.Token(), nil); !m.showsRival(a.body) {
			t.Errorf("even an admin finds no trace of the rival at %s: %d %.200s", path, a.status, a.body)
		}
	}
}

func (m *market) trySearches(t *testing.T, d door, path string) {
	for search, want := range searches {
		own := 0
		for from := uint64(1); from <= m.last; {
			a := m.ask(t, d, http.MethodGet, strings.TrimSuffix(fmt.Sprintf("%s?from=%d&%s", path, from, search), "&"), m.pass, nil)
			if a.reason != want || m.showsRival(a.body) || a.undated != 0 || slices.ContainsFunc(a.records, func(r api.Record) bool { return r.Gateway != shop }) {
				t.Fatalf("%s?%s gave %d %.300s, with %d undated; want the reason %q", path, search, a.status, a.body, a.undated, want)
			}
			own, from = own+len(a.records), cmp.Or(a.next, m.last+1)
		}
		if want == "" && own != eachWrites {
			t.Errorf("%s?%s gave %d of the shop's %d records", path, search, own, eachWrites)
		}
	}
	if a := m.ask(t, d, http.MethodGet, path, m.relabelled, nil); a.reason != api.BadSignature || m.showsRival(a.body) {
		t.Errorf("%s under the rival's name gave %d %.300s", path, a.status, a.body)
	}
}

func (m *market) tryClosed(t *testing.T, d door, method, path string) {
	for _, bearer := range []string{m.pass, m.relabelled} {
		a := m.ask(t, d, method, path, bearer, struct{}{})
		unserved := d.isEdge && a.status == http.StatusNotFound && a.reason == api.Malformed
		if a.reason != api.Unauthorized && !unserved || m.showsRival(a.body) {
			t.Errorf("%s %s gave %d %.300s", method, path, a.status, a.body)
		}
	}
}

func (m *market) trySigned(t *testing.T, d door, path string) {
	attempts := map[string]map[any]api.Reason{
		api.PathWrite:     {new(m.writeAs(rival)): api.BadSignature},
		api.PathWrites:    {&api.Batch{Writes: []api.Write{m.writeAs(rival)}}: api.BadSignature},
		api.PathOwnLookup: {m.lookupAs(rival): api.BadSignature, m.lookupAs(shop): api.NotFound},
		api.PathCheckIn:   {m.checkInAs(rival): api.BadSignature},
	}[path]
	if attempts == nil {
		t.Errorf("POST %s needs no token, so this test needs a request for it", path)
	}
	for body, want := range attempts {
		// An error may repeat the name and the ID that were asked for.
		a := m.ask(t, d, http.MethodPost, path, m.pass, body)
		if rest := strings.NewReplacer(rival, "", m.theirs.ID.String(), "").Replace(string(a.body)); a.reason != want || m.showsRival([]byte(rest)) {
			t.Errorf("%s gave %d %.300s for %+v, want %s", path, a.status, a.body, body, want)
		}
	}
}

func (m *market) tryPublic(t *testing.T, d door, path string) {
	if a := m.ask(t, d, http.MethodGet, path, m.pass, nil); m.showsRival(a.body) {
		t.Errorf("%s gave %d %s", path, a.status, a.body)
	}
}

func (m *market) ask(t *testing.T, d door, method, target, bearer string, body any) (a answer) {
	t.Helper()
	persist(t, func(ctx context.Context) error {
		var sent io.Reader
		if method != http.MethodGet {
			sent = strings.NewReader(marshal(t, body))
		}
		request, err := http.NewRequestWithContext(ctx, method, d.url+target, sent)
		check(t, err)
		request.Header.Set("Authorization", "Bearer "+bearer)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		a = answer{status: response.StatusCode}
		for lines := bufio.NewReader(response.Body); err == nil && a.next <= m.last; {
			var line []byte
			line, err = lines.ReadBytes('\n')
			a.take(line)
		}
		if isPassing(a.reason) && strings.HasPrefix(target, "/v1/") || err != nil && err != io.EOF { //nolint:errorlint // io.EOF is never wrapped
			return fmt.Errorf("%s gave %s: %w", target, a.reason, err)
		}
		return nil
	})
	return a
}

func (a *answer) take(line []byte) {
	a.body = append(a.body, line...)
	var fields struct {
		Reason        api.Reason
		Results       []api.Result
		Records       []api.Record
		Next, Undated uint64
	}
	var record api.Record
	_ = json.Unmarshal(line, &fields) // not every route answers in JSON
	if bytes.HasPrefix(line, []byte(`{"position"`)) && json.Unmarshal(line, &record) == nil {
		fields.Records, fields.Next = []api.Record{record}, record.Position+1
	}
	for _, r := range fields.Results {
		fields.Reason = r.Reason
	}
	a.reason, a.records = cmp.Or(a.reason, fields.Reason), append(a.records, fields.Records...)
	a.next, a.undated = max(a.next, fields.Next), a.undated+fields.Undated
}
