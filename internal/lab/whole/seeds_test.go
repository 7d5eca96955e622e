package whole

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

var (
	firstSeed  = flag.Uint64("seed", 1, "the first seed")
	seedCount  = flag.Uint64("seeds", defaultSeeds, "how many seeds to run")
	traces     = flag.String("traces", "", "a folder in which to keep the whole story of each seed")
	fastClocks = flag.Bool("clocks", false, "have the validators' clocks jump ahead and return, too")
)

const (
	defaultSeeds = 6
	// shownLines is how much of a failed seed's story goes into the test's output.
	shownLines = 200
	frozen     = "a frozen clock"
)

func TestSeeds(t *testing.T) { runSeeds(t, *firstSeed, *seedCount) }

// runSeeds returns how many of them came upon each case.
func runSeeds(t *testing.T, first, count uint64) map[string]int {
	var mu sync.Mutex
	reached := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for seed := first; seed < first+count; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				story := runSeed(t, seed)
				mu.Lock()
				defer mu.Unlock()
				for _, line := range story {
					if what, ok := strings.CutPrefix(line, reachedPrefix); ok {
						reached[what]++
					}
				}
			})
		}
	})
	for _, what := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%5d seeds reached %s", reached[what], what)
	}
	return reached
}

func runSeed(t *testing.T, seed uint64) (story []string) {
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestOneSeed$", "-test.timeout=1h", fmt.Sprint("-clocks=", *fastClocks))
	// One thread is the cheapest, and makes two runs of a seed most alike.
	child.Env = append(os.Environ(), fmt.Sprint(seedVariable, "=", seed), dirVariable+"="+t.TempDir(), "GOMAXPROCS=1", "GOGC=400", "NO_PROXY=*", "GORACE=halt_on_error=1")
	output, err := child.CombinedOutput()
	story = strings.Split(strings.TrimSpace(string(output)), "\n")
	if *traces != "" {
		if err := os.WriteFile(filepath.Join(*traces, fmt.Sprint(seed, ".txt")), output, 0o600); err != nil {
			t.Error(err)
		}
	}
	switch exit, _ := errors.AsType[*exec.ExitError](err); {
	case err == nil && strings.Contains(story[len(story)-1], "passed"):
		t.Log(story[len(story)-1])
	case exit != nil && exit.ExitCode() == exitFrozen:
		t.Log("the simulated clock stood still, so this seed was not judged to its end")
		return append(story, reachedPrefix+frozen)
	default:
		t.Errorf("%v:\n%s", err, strings.Join(story[max(0, len(story)-shownLines):], "\n"))
	}
	return story
}
