//go:build extras

package operations

import (
	"encoding/base64"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestNoValidatorIgnoresAnOrderDuringAnUpgrade(t *testing.T) {
	s := startOldWith(t, cluster.Options{Validators: 3, GRPC: true})
	try := func(i int, overGRPC bool) error {
		config := client.Config{Endpoints: []string{s.URL(i)}}
		if overGRPC {
			var err error
			config.Transports, err = grpctransport.DialPlain(s.GRPCAddrs()[i:i+1], "")
			s.must(err)
		}
		c, err := client.New(config)
		s.must(err)
		defer c.Close()
		gateway, err := c.Gateway(s.key)
		s.must(err)
		return gateway.TryWriteOrdered(s.context(), &client.Entry{}, &client.Entry{})
	}
	for upgraded := range s.Size() {
		for i := range 2 * s.Size() {
			if err := try(i/2, i%2 == 1); !client.HasReason(err, api.UpgradeNeeded) {
				t.Fatalf("with %d upgraded, validator %d answered %v", upgraded, i/2, err)
			}
		}
		if last := s.last(); last != 0 {
			t.Fatalf("with %d upgraded, %d writes committed", upgraded, last)
		}
		s.weir("gateway", "add", "shop", base64.StdEncoding.EncodeToString(s.key.PublicKey()))
		s.must(s.Stop(s.context(), upgraded))
		s.install(clustertest.Binary(t))
		s.must(s.Restart(upgraded))
		s.awaitVoters(upTo(s.Size())...)
	}
	s.await(0, "an ordered request to commit", func(api.Status) bool { return try(0, false) == nil })
}
