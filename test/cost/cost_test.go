//go:build extras

package cost

import (
	"flag"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

var (
	base      = flag.String("base", "744a7fa4", "the commit to compare with, which is the last release")
	candidate = flag.String("candidate", "", "the commit to judge, in place of this checkout")
)

const (
	// A process keeps its luck, such as where its memory lies, so each round starts new ones.
	rounds = 5
	// journal/cost-of-a-write.md has the noise that these limits stand clear of.
	mostCPU, mostAllocations = 1.08, 1.15
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

func TestABatchedWriteCostsNoMoreThanInTheLastRelease(t *testing.T) {
	compare(t, workload{scheme: api.Synthetic, turns: 60, requests: 12, batch: 500})
}

func TestASignedWriteCostsNoMoreThanInTheLastRelease(t *testing.T) {
	compare(t, workload{scheme: api.Ed25519, turns: 100, requests: 96, batch: 1})
}

func compare(t *testing.T, w workload) {
	programs := [2]string{programAt(t, *base), programAt(t, *candidate)}
	var cpu, objects, bytes []float64
	for round := range rounds {
		t.Run("round", func(t *testing.T) {
			var sites [2]*site
			for i := range sites {
				side := (i + round) % 2
				sites[side] = start(t, programs[side], w)
			}
			play := func(turns int) {
				for turn := range turns {
					sites[turn%2].turn()
					sites[1-turn%2].turn()
				}
			}
			play(w.turns / 3) // which fills the heaps and pools
			was, is := sites[0].soFar(), sites[1].soFar()
			play(w.turns)
			was, is = sites[0].soFar().forEachWriteSince(was), sites[1].soFar().forEachWriteSince(is)
			cpu = append(cpu, is.cpu/was.cpu)
			objects, bytes = append(objects, is.objects/was.objects), append(bytes, is.bytes/was.bytes)
			t.Logf("a write took %v, and now takes %v", was, is)
		})
	}
	if t.Failed() {
		return
	}
	judge(t, "CPU time", cpu, mostCPU)
	judge(t, "allocations", objects, mostAllocations)
	judge(t, "allocated bytes", bytes, mostAllocations)
}

func judge(t *testing.T, what string, ratios []float64, most float64) {
	slices.Sort(ratios)
	median, tell := ratios[len(ratios)/2], t.Logf
	if !(median <= most) {
		tell = t.Errorf
	}
	tell("%s: %.3f times the base's, want at most %.2f; the median of %.3f", what, median, most, ratios)
}

func programAt(t *testing.T, commit string) string {
	if commit == "" {
		return clustertest.Binary(t)
	}
	build := exec.CommandContext(t.Context(), "../../scripts/weir-at", commit)
	build.Stderr = t.Output()
	path, err := build.Output()
	must(t, err)
	return strings.TrimSpace(string(path))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
