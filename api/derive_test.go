package api_test

import (
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// The vectors were computed apart from this package, with Python's hashlib.
func TestDerivationVectors(t *testing.T) {
	text, err := os.ReadFile("testdata/derivation-vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var file struct {
		Vectors, Invalid []struct {
			Name, Reference, Field string
			Created                time.Time
			Millis                 int64 `json:"created_unix_ms"`
			ID                     api.ID
		}
	}
	if err := json.Unmarshal(text, &file); err != nil || len(file.Vectors) == 0 || len(file.Invalid) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	for _, v := range file.Vectors {
		id, err := api.DeriveID(v.Reference, v.Created)
		if at, dated := api.IDTime(id); err != nil || id != v.ID || !dated || at.UnixMilli() != v.Millis {
			t.Errorf("%s: got %v of %d (%v), want %v of %d", v.Name, id, at.UnixMilli(), err, v.ID, v.Millis)
		}
	}
	for _, v := range file.Invalid {
		_, err := api.DeriveID(v.Reference, v.Created)
		if failure, ok := errors.AsType[*api.Error](err); !ok || failure.Reason != api.Malformed || failure.Field != v.Field {
			t.Errorf("%s: got %v, want a malformed %s", v.Name, err, v.Field)
		}
	}
}
