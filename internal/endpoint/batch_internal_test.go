package endpoint

import (
	"encoding/json"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestABatchIsWrittenAsEncodingJSONWritesIt(t *testing.T) {
	writes := []api.Write{
		{Gateway: "shop", ID: api.ID{1, 15: 0xfe}, Payload: []byte("pay"), Signature: []byte{0xff, 0xfe}},
		{Gateway: "<\"é\">", Payload: []byte{}, Signature: []byte{1}, KeyVersion: 2, Bundle: api.Bundle{Count: 2, Seed: api.Seed{9}}},
		{Gateway: "shop", Void: true},
	}
	for _, batch := range []api.Batch{{Writes: writes}, {Writes: writes[:1], Order: &api.Order{Sequence: api.ID{3}, Offset: 4, Epoch: 5}}} {
		want, _ := json.Marshal(batch)
		if got, err := appendBatch(nil, &batch); err != nil || string(got) != string(want) {
			t.Errorf("got  %s, %v\nwant %s", got, err, want)
		}
	}
}
