package crosscheck

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// keyless is a validator that starts at a position, and leaves every read to another.
func keyless(t *testing.T, first uint64) *validator {
	info := api.Info{LogID: api.LogID{1}, Epoch: 1, Validator: "v1"}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Weir-Epoch", "1")
		_ = json.NewEncoder(w).Encode(api.Status{Info: info, FirstPosition: first})
	}))
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{Endpoints: []string{server.URL}, LogID: info.LogID})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return &validator{client: c, err: api.Errorf(api.Repairing, "those records are in the archive")}
}

func TestAValidatorWithoutTheArchivesKeyIsAskedWhereItStarts(t *testing.T) {
	if got := keyless(t, 95).firstAfterTrim(t.Context()); got != 95 {
		t.Errorf("the comparison would go on from %d", got)
	}
}
