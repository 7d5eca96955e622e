package metrics

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestScrape(t *testing.T) {
	m, budget := New(servicetest.New()), limits.New(config.Limits{Connections: 5})
	m.Acks.Observe(10*time.Millisecond, 3)
	m.Acks.Observe(time.Minute, 1)
	budget.Readers.Take(1)
	response := httptest.NewRecorder()
	m.Handler(budget).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	text := response.Body.String()

	for _, line := range []string{
		`weir_phase{phase="leader"} 1`,
		`weir_phase{phase="follower"} 0`,
		`weir_peer_lag_writes{peer="v2"} 12`,
		`weir_writes_failed_total{outcome="refused",reason="over_share"} 3`,
		`weir_writes_failed_total{outcome="unknown",reason="leader_lost"} 0`,
		`weir_client_connections_limit 5`,
		`weir_limit_refusals_total{limit="readers"} 1`,
		`weir_ack_seconds_bucket{le="0.005"} 0`,
		`weir_ack_seconds_bucket{le="0.01"} 3`,
		`weir_ack_seconds_bucket{le="5"} 3`,
		`weir_ack_seconds_count 4`,
		`weir_ack_seconds_sum 60.03`,
	} {
		if !strings.Contains(text, "\n"+line+"\n") {
			t.Errorf("no line %s", line)
		}
	}
	if strings.Contains(text, "shop-17") {
		t.Error("a gateway's name is in the metrics")
	}
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("lint: %v %v", problems, err)
	}
}
