package metrics

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
)

type sized struct{ service.Service }

func (sized) Status() api.Status {
	return api.Status{Storage: api.StorageStatus{LogBytes: sizeStep + 1, FreeBytes: 2*sizeStep - 1}}
}

func TestNoMetricShowsExactStoredBytes(t *testing.T) {
	response := httptest.NewRecorder()
	New(sized{}).Handler(limits.New(config.Limits{})).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for text, wanted := range map[string]bool{
		"weir_log_bytes 3.3554432e+07\n": true, "weir_disk_free_bytes 1.6777216e+07\n": true,
		"process_open_fds": true, "process_network": false,
	} {
		if strings.Contains(response.Body.String(), text) != wanted {
			t.Errorf("whether the metrics hold %q should be %v", text, wanted)
		}
	}
}
