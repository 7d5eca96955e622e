//go:build extras

package access

import (
	"errors"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestAGatewayLearnsHowFarTheBackupReaches(t *testing.T) {
	c, ctx := clustertest.Start(t, cluster.Options{Validators: 1, GRPC: true}), t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	key := client.GenerateKey()
	key.Gateway = "shop"
	transports, err := grpctransport.DialPlain(c.GRPCAddrs(), "")
	must(errors.Join(err, c.AddGateways(ctx, []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}})))
	var gateways []*client.Gateway
	for _, cfg := range []client.Config{{Endpoints: c.URLs()}, {Transports: transports}} {
		cfg.LogID = c.LogID()
		weir, err := client.New(cfg)
		must(err)
		defer weir.Close()
		gateway, err := weir.Gateway(key)
		must(err)
		gateways = append(gateways, gateway)
	}
	entry := &client.Entry{ID: client.NewID()}
	must(gateways[0].Write(ctx, entry, &client.Entry{ID: client.NewID()}))

	backup := client.NewID()
	for i, step := range []struct {
		command api.Command
		want    *uint64
	}{
		{api.Command{SetRetention: api.Retention{}.Change()}, nil},
		{api.Command{ReportBackup: &api.BackupReport{ID: backup, Folder: "archive"}}, new(uint64(0))},
		{api.Command{ReportBackup: &api.BackupReport{ID: backup, Folder: "archive", Position: 1}}, new(uint64(1))},
		{api.Command{SetRetention: api.Retention{OnlyBackedUp: new(false)}.Change()}, nil},
	} {
		_, err := c.Admin(ctx, step.command)
		must(err)
		for _, gateway := range gateways {
			record, err := gateway.Lookup(ctx, entry.ID)
			if must(err); (record.BackedUp == nil) != (step.want == nil) || step.want != nil && *record.BackedUp != *step.want {
				t.Errorf("after step %d, the lookup gives %+v", i, record)
			}
		}
	}
}
