package cli

import (
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestOnlyABundledRecordIsPrintedWithABundle(t *testing.T) {
	const printed = `"bundle":{"index":0,"count":2,"seed":"AQAAAAAAAAAAAAAAAAAAAA=="}`
	for _, cursor := range []api.Cursor{{}, {Position: 2, Epoch: 1}} {
		for _, place := range []api.BundlePlace{{}, {Bundle: api.Bundle{Count: 2, Seed: api.Seed{1}}}} {
			var out strings.Builder
			p := RecordFormat{JSON: true}.Printer(&out)
			err := p.Print(&api.Record{Position: 1, Payload: []byte("a"), Signature: []byte("b"), Cursor: cursor, Bundle: place})
			if flushErr := p.Flush(); err != nil || flushErr != nil {
				t.Fatal(err, flushErr)
			}
			if want := min(int(place.Count), 1); strings.Count(out.String(), "bundle") != want || strings.Count(out.String(), printed) != want {
				t.Errorf("%+v is printed as %s", place, &out)
			}
		}
	}
}
