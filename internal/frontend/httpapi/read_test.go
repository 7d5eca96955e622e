package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestPagesCoverTheLog(t *testing.T) {
	d := open(t, config.Limits{})
	if a := d.get(api.PathRecords, readToken); string(a.body) != `{"records":[],"next":1,"last":0,"cursor":"`+d.fake.End().String()+`"}`+"\n" {
		t.Errorf("the empty log reads as %s", a.body)
	}
	d.fake.Commit(servicetest.Writes(1500, 160))
	d.fake.Commit(servicetest.Writes(14, api.MaxPayloadBytes))
	d.fake.Commit(servicetest.Writes(10, 0))

	for query, longest := range map[string]int{"": 1000, "&limit=700": 700, "&limit=10000": 1513} {
		var got []api.Record
		for next, last := uint64(0), uint64(1); next <= last; {
			page := decode[api.Page](t, d.get(fmt.Sprintf("%s?epoch=7&from=%d%s", api.PathRecords, next, query), readToken).body)
			if n := len(page.Records); n == 0 || n > longest {
				t.Fatalf("%q: a page has %d records", query, n)
			}
			got, next, last = append(got, page.Records...), page.Next, page.Last
		}
		if !reflect.DeepEqual(got, d.fake.Records()) {
			t.Errorf("%q: the pages differ from the log", query)
		}
	}
}

func TestLookup(t *testing.T) {
	d := open(t, config.Limits{})
	d.fake.Commit(servicetest.Writes(3, 20))
	want := d.fake.Records()[1]
	got := decode[api.Record](t, d.get(api.PathLookup+"?gateway=shop-17&epoch=7&min_position=2&id="+want.ID.String(), readToken).body)
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestReadErrors(t *testing.T) {
	d := open(t, config.Limits{})
	d.fake.Commit(servicetest.Writes(10, 1))
	d.fake.Trim(4)
	id := api.ID{9}.String()
	for path, want := range map[string]api.Error{
		"/v1/records?form=3":                  {Reason: api.Malformed, Field: "form"},
		"/v1/records?from=5&from=6":           {Reason: api.Malformed, Field: "from"},
		"/v1/records?from=":                   {Reason: api.Malformed, Field: "from"},
		"/v1/records?from=-1":                 {Reason: api.Malformed, Field: "from"},
		"/v1/records?limit=10001":             {Reason: api.Malformed, Field: "limit"},
		"/v1/records?epoch=7&from=4":          {Reason: api.Trimmed, FirstPosition: 5},
		"/v1/records?epoch=7&min_position=11": {Reason: api.CatchingUp},
		"/v1/tail?epoch=7&from=4":             {Reason: api.Trimmed, FirstPosition: 5},
		"/v1/tail?limit=4":                    {Reason: api.Malformed, Field: "limit"},
		"/v1/tail?epoch=7&min_position=11":    {Reason: api.CatchingUp},
		"/v1/lookup?gateway=a":                {Reason: api.Malformed, Field: "id"},
		"/v1/lookup?gateway=a&id=7":           {Reason: api.Malformed, Field: "id"},
		"/v1/lookup?gateway=a%20b&id=" + id:   {Reason: api.Malformed, Field: "gateway"},
		"/v1/lookup?gateway=a&id=" + id:       {Reason: api.NotFound},
	} {
		a := d.get(path, readToken)
		got := decode[api.Error](t, a.body)
		if want.Message = got.Message; got != want || got.Message == "" || a.status != want.Reason.HTTPStatus() {
			t.Errorf("%s: got %d %+v", path, a.status, got)
		}
	}
	if page := decode[api.Page](t, d.get(api.PathRecords, readToken).body); page.Records[0].Position != 5 {
		t.Errorf("with no from, a trimmed log starts at %d", page.Records[0].Position)
	}
}

// openTail returns a function that reads the next line that is not a keep-alive,
// and checks it against the OpenAPI file. It returns nil at the end.
func (d *testServer) openTail(query string) func() []byte {
	response := d.begin(http.MethodGet, api.PathTail+query, readToken, nil)
	d.t.Cleanup(func() { response.Body.Close() })
	schema := spec(d.t).Paths.Value(api.PathTail).Get.Responses.Status(response.StatusCode).Value.Content[response.Header.Get("Content-Type")].Schema
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, 2*api.MaxPayloadBytes)
	return func() []byte {
		for lines.Scan() {
			if len(lines.Bytes()) > 0 {
				check(d.t, schema.Value.VisitJSON(decode[any](d.t, lines.Bytes())))
				return lines.Bytes()
			}
		}
		check(d.t, lines.Err())
		return nil
	}
}

func TestTailReplaysFollowsAndEndsWithACause(t *testing.T) {
	d := open(t, config.Limits{})
	d.fake.Commit(servicetest.Writes(1000, 160))
	next := d.openTail("?epoch=7&from=3")
	for position := 3; position <= 1020; position++ {
		if position > 1000 {
			d.fake.Commit(servicetest.Writes(1, position))
		}
		want := d.inTail(d.fake.Records()[position-1])
		if position == 3 {
			want.Last = 1000
		}
		if got := decode[api.Record](t, next()); !reflect.DeepEqual(got, want) {
			t.Fatalf("at %d got %+v", position, got)
		}
	}
	check(t, d.Shutdown(context.Background()))
	if end := decode[struct{ Error api.Error }](t, next()); end.Error.Reason != api.NoLeader || next() != nil {
		t.Errorf("the tail ended with %+v", end)
	}
}

func TestStalledReadersBlockNeitherWritesNorShutdown(t *testing.T) {
	d := open(t, config.Limits{Readers: 3})
	d.fake.Commit(servicetest.Writes(200, api.MaxPayloadBytes))
	for range 3 {
		d.dial("GET /v1/tail HTTP/1.1\r\nHost: weir\r\nAuthorization: Bearer " + readToken + "\r\n\r\n")
	}
	servicetest.Eventually(t, "the tails have begun", func() bool { return d.Budget.Readers.Used() == 3 })

	if a := d.get(api.PathRecords, readToken); a.status != http.StatusTooManyRequests || !bytes.Contains(a.body, []byte("limits.readers")) {
		t.Errorf("one reader too many got %d %s", a.status, a.body)
	}
	if a := d.post(api.PathWrite, "", goodWrite); a.status != http.StatusOK {
		t.Errorf("a write got %d", a.status)
	}
	ctx, cancel := context.WithTimeout(t.Context(), limits.SendTimeout/2)
	defer cancel()
	check(t, d.Shutdown(ctx))
}

func TestReaderThatLeavesFreesItsPlace(t *testing.T) {
	d := open(t, config.Limits{})
	d.fake.Commit(servicetest.Writes(200, api.MaxPayloadBytes))
	for _, path := range []string{api.PathTail, api.PathRecords} {
		response := d.begin(http.MethodGet, path, readToken, nil)
		_, err := io.CopyN(io.Discard, response.Body, 100)
		check(t, err)
		response.Body.Close()
		servicetest.Eventually(t, "the place is free", func() bool { return d.Budget.Readers.Used() == 0 })
	}
}

func (d *testServer) inTail(r api.Record) api.Record {
	r.Cursor = d.fake.End().At(r.Position)
	return r
}
