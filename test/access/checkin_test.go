//go:build extras

package access

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestAResentCheckInCountsOnlyIfNothingWaitsAndNoReportIsNewer(t *testing.T) {
	t.Parallel()
	s, key := subject{Cluster: clustertest.Start(t, cluster.Options{Validators: 1})}, signer.PublicKey()
	check(t, s.AddGateways(t.Context(), []api.NewGateway{{Name: gateway, PublicKey: key[:]}}))
	s.write(t, marshal(t, signed(signer, s.LogID(), 1, []byte("first"))))
	const held = 6 * time.Second // by the shipped nginx
	for _, step := range []struct {
		after          time.Duration
		proxy          string
		reported, want int64
	}{{0, "once", 5, 5}, {0, api.ProxyResent, 100, 5}, {0, api.ProxyResent, 0, 5}, {held, api.ProxyResent, 100, 5}, {0, api.ProxyResent, 0, 0}} {
		time.Sleep(step.after)
		checkIn := api.CheckIn(api.NewOutboxReport(step.reported, 0))
		checkIn.Gateway = gateway
		signature := signer.Sign(checkIn.Signed(s.LogID()))
		checkIn.Signature = signature[:]
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.URL(0)+api.PathOwnLookup, strings.NewReader(marshal(t, checkIn)))
		check(t, err)
		request.Header.Set(api.HeaderProxy, step.proxy)
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		response.Body.Close()

		var outbox api.GatewayOutbox
		_, answer := s.ask(t, "GET "+api.PathOutbox+"?gateway="+gateway, s.Token(), "")
		check(t, json.Unmarshal(answer, &outbox))
		if response.StatusCode != http.StatusOK || outbox.Waiting != step.want {
			t.Errorf("%+v got %d, and left %s", step, response.StatusCode, answer)
		}
	}
}
