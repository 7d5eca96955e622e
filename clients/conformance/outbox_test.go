//go:build extras

package conformance

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestAReportReachesEveryValidator(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newGoDriver, cluster.Options{GRPC: true}, client.GenerateKey())
	open := func(cfg client.Config) *client.Client {
		cfg.Token, cfg.LogID = f.cluster.Token(), f.cluster.LogID()
		c, err := client.New(cfg)
		must(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	overGRPC, err := grpctransport.DialPlain(f.cluster.GRPCAddrs()[1:2], "")
	must(t, err)

	for i, cfg := range []client.Config{{Endpoints: f.cluster.URLs()[:1]}, {Transports: overGRPC}} {
		gateway, err := open(cfg).Gateway(f.key)
		must(t, err)
		waiting := int64(5000 - 1000*i)
		gateway.ReportOutbox(func() (int64, time.Duration) { return waiting + 1, time.Minute })
		for _, url := range f.cluster.URLs() {
			watcher := open(client.Config{Endpoints: []string{url}})
			for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
				must(t, gateway.Write(t.Context(), &client.Entry{}))
				status, err := watcher.Status(t.Context())
				must(t, err)
				if o := status.Outboxes; o.Waiting == waiting && o.OldestSeconds >= 60 && o.Largest[0].OldestSeconds == 60 && o.Largest[0].Name == gatewayName {
					break
				} else if time.Now().After(deadline) {
					t.Fatalf("%s counts %+v, want %d", url, o, waiting)
				}
			}
		}
	}

	for name, want := range map[string]string{
		gatewayName: gatewayName + " add up to 4,000 writes waiting", "shop-18": "no gateway of this name", "<b>": api.NameRule,
	} {
		output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), "status", "--profile", f.cluster.ProfilePath(), "--gateway", name).CombinedOutput()
		if !strings.Contains(string(output), want) || (err == nil) != (name == gatewayName) {
			t.Errorf("weir status --gateway %s gives %v and %s", name, err, output)
		}
	}
}
