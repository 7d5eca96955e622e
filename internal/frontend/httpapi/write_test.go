package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

const (
	anID      = `"0194f3a2-7c1e-7b3d-9a55-3f2b8c6d1e07"`
	goodWrite = `{"gateway":"shop-17","id":` + anID + `,"payload":"aGk/","signature":"c2ln"}`
)

func changed(from, to string) string { return strings.Replace(goodWrite, from, to, 1) }

func TestOutcomes(t *testing.T) {
	d := open(t, config.Limits{})
	for _, c := range []struct {
		result     api.Result
		status     int
		retryAfter string
	}{
		{api.Result{Outcome: api.Committed, Position: 9, Duplicate: true, Pace: 2.5}, 200, ""},
		{api.Result{Outcome: api.Refused, Reason: api.OverCapacity, RetryAfterMS: 1001, Pace: 0.25}, 429, "2"},
		{api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 1000}, 429, "1"},
		{api.Result{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 1}, 503, "1"},
		{api.Result{Outcome: api.Refused, Reason: api.NoSpace, RetryAfterMS: 30_000}, 503, "30"},
		{api.Result{Outcome: api.Refused, Reason: api.CatchingUp}, 503, "1"},
		{api.Result{Outcome: api.Unknown, Reason: api.LeaderLost, RetryAfterMS: 200}, 504, "1"},
		{api.Result{Outcome: api.Invalid, Reason: api.BadSignature, Field: "signature", Message: `a "quoted" <cause>`}, 401, ""},
		{api.Result{Outcome: api.Invalid, Reason: api.Conflict, Position: 4}, 409, ""},
	} {
		d.fake.Answer.Store(&c.result)
		a := d.post(api.PathWrite, "", goodWrite)
		if got := decode[api.Result](t, a.body); got != c.result || a.status != c.status || a.header.Get("Retry-After") != c.retryAfter {
			t.Errorf("%+v came as %d %+v with Retry-After %q", c.result, a.status, got, a.header.Get("Retry-After"))
		}
		if got := a.header.Get(api.HeaderEpoch); got != fmt.Sprint(servicetest.Epoch) {
			t.Errorf("epoch is %q", got)
		}
	}
}

func TestWritesAsPeopleSendThem(t *testing.T) {
	d := open(t, config.Limits{})
	for name, c := range map[string]struct{ body, payload string }{
		"plain":             {goodWrite, "hi?"},
		"upper-case UUID":   {changed(anID, strings.ToUpper(anID)), "hi?"},
		"saved by Notepad":  {"\ufeff" + strings.ReplaceAll(goodWrite, ",", ",\r\n  ") + "\r\n\r\n", "hi?"},
		"escaped slash":     {changed("/", `\/`), "hi?"},
		"escaped name":      {changed("gateway", `g\u0061teway`), "hi?"},
		"empty payload":     {changed(`"aGk/"`, `""`), ""},
		"null payload":      {changed(`"aGk/"`, "null"), ""},
		"first key by name": {changed("{", `{"key_version":1,`), "hi?"},
	} {
		result := decode[api.Result](t, d.post(api.PathWrite, "", c.body).body)
		if result.Outcome != api.Committed {
			t.Fatalf("%s: %+v", name, result)
		}
		r := d.fake.Records()[result.Position-1]
		if r.Gateway != "shop-17" || `"`+r.ID.String()+`"` != anID || string(r.Payload) != c.payload || string(r.Signature) != "sig" {
			t.Errorf("%s: stored %+v", name, r)
		}
	}
}

var badWrites = []struct{ body, field, message string }{
	{changed(`"gateway":"shop-17",`, ""), "gateway", "missing"},
	{changed(`"payload":"aGk/",`, ""), "payload", "missing"},
	{changed(`"c2ln"`, "null"), "signature", "string"},
	{changed("payload", "Payload"), "Payload", "not a field"},
	{changed("{", `{"extra":{"a":[1,{}]},`), "extra", "not a field"},
	{changed("{", `{"`+strings.Repeat("x", 1000)+`":1,`), strings.Repeat("x", 64) + "...", "not a field"},
	{changed("{", `{"payload":"",`), "payload", "twice"},
	{changed("aGk/", "aGk_"), "payload", "base64"},
	{changed("aGk/", "aGk"), "payload", "base64"},
	{changed(`"aGk/"`, "[104,105]"), "payload", "string"},
	{changed(anID, `"0194f3a27c1e7b3d9a553f2b8c6d1e07"`), "id", "UUID"},
	{changed("0194", "019g"), "id", "UUID"},
	{changed("{", `{"bundle":[1],`), "bundle", "object"},
	{changed("{", `{"bundle":{"seed":"AQAAAAAAAAAAAAAAAAAAAA=="},`), "bundle.count", "from 1"},
	{changed("{", `{"bundle":{"count":0,"seed":"AQAAAAAAAAAAAAAAAAAAAA=="},`), "bundle.count", "from 1"},
	{changed("{", `{"bundle":{"count":65537,"seed":"AAAAAAAAAAAAAAAAAAAAAA=="},`), "bundle.count", "from 1"},
	{changed("{", `{"bundle":{"count":2,"seed":"AAAA"},`), "bundle.seed", "16 bytes"},
	{changed("{", `{"bundle":{"count":2,"seed":{"a":1}},`), "bundle.seed", "string"},
	{changed("{", `{"bundle":{"count":2,"count":2},`), "bundle.count", "one count"},
	{changed("{", `{"bundle":{"index":0},`), "bundle.index", "not a field"},
	{changed("{", `{"key_version":-1,`), "key_version", "whole number"},
	{changed("{", `{"key_version":4294967296,`), "key_version", "whole number"},
	{changed("{", `{"key_version":"1",`), "key_version", "whole number"},
}

func checkInvalid(t *testing.T, got api.Result, reason api.Reason, field, message string) {
	t.Helper()
	if got.Outcome != api.Invalid || got.Reason != reason || got.Field != field || !strings.Contains(got.Message, message) {
		t.Errorf("got %+v, want %s in %q saying %q", got, reason, field, message)
	}
}

func TestBadWriteNamesItsCause(t *testing.T) {
	d := open(t, config.Limits{})
	for _, c := range badWrites {
		a := d.post(api.PathWrite, "", c.body)
		checkInvalid(t, decode[api.Result](t, a.body), api.Malformed, c.field, c.message)
		if a.status != http.StatusBadRequest {
			t.Errorf("%s: status %d", c.body, a.status)
		}
	}
	if n := len(d.fake.Records()); n != 0 {
		t.Errorf("%d bad writes were stored", n)
	}
}

func TestBadWriteLeavesTheRestOfItsBatch(t *testing.T) {
	d := open(t, config.Limits{})
	var writes []string
	for _, c := range badWrites {
		writes = append(writes, c.body, goodWrite)
	}
	results := decode[api.BatchResult](t, d.post(api.PathWrites, "", `{"writes":[`+strings.Join(writes, ",")+`]}`).body).Results
	for i, c := range badWrites {
		checkInvalid(t, results[2*i], api.Malformed, c.field, c.message)
		if want := (api.Result{Outcome: api.Committed, Position: uint64(i + 1)}); results[2*i+1] != want {
			t.Errorf("the write after %s got %+v", c.body, results[2*i+1])
		}
	}
}

func TestBadRequestFailsWhole(t *testing.T) {
	d := open(t, config.Limits{})
	const one, many = api.PathWrite, api.PathWrites
	for _, c := range []struct {
		path, body     string
		reason         api.Reason
		field, message string
	}{
		{one, "", api.Malformed, "", "ends before"},
		{one, goodWrite[:len(goodWrite)-1], api.Malformed, "", "ends before"},
		{one, "gateway=shop-17", api.Malformed, "", "not valid JSON after byte 0"},
		{one, goodWrite + goodWrite, api.Malformed, "", "the end of the body"},
		{one, "[" + goodWrite + "]", api.Malformed, "", "'{' at byte 1"},
		{one, changed(",", " "), api.Malformed, "", "',' or '}' at byte 22"},
		{one, changed("}", ",}"), api.Malformed, "", "a name"},
		{one, `{"x":` + strings.Repeat("[", 1<<20), api.Malformed, "", "nesting"},
		{one, goodWrite + strings.Repeat(" ", api.MaxRequestBytes), api.TooLarge, "", "4194304"},
		{many, goodWrite, api.Malformed, "gateway", "not a field of a batch"},
		{many, `{}`, api.Malformed, "writes", "missing"},
		{many, `{"writes":{}}`, api.Malformed, "writes", "array"},
		{many, `{"writes":[` + goodWrite + `,7]}`, api.Malformed, "writes[1]", "object"},
		{many, `{"writes":[` + goodWrite + `],"writes":[]}`, api.Malformed, "writes", "twice"},
		{many, `{"writes":[` + goodWrite + `]`, api.Malformed, "", "ends before"},
		{many, marshal(t, api.Batch{Writes: servicetest.Writes(api.MaxRequestWrites+1, 1)}), api.TooLarge, "writes", "4096"},
	} {
		a := d.post(c.path, "", c.body)
		checkInvalid(t, decode[api.Result](t, a.body), c.reason, c.field, c.message)
		if a.status != c.reason.HTTPStatus() {
			t.Errorf("%.80s: status %d", c.body, a.status)
		}
	}
	if n := len(d.fake.Records()); n != 0 {
		t.Errorf("%d writes of failed requests were stored", n)
	}
}

func TestBodiesOfEverySize(t *testing.T) {
	d := open(t, config.Limits{})
	for _, size := range []int{512, 513, prefetchBytes, prefetchBytes + 1, 4 * prefetchBytes, api.MaxRequestBytes, api.MaxRequestBytes + 1} {
		body := strings.Repeat(" ", size-len(goodWrite)) + goodWrite
		want := http.StatusOK
		if size > api.MaxRequestBytes {
			want = http.StatusRequestEntityTooLarge
		}
		announced := d.post(api.PathWrite, "", body)
		inChunks := d.do(http.MethodPost, api.PathWrite, "", io.MultiReader(strings.NewReader(body)))
		if announced.status != want || inChunks.status != want {
			t.Errorf("%d bytes got %d, and in chunks %d, want %d", size, announced.status, inChunks.status, want)
		}
	}
}

// Requests share pooled buffers, so a mistake would show as one's bytes in another.
func TestConcurrentBatchesKeepTheirBytes(t *testing.T) {
	d := open(t, config.Limits{})
	var clients sync.WaitGroup
	for i, n := range []int{0, 1, 2, 17, 64, 1000, api.MaxRequestWrites} {
		writes := servicetest.Writes(n, 100+i)
		body := marshal(t, api.Batch{Writes: writes})
		clients.Go(func() {
			for range 3 {
				results := decode[api.BatchResult](t, d.post(api.PathWrites, "", body).body).Results
				if len(results) != n {
					t.Errorf("%d writes got %d results", n, len(results))
				}
				for i, result := range results {
					if r := d.fake.Records()[result.Position-1]; r.ID != writes[i].ID || !bytes.Equal(r.Payload, writes[i].Payload) {
						t.Errorf("write %d of %d was stored as %+v", i, n, r)
					}
				}
			}
		})
	}
	clients.Wait()
}
