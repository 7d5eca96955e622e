package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func TestNoLogIsFoundedWithABoundThatADiskHasNoRoomFor(t *testing.T) {
	for boundMiB, refused := range map[int64]bool{256: false, 1024: true} {
		var sent atomic.Bool
		empty := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				sent.Store(true)
			}
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(api.Status{Info: api.Info{Validator: "v1"}, Storage: api.StorageStatus{FreeBytes: 900 << 20}})
		}))
		cfg := client.Config{Endpoints: []string{empty.URL}, OnFailure: func(error) {}}
		err := sendFound(t.Context(), cfg, api.Found{Bound: api.Bound{MaxBacklogBytes: boundMiB << 20}})
		if empty.Close(); (err != nil) != refused || sent.Load() == refused {
			t.Errorf("a bound of %d MiB gave %v, and was sent: %t", boundMiB, err, sent.Load())
		}
	}
}
