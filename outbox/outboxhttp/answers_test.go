package outboxhttp

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

func TestTransfersAreEncodedAsTheLibraryWould(t *testing.T) {
	at := time.Date(2027, 1, 31, 9, 30, 0, 120e6, time.UTC)
	full := outbox.Transfer{
		Name: outbox.Name{Reference: `a "sale" \ <é>`, Created: at}, ID: api.ID{1, 15: 0xfe}, State: outbox.Committed,
		AcceptedAt: at.Truncate(time.Second), Position: 1 << 60, Epoch: 2, CommittedAt: at.Add(time.Hour),
	}
	for _, value := range []reflect.Value{reflect.ValueOf(full), reflect.ValueOf(full.Name)} {
		for field, v := range value.Fields() {
			if v.IsZero() {
				t.Fatalf("the sample lacks %s", field.Name)
			}
		}
	}
	transfers := []outbox.Transfer{full, {Name: outbox.Name{Reference: "bare"}, State: outbox.Waiting}}
	var want bytes.Buffer
	library := json.NewEncoder(&want)
	library.SetEscapeHTML(false)
	if err := library.Encode(listOf[outbox.Transfer]{transfers}); err != nil || !bytes.Equal(encodeTransfers(transfers), want.Bytes()) {
		t.Fatalf("got %s, want %s (%v)", encodeTransfers(transfers), &want, err)
	}
}
