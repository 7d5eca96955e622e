//go:build extras

package bench_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/report"
)

var (
	peakScale = flag.Float64("peak-scale", 1, "of BenchmarkPeak, which at 1 needs about 24 cores")
	peakRush  = flag.Duration("peak-rush", 20*time.Second, "the length of BenchmarkPeak's rush")
)

const oneGateway = `
name: one-gateway
interface: grpc
gateways: [{name: wallet, outboxes: %d, payload: json, batch: 1000, retry: none}]
phases: [{name: rush, for: 60s, rate: 1100000}]
`

// BenchmarkPeak measures the bench itself, in its own process, against a stand-in for a cluster
// that commits just over a million writes a second.
func BenchmarkPeak(b *testing.B) {
	shipped := func(name string) string {
		text, err := os.ReadFile(filepath.Join("../../../scenarios", name+".yaml"))
		if err != nil {
			b.Fatal(err)
		}
		return strings.NewReplacer("for: 10s", "for: 2s", "for: 15s", "for: 1s").Replace(string(text))
	}
	for _, c := range []struct {
		name, scenario string
		parts          int
		planted        []check.Kind
	}{
		{"flood", shipped("peak-flood"), 1, nil},
		{"planted", shipped("peak-flood"), 1, []check.Kind{check.LostWrite, check.Duplicate, check.WrongPosition, check.WrongPosition}},
		{"ordered", shipped("peak-json"), 1, nil},
		{"parts", shipped("peak-flood"), 3, nil},
		{"one-gateway", fmt.Sprintf(oneGateway, 1), 1, nil},
		{"one-gateway-in-parts", fmt.Sprintf(oneGateway, 8), 2, nil},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				log := newFastLog(1.02e6 * *peakScale)
				if c.planted != nil {
					log.plantAt = uint64(5e6 * *peakScale)
				}
				r := runProcesses(b, log, strings.Replace(c.scenario, "for: 60s", "for: "+peakRush.String(), 1), c.parts)
				rush := r.Phases["rush"]
				for _, s := range r.Seconds {
					if s.GeneratorP99 != nil && *s.GeneratorP99 > 100 {
						b.Logf("in second %d the generator ran %.0f ms late, on %v cores", s.Second, *s.GeneratorP99, s.GeneratorCores)
					}
				}
				for _, kind := range c.planted {
					if !broke(r, kind) {
						b.Errorf("it missed the planted %s", kind)
					}
				}
				if !r.Valid || len(r.Violations) != len(c.planted) || r.UncheckedRecords > 0 {
					b.Errorf("valid is %v on %v cores, with %d records unchecked, the violations %q and the notes %q",
						r.Valid, *rush.GeneratorCores, r.UncheckedRecords, r.Violations, r.Notes)
				}
				b.ReportMetric(rush.Attempts, "attempts/s")
				b.ReportMetric(rush.Goodput, "checked/s")
				b.ReportMetric(*rush.GeneratorCores, "cores")
				b.ReportMetric(*rush.GeneratorP99, "lag-p99-ms")
				b.ReportMetric(*r.Seconds[0].GeneratorP99, "first-second-lag-p99-ms")
				b.ReportMetric(*r.TailDelayP99, "tail-p99-ms")
				b.ReportMetric(float64(r.Seconds[len(r.Seconds)/2].GeneratorRSSMiB), "MiB-halfway")
				b.ReportMetric(float64(r.Seconds[len(r.Seconds)-1].GeneratorRSSMiB), "MiB")
			}
		})
	}
}

// runProcesses runs `weir bench` against a log, in one part or several.
func runProcesses(b *testing.B, log *fastLog, scenario string, parts int) *report.Report {
	binary, dir := clustertest.Binary(b), b.TempDir()
	must := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	remote := log.start(b)
	profile, err := yaml.Marshal(config.Profile{
		Endpoints: remote.Config.Endpoints, GRPC: remote.GRPC, Token: remote.Config.Token,
		LogID: log.Info().LogID.String(),
	})
	must(err)
	must(os.WriteFile(filepath.Join(dir, "profile.yaml"), profile, 0o600))
	must(os.WriteFile(filepath.Join(dir, "scenario.yaml"), []byte(scenario), 0o600))
	weir := func(ctx context.Context, report string, args ...string) {
		command := exec.CommandContext(ctx, binary, append(append([]string{"bench"}, args...), "--report", report)...)
		if command.Dir = dir; parts > 1 {
			command.Env = append(os.Environ(), "GOMAXPROCS=8") // as on a machine of its own
		}
		output, err := command.CombinedOutput()
		// It fails for a violation too, and the report then says so.
		if info, missing := os.Stat(filepath.Join(dir, report)); missing != nil {
			b.Errorf("%v: %s", err, output)
		} else if report == "part1.json" {
			b.ReportMetric(float64(info.Size()), "part-bytes")
		}
	}
	run := []string{"scenario.yaml", "--profile", "profile.yaml", "--scale", fmt.Sprint(*peakScale)}
	if parts == 1 {
		weir(b.Context(), "whole.json", append(run, "--cpu-profile", filepath.Join(b.ArtifactDir(), "cpu.prof"))...)
	} else {
		merge, start := []string{"merge"}, strconv.FormatInt(time.Now().Unix()+12, 10)
		var machines sync.WaitGroup
		for i := 1; i <= parts; i++ {
			report := fmt.Sprintf("part%d.json", i)
			merge = append(merge, report)
			machines.Go(func() {
				weir(b.Context(), report, append([]string{"--part", fmt.Sprint(i, "/", parts), "--start-at", start}, run...)...)
			})
		}
		machines.Wait()
		weir(b.Context(), "whole.json", merge...)
	}
	text, err := os.ReadFile(filepath.Join(dir, "whole.json"))
	must(err)
	var r report.Report
	must(json.Unmarshal(text, &r))
	return &r
}
