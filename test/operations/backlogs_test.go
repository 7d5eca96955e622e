//go:build extras

package operations

import (
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/outbox"
)

var (
	historyRecords = flag.Int("history", 100_000_000, "how many records BenchmarkTwoBacklogs begins with")
	backlogRecords = flag.Int("backlog", 1_000_000, "how many transfers it drains in each trial")
)

// backlogs is a log whose one gateway has sent a history of transfers in order.
type backlogs struct {
	*testing.B
	cluster *cluster.Cluster
	key     client.Key
	end     time.Time // of the history
	made    int       // outboxes
}

// createdEvery is the pace of each outbox's merchant, at which 100 million transfers take two hours.
const createdEvery = 72 * time.Microsecond

// BenchmarkTwoBacklogs compares one outbox with two whose backlogs are an hour apart, on a disk of
// 11 MiB/s with a minute's retention. The older backlog's IDs fall between those of the history.
//
//	go test -tags extras ./test/operations -run - -bench TwoBacklogs -v -timeout 0
func BenchmarkTwoBacklogs(b *testing.B) {
	s := &backlogs{B: b, key: seededKey("shop", 1), end: time.Now().Add(-time.Hour)}
	s.key.Scheme = api.Synthetic
	s.cluster = clustertest.Start(b, cluster.Options{
		Validators: 1, Lab: true, Signatures: api.Synthetic, MaxProcs: 4, Retention: api.Retention{MaxSeconds: 60},
	})
	s.must(s.cluster.AddGateways(b.Context(), []api.NewGateway{{Name: s.key.Gateway, PublicKey: s.key.PublicKey()}}))
	s.writeHistory()
	s.must(s.cluster.SetDisk(b.Context(), 0, cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: 11}))
	var one, two float64
	for trial := range time.Duration(3) {
		from := 2 * trial * time.Duration(*backlogRecords) * createdEvery
		one += s.drain(from)
		from += time.Duration(*backlogRecords) * createdEvery
		two += s.drain(from, from-time.Hour)
	}
	b.ReportMetric(two/one, "two/one")
}

func (s *backlogs) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// inParallel calls do for each number below count, nearly in order.
func (s *backlogs) inParallel(workers, count int, do func(int) error) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range workers {
		all.Go(func() {
			for i := int(next.Add(1)); i <= count && !s.Failed(); i = int(next.Add(1)) {
				if err := do(i - 1); err != nil {
					s.Error(err)
				}
			}
		})
	}
	if all.Wait(); s.Failed() {
		s.FailNow()
	}
}

func (s *backlogs) writeHistory() {
	const batch = 2000
	c, err := client.New(client.Config{Endpoints: s.cluster.URLs(), LogID: s.cluster.LogID()})
	s.must(err)
	defer c.Close()
	g, err := c.Gateway(s.key)
	s.must(err)
	s.inParallel(4, *historyRecords/batch, func(n int) error {
		entries := make([]*client.Entry, batch)
		for i := range entries {
			id, err := api.DeriveID(fmt.Sprint(n*batch+i), s.end.Add(createdEvery*time.Duration(n*batch+i-*historyRecords)))
			if entries[i] = (&client.Entry{ID: id}); err != nil {
				return err
			}
		}
		return g.Write(s.Context(), entries...)
	})
}

// fill makes an outbox during an outage, with transfers from some time after the history's end.
func (s *backlogs) fill(from time.Duration, count int) outbox.Config {
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer down.Close()
	cfg := outbox.Config{
		Dir: s.TempDir(), Init: true, Key: s.key, Log: slog.New(slog.DiscardHandler),
		Cluster: client.Config{Endpoints: []string{down.URL}, LogID: s.cluster.LogID()},
	}
	box, err := outbox.Open(cfg)
	s.must(err)
	s.made++
	noise := api.NewSigner(api.Synthetic, s.key.Secret)
	s.inParallel(1000, count, func(i int) error {
		name := outbox.Name{Reference: fmt.Sprint(s.made, "-", i), Created: s.end.Add(from + createdEvery*time.Duration(i)).Truncate(time.Millisecond)}
		first := noise.Sign([]byte(name.Reference))
		second := noise.Sign(first[:])
		_, err := box.Put(name, append(first[:], second[:]...))
		return err
	})
	s.must(box.Close())
	cfg.Cluster.LogID, cfg.Cluster.Endpoints = s.cluster.LogID(), s.cluster.URLs()
	return cfg
}

// drain returns the commits a second of outboxes whose backlogs start at these times.
func (s *backlogs) drain(starts ...time.Duration) float64 {
	each := *backlogRecords / len(starts)
	var configs []outbox.Config
	for _, from := range starts {
		configs = append(configs, s.fill(from, each))
	}
	s.must(s.cluster.DropCaches(0))
	var boxes []*outbox.Outbox
	began := time.Now()
	for _, cfg := range configs {
		box, err := outbox.Open(cfg)
		s.must(err)
		defer box.Close()
		boxes = append(boxes, box)
	}
	for _, box := range boxes {
		for box.Status().Waiting > 0 && time.Since(began) < 10*time.Minute {
			time.Sleep(20 * time.Millisecond)
		}
		if status := box.Status(); status.Committed != int64(each) {
			s.Fatalf("an outbox of %d transfers ends with %+v", each, status)
		}
	}
	rate := float64(each*len(starts)) / time.Since(began).Seconds()
	status, err := s.cluster.Status(s.Context(), 0)
	s.must(err)
	s.Logf("backlogs from %v: %.0f a second; failures so far: %v", starts, rate, status.Ingress.Failed)
	return rate
}
