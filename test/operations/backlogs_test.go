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
	historyRecords = flag.Int("history", 2_000_000, "how many records BenchmarkTwoBacklogs begins with")
	backlogRecords = flag.Int("backlog", 1_000_000, "how many transfers it drains in each trial")
)

// backlogs is a log whose one gateway has sent transfers that were created evenly over the two hours before now.
type backlogs struct {
	*testing.B
	cluster *cluster.Cluster
	key     client.Key
	now     time.Time
	made    int // outboxes
}

const historyLasts = 2 * time.Hour

// BenchmarkTwoBacklogs compares one outbox with two whose backlogs are an hour apart, on a disk of
// 11 MiB/s with a minute's retention. The older backlog's IDs fall between those of the history.
//
//	go test -tags extras ./test/operations -run - -bench TwoBacklogs -v -timeout 0 -history 100000000
func BenchmarkTwoBacklogs(b *testing.B) {
	s := &backlogs{B: b, key: seededKey("shop", 1), now: time.Now()}
	s.key.Scheme = api.Synthetic
	s.cluster = clustertest.Start(b, cluster.Options{
		Validators: 1, Lab: true, Signatures: api.Synthetic, MaxProcs: 4, Retention: api.Retention{MaxSeconds: 60},
	})
	s.must(s.cluster.AddGateways(b.Context(), []api.NewGateway{{Name: s.key.Gateway, PublicKey: s.key.PublicKey()}}))
	s.writeHistory()
	s.must(s.cluster.SetDisk(b.Context(), 0, cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: 11}))
	var one, two float64
	for trial := range time.Duration(3) {
		one += s.drain(-trial * time.Minute) // after all of the history, which is the cheapest case
		two += s.drain(50*time.Minute-trial*10*time.Minute, 110*time.Minute-trial*10*time.Minute)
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
	gap := historyLasts / time.Duration(*historyRecords)
	s.inParallel(4, *historyRecords/batch, func(n int) error {
		entries := make([]*client.Entry, batch)
		for i := range entries {
			id, err := api.DeriveID(fmt.Sprint(n*batch+i), s.now.Add(gap*time.Duration(n*batch+i)-historyLasts))
			if entries[i] = (&client.Entry{ID: id}); err != nil {
				return err
			}
		}
		return g.Write(s.Context(), entries...)
	})
}

// fill makes an outbox with a minute's transfers of some age, during an outage.
func (s *backlogs) fill(age time.Duration, count int) outbox.Config {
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
		name := outbox.Name{Reference: fmt.Sprint(s.made, "-", i), Created: s.now.Add(time.Minute/time.Duration(count)*time.Duration(i) - age)}
		first := noise.Sign([]byte(name.Reference))
		second := noise.Sign(first[:])
		_, err := box.Put(name, append(first[:], second[:]...))
		return err
	})
	s.must(box.Close())
	cfg.Cluster.Endpoints = s.cluster.URLs()
	return cfg
}

// drain returns the commits a second of outboxes whose backlogs have these ages.
func (s *backlogs) drain(ages ...time.Duration) float64 {
	each := *backlogRecords / len(ages)
	var configs []outbox.Config
	for _, age := range ages {
		configs = append(configs, s.fill(age, each))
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
	rate := float64(each*len(ages)) / time.Since(began).Seconds()
	s.Logf("backlogs of age %v: %.0f a second", ages, rate)
	return rate
}
