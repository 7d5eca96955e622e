package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

const quickSeeds = 100

var (
	firstSeed   = flag.Uint64("first", 1, "the first seed to run")
	seedCount   = flag.Uint64("seeds", quickSeeds, "how many seeds to run")
	scriptSeeds = flag.Uint64("script-seeds", 0, "the least number of seeds for each scripted test")
	story       = flag.Bool("story", false, "print the faults and the validators' logs")
	traces      = flag.Bool("traces", false, "print each seed's trace, to show that a change of structure left behaviour alone")
)

// mustReach keeps the runs honest: a cluster that refused everything, or faults
// that missed, would break no promise.
var mustReach = []string{
	"committed", "duplicate", "conflict", "void won", "void lost", "retired_key", "unknown_key", "bad_signature",
	"over_capacity", "over_share", "no_leader", "no_space", "leader_lost", "backlog over half the bound",
	"ordered request that followed another", "out_of_order",
	"linearizable read", "lookup below the trim point", "a follower relayed entries", "a follower gave missing entries", "append during a sync",
	"a follower was sent only the order", "a follower relayed a body", "a body was late",
	"too_old", "too_old for a write that had not committed", "lookup behind the horizon", "horizon behind the trim point",
	"lookup of an ID that was only in memory",
	"late command answered as before", "late command refused", "twin kept out", "twin let in", "new twin of an old release",
	"trim by age beside a wrong clock", "dates went back", "trimmed the log",
	"level raised", "compressed batch", "packed Forward", "dated batch",
	"failed read", "retiring this validator's Raft ID: its log has lost its oldest records, which it must copy again",
	"data destroyed", traceless, madeUpFor, "won a unanimous election", "too few were proved", "a bare majority was healed",
	"this data folder has since run on another host, so this one's marker is void", "exit on a disk failure", "graceful stop",
	"retiring this validator's Raft ID: a peer has seen it hold more than its folder does",
	"retiring this validator's Raft ID: another copy of the folder was written over this one",
	"retiring this validator's Raft ID: the folder was copied, moved or restored",
	"retiring this validator's Raft ID: the cluster no longer lists it",
	"the log now starts from a peer's trim point", "repaired damaged entries from a peer",
	"changing members: ADD_LEARNER", "changing members: DROP_LEARNER", "changing members: PROMOTE", "changing members: REMOVE",
	"handing over: an operator asked", "handing over: it is shutting down", "handing over: its disk is stalled",
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // a run makes much garbage and keeps little
	os.Exit(m.Run())
}

func storyWriter() io.Writer {
	if *story {
		return os.Stdout
	}
	return nil
}

// playSeeds plays seeds side by side, adds up the paths that they reach, and returns their simulated time.
func playSeeds(t *testing.T, first, count uint64, reached map[string]int, play func(seed uint64) (Report, error)) (elapsed time.Duration) {
	var mu sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for i := range count {
		runs.Go(func() error {
			seed := first + i
			report, err := play(seed)
			if err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if *traces {
				fmt.Printf("trace %d %016x\n", seed, report.Trace)
			}
			elapsed += report.Elapsed
			for path, count := range report.Reached {
				reached[path] += count
			}
			return err
		})
	}
	if runs.Wait() != nil {
		t.Logf("to replay one: go test ./internal/lab/sim -run '%s$' -seeds 1 -story -first SEED", t.Name())
	}
	return elapsed
}

func TestSeeds(t *testing.T) {
	reached := map[string]int{}
	elapsed := playSeeds(t, *firstSeed, *seedCount, reached, func(seed uint64) (Report, error) { return Run(seed, storyWriter()) })
	t.Logf("%d seeds, %v of simulated time", *seedCount, elapsed.Round(time.Second))
	for _, path := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%9d %s", reached[path], path)
	}
	if *seedCount < quickSeeds {
		return
	}
	wanted := slices.Clone(mustReach)
	for _, f := range faults {
		wanted = append(wanted, "fault: "+f.name)
	}
	for _, path := range wanted {
		if reached[path] == 0 {
			t.Errorf("no run reached %q", path)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	seen := map[uint64]bool{}
	for seed := range uint64(4) {
		first, _ := Run(seed, nil)
		second, _ := Run(seed, io.Discard)
		if first.Trace != second.Trace || !maps.Equal(first.Reached, second.Reached) {
			t.Errorf("seed %d left the traces %x and %x", seed, first.Trace, second.Trace)
		}
		if seen[first.Trace] {
			t.Errorf("seed %d left the trace of another seed", seed)
		}
		seen[first.Trace] = true
	}
}
