//go:build extras

package kafka

import (
	"context"
	"flag"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/bench"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/scenario"
)

var (
	peakScale = flag.Float64("scale", 0.25, "the part of the peak to offer")
	rushTime  = flag.Duration("rush", 15*time.Second, "how long each rush lasts")
)

// audience reads from the first three validators of a cluster that the bench has started.
type audience struct {
	access
	b          *testing.B
	http, grpc *client.Client
	running    sync.WaitGroup

	mu sync.Mutex
	// delays counts records or saves by the millisecond.
	delays [10_000]int
}

func (a *audience) connect(dir string) {
	found, err := filepath.Glob(filepath.Join(dir, "*", "cluster"))
	must(a.b, err)
	profile, err := config.LoadProfile(filepath.Join(found[0], "profile.yaml"))
	must(a.b, err)
	for _, name := range []string{"v1", "v2", "v3"} {
		validator, err := config.Load(filepath.Join(found[0], name, "weir.yaml"))
		must(a.b, err)
		a.brokers = append(a.brokers, validator.Listen.Kafka)
	}
	if a.token = profile.Token; profile.CA != "" {
		a.trust, err = trustOnly(profile.CA)
		must(a.b, err)
	}
	cfg := client.Config{LogID: profile.Log(), Endpoints: profile.Endpoints[:3], Token: a.token, TLS: a.trust}
	a.http, err = client.New(cfg)
	if must(a.b, err); profile.GRPC != nil {
		cfg.Transports, err = grpctransport.Dial(profile.GRPC[:3], a.trust, a.token)
		must(a.b, err)
		a.grpc, err = client.New(cfg)
		must(a.b, err)
	}
}

func (a *audience) add(ctx context.Context, name string, shards uint32) {
	_, err := a.http.Admin(ctx, api.Command{AddConsumer: &api.AddConsumer{Name: name, Shards: shards}})
	must(a.b, err)
}

func (a *audience) count(n int, began func(i int) time.Time) {
	now := time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := range n {
		a.delays[min(max(0, int(now.Sub(began(i)).Milliseconds())), len(a.delays)-1)]++
	}
}

func (a *audience) summary() (count, p99 int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, n := range a.delays {
		count += n
	}
	for below := a.delays[0]; below < count*99/100; below += a.delays[p99] {
		p99++
	}
	return count, p99
}

// work measures from a record's time, which it gets before it is replicated.
func (a *audience) work(ctx context.Context, c *client.Client, name string, shards uint32) {
	a.add(ctx, name, shards)
	for shard := range shards {
		a.running.Go(func() {
			err := c.Consume(ctx, client.Worker{Consumer: name, Shard: shard, Apply: func(_ context.Context, _ api.Lease, page api.Page) error {
				a.count(len(page.Records), func(i int) time.Time { return page.Records[i].Time.Time })
				return nil
			}})
			if ctx.Err() == nil {
				a.b.Error(err)
			}
		})
	}
}

func (a *audience) join(ctx context.Context, name string, members int) {
	for range members {
		c, err := a.franz(kgo.ConsumerGroup(name), kgo.ConsumeTopics("weir"))
		must(a.b, err)
		a.running.Go(func() {
			defer c.Close()
			for ctx.Err() == nil {
				records := c.PollFetches(ctx).Records()
				a.count(len(records), func(i int) time.Time { return records[i].Timestamp })
			}
		})
	}
}

// save moves each of 1,000 cursors every second.
func (a *audience) save(ctx context.Context) {
	const shards = 1000
	a.add(ctx, "many", shards)
	for shard := range uint32(shards) {
		a.running.Go(func() {
			pause.For(ctx, time.Duration(shard)*time.Second/shards)
			lease, err := a.http.Claim(ctx, api.Claim{Consumer: "many", Shard: shard, Worker: "bench"})
			for began := time.Now(); err == nil && pause.For(ctx, time.Second-time.Since(began)); {
				began, lease.Cursor = time.Now(), lease.Cursor.At(lease.Cursor.Position+1)
				if err = a.http.Save(ctx, lease.Save(lease.Cursor)); err == nil {
					a.count(1, func(int) time.Time { return began })
				} else if client.HasReason(err, api.Malformed) { // the load has not begun
					err = nil
				}
			}
			if ctx.Err() == nil {
				a.b.Error(err)
			}
		})
	}
}

// replay times one reader of each kind over the first records of the log.
func (a *audience) replay(ctx context.Context) {
	status, err := a.http.Status(ctx)
	must(a.b, err)
	for name, start := range map[string]func(context.Context){
		"http":  func(ctx context.Context) { a.work(ctx, a.http, "http", 1) },
		"grpc":  func(ctx context.Context) { a.work(ctx, a.grpc, "grpc", 1) },
		"kafka": func(ctx context.Context) { a.join(ctx, "kafka", 1) },
	} {
		ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
		began, count := time.Now(), 0
		for start(ctx); count < int(status.LastPosition-status.FirstPosition) && pause.For(ctx, 10*time.Millisecond); {
			count, _ = a.summary()
		}
		a.b.ReportMetric(float64(count)/time.Since(began).Seconds(), name+"-replay/s")
		cancel()
		a.running.Wait()
		clear(a.delays[:])
	}
}

type onProgress func(line string)

func (f onProgress) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

// play runs a scenario to the end of a short rush, with readers beside it. If there are none, it times replays afterwards.
func play(b *testing.B, name string, scale float64, readers func(*audience, context.Context)) {
	s, err := scenario.Load("../../scenarios/" + name + ".yaml")
	must(b, err)
	rush := slices.IndexFunc(s.Phases, func(p scenario.Phase) bool { return p.Name == "rush" })
	s.Phases, s.Phases[0].For, s.Phases[rush].For = s.Phases[:rush+1], 4*time.Second, *rushTime
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	a, dir := &audience{b: b}, b.TempDir()
	report, err := bench.Run(b.Context(), bench.Options{
		Scenario: s, Scale: scale, Cluster: cluster.Options{Binary: clustertest.Binary(b), Dir: dir, Kafka: true},
		Progress: onProgress(func(line string) {
			if strings.HasPrefix(line, "Registering") {
				if a.connect(dir); readers != nil {
					readers(a, ctx)
				}
			} else if strings.HasPrefix(line, "The load has ended") {
				if readers == nil {
					a.replay(ctx)
				}
				pause.For(ctx, time.Second) // for the last records
				stop()
			}
		}),
	})
	stop()
	a.running.Wait()
	if must(b, err); len(report.Violations) > 0 {
		b.Error(report.Violations)
	}
	b.ReportMetric(report.Phases["rush"].Goodput, "goodput")
	b.ReportMetric(*report.Phases["rush"].AckP99, "ack-p99-ms")
	if count, p99 := a.summary(); count > 0 {
		b.ReportMetric(float64(count), "counted")
		b.ReportMetric(float64(p99), "delay-p99-ms")
	}
}

// These need 32 cores: go test -tags extras -run '^$' -bench . -benchtime 1x
func BenchmarkPeak(b *testing.B) {
	run := func(name string, readers func(*audience, context.Context)) {
		b.Run(name, func(b *testing.B) { play(b, "peak-json", *peakScale, readers) })
	}
	run("alone", nil)
	run("http", func(a *audience, ctx context.Context) { a.work(ctx, a.http, "books", 8) })
	run("grpc", func(a *audience, ctx context.Context) { a.work(ctx, a.grpc, "books", 8) })
	run("kafka", func(a *audience, ctx context.Context) { a.join(ctx, "books", 8) })
}

func BenchmarkMonthEnd(b *testing.B) {
	b.Run("alone", func(b *testing.B) { play(b, "month-end", 1, func(*audience, context.Context) {}) })
	b.Run("cursors", func(b *testing.B) { play(b, "month-end", 1, (*audience).save) })
}
