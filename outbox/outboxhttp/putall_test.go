package outboxhttp

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

func TestManyTransfersAreTakenInOrderUpToTheFirstThatIsTurnedDown(t *testing.T) {
	s := newSite(t, 0)
	created, err := time.Parse(time.RFC3339, s.header.Get(HeaderCreated))
	must(t, err)
	body := func(references ...string) string {
		var items []outbox.Item
		for _, reference := range references {
			items = append(items, outbox.Item{Name: outbox.Name{Reference: strings.ToLower(reference), Created: created}, Payload: []byte(reference)})
		}
		text, _ := json.Marshal(listOf[outbox.Item]{items})
		return string(text) + "\n"
	}
	const post = "POST /v1/outbox"
	s.want("DELETE /v1/outbox/x?wait=60s", "", 200, "")
	s.log.SetDown(true)
	s.want(post, body("a", "b", "a"), 202, `"reference":"b"`)
	s.want(post+"?wait=10ms", body("b", "c"), 202, `"state":"waiting"`)
	s.want(post, body("d", "A", "never"), 503, `"taken":1`)
	s.want(post, body("d", "e", "x", "never"), 409, `"taken":2`)
	s.want(post, body("f", "", "never"), 400, `"taken":1`)
	s.want(post, `{"transfers": [{"reference": "never", "payload": "aGk="}]}`, 400, `"field":"created"`)
	for _, wrong := range []string{"", "{}", "[]", body("never") + "{}", `{"transfers": [{"ref": "never"}]}`, `{"transfers": [{"payload": "pay 12.50"}]}`} {
		s.want(post, wrong, 400, `"field":"transfers"`)
	}
	s.want(post, `{"transfers": [{"payload": "pay 12.50"}]}`, 400, "/transfers/0/payload must be a text in standard base64")
	s.want(post, `{"transfers": [{"legs": ["aGk=", 5]}]}`, 400, "/transfers/0/legs/1 must be a text in standard base64")
	s.want(post, `{"transfers": [{"legs": "aGk="}]}`, 400, "/transfers/0/legs must be a list")
	s.want(post, body(slices.Repeat([]string{"never"}, api.MaxRequestWrites+1)...), 413, "")
	s.want(post, body(strings.Repeat("n", api.MaxRequestBytes)), 413, "")
	s.log.SetDown(false)
	s.want(post+"?wait=60s", body("g", "a"), 200, `"position":8`)
	s.want(post, body("d", "A", "never"), 409, `"taken":1`)
	if got := strings.Join(s.log.Payloads(), ""); got != "abcdefg" {
		t.Errorf("the log holds %s", got)
	}
}

// A decoder would give both the same reference, and so pay only one.
func TestReferencesThatAreNotUTF8AreNotTakenForOne(t *testing.T) {
	s := newSite(t, 0)
	item := func(reference string) string {
		return `{"reference": "` + reference + `", "created": "` + s.header.Get(HeaderCreated) + `", "payload": "aGk="}`
	}
	for _, pair := range [][2]string{{"M\xfcller", "M\xf6ller"}, {`sale-\ud83d`, `sale-\ud83e`}} {
		s.want("POST /v1/outbox?wait=60s", `{"transfers": [`+item(pair[0])+","+item(pair[1])+"]}", 400, `"field":"reference"`)
	}
	s.want("POST /v1/outbox?wait=60s", `{"transfers": [`+item(`Müller \ud83d\ude00`)+"]}", 200, `"position":1,`)
	s.want("PUT /v1/outbox/%EF%BF%BD?wait=60s", "hi", 200, `"position":2,`)
	s.want("POST /v1/outbox?wait=60s", `{"transfers": [`+item(`\ufffd`)+"]}", 200, `"position":2,`)
}

// A decoder that keeps the last would answer 200 for a transfer that it has dropped.
func TestAFieldThatIsGivenTwiceIsRefused(t *testing.T) {
	s := newSite(t, 0)
	fields := `"reference": "a", "created": "` + s.header.Get(HeaderCreated) + `", "payload": "aGk="`
	for _, more := range []string{`, "reference": "b"`, `, "Reference": "b"`, `, "payloa\u0064": "aG8="`, `}], "transfers": [{` + strings.Replace(fields, `"a"`, `"b"`, 1)} {
		s.want("POST /v1/outbox?wait=60s", `{"transfers": [{`+fields+more+`}]}`, 400, "duplicate")
	}
	if got := s.log.Payloads(); len(got) > 0 {
		t.Errorf("the log holds %q", got)
	}
}

func TestATransferMayHaveFurtherLegs(t *testing.T) {
	s := newSite(t, 0)
	body := func(legs string) string {
		return `{"transfers": [{"reference": "sale", "created": "` + s.header.Get(HeaderCreated) + `", "payload": "YQ==", "legs": ` + legs + `}]}`
	}
	const post = "POST /v1/outbox?wait=60s"
	s.want(post, body(`["Yg==", ""]`), 400, `"field":"legs"`)
	s.want(post, body(`["`+strings.Repeat("AAAA", api.MaxBundleBytes/3)+`"]`), 413, `"field":"legs"`)
	s.want(post, body(`["Yg==", "Yw=="]`), 200, `"position":1,`)
	s.want(post, body(`["Yg=="]`), 409, `"conflict"`)
	s.want("PUT /v1/outbox/sale", "a", 409, `"conflict"`)
	if got := strings.Join(s.log.Payloads(), " "); got != "a b c" || s.log.Bundled.Load() != 3 {
		t.Errorf("the log holds %s, of which %d are bundled", got, s.log.Bundled.Load())
	}
}

func TestAWaitingTransferHasNoTimeOfCommit(t *testing.T) {
	s := newSite(t, 0)
	s.log.SetDown(true)
	body := `{"transfers": [{"reference": "sale", "created": "` + s.header.Get(HeaderCreated) + `", "payload": "YQ=="}]}`
	if text := s.want("POST /v1/outbox", body, 202, `"accepted_at"`); strings.Contains(text, "committed_at") {
		t.Errorf("the answer is %s", text)
	}
}
