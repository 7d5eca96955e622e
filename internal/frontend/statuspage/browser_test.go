//go:build extras

package statuspage_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

// TestInABrowser runs browser/page.test.js against a cluster in a rush with a
// validator down. Set SCREENSHOTS to a folder to keep pictures of it.
func TestInABrowser(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{
		Validators: 5, Lab: true, Disk: cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: 0.5},
	})
	leader, err := c.Leader(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	down, watched := (leader+1)%c.Size(), (leader+2)%c.Size()
	if err := c.Kill(down); err != nil {
		t.Fatal(err)
	}
	rush(t, c, c.URL(watched))

	node := exec.CommandContext(t.Context(), "node", "--test", "--test-reporter=spec", "browser/page.test.js")
	node.Env = append(os.Environ(),
		"WEIR_URL="+c.URL(watched), "WEIR_TOKEN="+c.Token(), "WEIR_DOWN="+c.Name(down), "WEIR_GATEWAY=merchant-")
	node.Stdout, node.Stderr = t.Output(), t.Output()
	if err := node.Run(); err != nil {
		t.Fatal(err)
	}
}

// rush offers about 2 MB a second until the test ends. Each request comes from
// a new Gateway, which has heard no hint, so the refusals never let up.
func rush(t *testing.T, c *cluster.Cluster, endpoint string) {
	const gateways, payloadBytes, every = 20, 1000, 100 * time.Millisecond
	weir, err := client.New(client.Config{Endpoints: []string{endpoint}, LogID: c.LogID()})
	if err != nil {
		t.Fatal(err)
	}
	var senders sync.WaitGroup
	t.Cleanup(func() {
		senders.Wait()
		weir.Close()
	})

	keys := make([]client.Key, gateways)
	names := make([]api.NewGateway, gateways)
	for i := range keys {
		keys[i] = client.GenerateKey()
		keys[i].Gateway = fmt.Sprint("merchant-", i+1)
		names[i] = api.NewGateway{Name: keys[i].Gateway, PublicKey: keys[i].PublicKey()}
	}
	if err := c.AddGateways(t.Context(), names); err != nil {
		t.Fatal(err)
	}
	for i, key := range keys {
		senders.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(every) {
				gateway, err := weir.Gateway(key)
				if err != nil {
					t.Error(err)
					return
				}
				gateway.ReportOutbox(func() (int64, time.Duration) { return int64(60_000 / (i + 1)), time.Minute })
				entries := make([]*client.Entry, 60/(i+1))
				for j := range entries {
					entries[j] = &client.Entry{Payload: make([]byte, payloadBytes)}
					rand.Read(entries[j].Payload) // zeros would compress, and make no rush
				}
				_ = gateway.TryWrite(t.Context(), entries...) // refusals are the point
			}
		})
	}
}
