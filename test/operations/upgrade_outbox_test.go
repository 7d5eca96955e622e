//go:build extras

package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestOutboxReportsDuringAnUpgrade(t *testing.T) {
	s := startOldWith(t, cluster.Options{GRPC: true})
	const upgraded, old = 0, 1
	s.must(s.Stop(s.context(), upgraded))
	s.install(clustertest.Binary(t))
	s.must(s.Restart(upgraded))
	s.awaitVoters(upTo(s.Size())...)

	overGRPC, err := grpctransport.DialPlain(s.GRPCAddrs()[old:old+1], "")
	s.must(err)
	var c *client.Client
	for _, cfg := range []client.Config{{Transports: overGRPC}, {Endpoints: []string{s.URL(old)}}, {Endpoints: []string{s.URL(upgraded)}}} {
		cfg.Token = s.Token()
		c, err = client.New(cfg)
		s.must(err)
		defer c.Close()
		gateway, err := c.Gateway(s.key)
		s.must(err)
		gateway.ReportOutbox(func() (int64, time.Duration) { return 501, time.Minute })
		// These last long enough for the new validator to pass reports to the old ones.
		for range 10 {
			s.must(gateway.Write(s.context(), &client.Entry{}))
			time.Sleep(50 * time.Millisecond)
		}
	}

	report, err := c.Outbox(s.context(), s.key.Gateway)
	s.must(err)
	status, err := c.Status(s.context())
	s.must(err)
	if report.Waiting != 500 || slices.ContainsFunc(status.Validators, func(p api.PeerStatus) bool { return !p.Reachable }) {
		t.Errorf("the report is %+v, and the validators are %+v", report, status.Validators)
	}
	if f := status.Format; f.Level != 1 || f.UpgradeComplete || !slices.Equal(f.WaitsFor, []string{s.Name(1), s.Name(2)}) {
		t.Errorf("the format is %+v", f)
	}
}
