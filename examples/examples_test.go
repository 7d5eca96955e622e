//go:build extras

// Package examples_test runs the examples against a real cluster, and kills them.
package examples_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/outbox"
)

// created is the time of every transfer.
var created = time.Now().Format(time.RFC3339)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitFor(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for ", what)
		}
	}
}

// site is a cluster with one gateway, and one example program that uses it.
type site struct {
	t       *testing.T
	dir     string
	cluster *cluster.Cluster
	client  *client.Client
	key     client.Key
	running *exec.Cmd
}

func newSite(t *testing.T, options cluster.Options) *site {
	s := &site{t: t, dir: t.TempDir(), cluster: clustertest.Start(t, options), key: client.GenerateKey()}
	s.key.Gateway = "shop"
	must(t, client.SaveKey(filepath.Join(s.dir, "gateway.key"), s.key))
	must(t, s.cluster.AddGateways(t.Context(), []api.NewGateway{{Name: "shop", PublicKey: s.key.PublicKey()}}))
	var err error
	s.client, err = client.New(client.Config{LogID: s.cluster.LogID(), Endpoints: s.cluster.URLs(), Token: s.cluster.Token()})
	must(t, err)
	t.Cleanup(s.kill)
	return s
}

func (s *site) build(example string) {
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", filepath.Join(s.dir, "example"), "./"+example).CombinedOutput(); err != nil {
		s.t.Fatalf("%v\n%s", err, output)
	}
}

// restart kills the example if it is running, and starts it.
func (s *site) restart(args ...string) {
	s.kill()
	s.running = exec.Command("./example", append(args, "-log-id", s.cluster.LogID().String(), "-endpoints", strings.Join(s.cluster.URLs(), ","))...)
	s.running.Dir, s.running.Env, s.running.Stderr = s.dir, []string{"WEIR_TOKEN=" + s.cluster.Token()}, s.t.Output()
	must(s.t, s.running.Start())
}

func (s *site) kill() {
	clustertest.Kill(s.t, s.running)
	s.running = nil
}

func (s *site) killLeader() {
	leader, err := s.cluster.Leader(s.t.Context())
	must(s.t, err)
	must(s.t, s.cluster.Kill(leader))
}

func TestTheGatewayNeitherLosesNorDoublesWhenKilled(t *testing.T) {
	const transfers, crashes = 300, 12
	// Slow syncs mean that a kill usually finds writes in flight.
	s := newSite(t, cluster.Options{Lab: true, Disk: cluster.Disk{Sync: 20 * time.Millisecond}})
	s.build("gateway")
	must(t, outbox.Create(filepath.Join(s.dir, "outbox")))
	var reserved ports.Set
	defer reserved.Release()
	port, err := reserved.Reserve(0)
	must(t, err)
	putWith := func(token, reference string, cents int) int {
		body := fmt.Sprintf(`{"from": "ann", "to": "shop", "cents": %d, "created": %q}`, cents, created)
		request, _ := http.NewRequest(http.MethodPut, "http://"+ports.Address(port)+"/transfers/"+reference, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	put := func(reference string, cents int) int {
		token, _ := os.ReadFile(filepath.Join(s.dir, "outbox", "token")) // which the first start makes
		return putWith(strings.TrimSpace(string(token)), reference, cents)
	}

	// The till runs beside the kills, and at most one crash's worth ahead of them.
	var accepted, allowed atomic.Int64
	go func() {
		for n := int64(0); n < transfers && t.Context().Err() == nil; n = accepted.Load() {
			if n < allowed.Load() && put(fmt.Sprint("sale-", n), 100) == http.StatusAccepted {
				accepted.Add(1)
			} else {
				time.Sleep(time.Millisecond)
			}
		}
	}()
	random := rand.New(rand.NewPCG(1, 2))
	for crash := range crashes {
		s.restart("-listen", ports.Address(port))
		target := allowed.Add(transfers/crashes) - 1 - random.Int64N(10)
		waitFor(t, "the till", func() bool { return accepted.Load() >= target })
		if crash == crashes/2 {
			s.killLeader()
		}
	}
	s.restart("-listen", ports.Address(port))
	waitFor(t, "the till", func() bool { return accepted.Load() == transfers })
	waitFor(t, "a repeated transfer to be accepted", func() bool { return put("sale-0", 100) == http.StatusAccepted })
	if status := put("sale-0", 999); status != http.StatusConflict {
		t.Errorf("a reused reference got status %d", status)
	}

	if status := putWith("", "theft", 100); status != http.StatusUnauthorized {
		t.Errorf("a payment with no token got status %d", status)
	}

	waitFor(t, "the example to send them all", func() bool {
		page, err := s.client.Read(t.Context(), client.Query{Limit: 1})
		return err == nil && page.Last >= transfers
	})

	// If its outbox still held a double, this would send it.
	s.kill()
	box, err := outbox.Open(outbox.Config{Dir: filepath.Join(s.dir, "outbox"), Cluster: client.Config{LogID: s.cluster.LogID(), Endpoints: s.cluster.URLs()}, Key: s.key})
	must(t, err)
	waitFor(t, "an empty outbox", func() bool { return box.Status().Waiting == 0 })
	must(t, box.Close())

	page, err := s.client.Read(t.Context(), client.Query{})
	must(t, err)
	references := map[string]bool{}
	for _, record := range page.Records {
		var transfer struct{ Reference string }
		must(t, json.Unmarshal(record.Payload, &transfer))
		references[transfer.Reference] = true
	}
	if page.Last != transfers || len(references) != transfers {
		t.Errorf("the log has %d records of %d transfers, want %d of each", page.Last, len(references), transfers)
	}
}
