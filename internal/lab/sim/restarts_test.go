//go:build extras

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// restart strikes some voters, of which some start again at once.
type restart struct {
	name string
	// who is given the leader first.
	who func(all []*machine) (struck, back []*machine)
	// waits says of which sizes a reboot leaves too few proved, with no way to a unanimous election.
	waits func(voters int) bool
}

var restarts = []restart{
	{"a follower", func(all []*machine) (_, _ []*machine) { return all[1:2], all[1:2] }, nil},
	{"the leader", func(all []*machine) (_, _ []*machine) { return all[:1], all[:1] }, nil},
	{"a minority with the leader", func(all []*machine) (_, _ []*machine) { return all[:len(all)/2], all[:len(all)/2] }, nil},
	{"all", func(all []*machine) (_, _ []*machine) { return all, all }, func(voters int) bool { return voters == 1 }},
	{"all, and a bare majority returns", func(all []*machine) (_, _ []*machine) { return all, all[len(all)/2:] }, func(int) bool { return true }},
}

const longestRestart = 2 * time.Second

// cost is how long it takes until a write commits, and until one does through each that was restarted, up to longestRestart.
func (r restart) cost(w *world, strike func(*machine)) (gap, back time.Duration) {
	w.found()
	w.pass(2 * time.Second)
	leader := w.named(w.machines[0].process.node.Status().Leader)
	w.write(leader, 3)
	struck, returning := r.who(append([]*machine{leader}, without(w.machines, leader)...))
	for _, m := range struck {
		strike(m)
	}
	for _, m := range returning {
		m.start()
	}
	gap, back = longestRestart, longestRestart
	probes := map[*machine]*content{}
	for began := w.now; w.now-began < back; w.pass(5 * ms) {
		for _, m := range append(without(w.machines, struck...), returning...) {
			if probes[m] == nil {
				probes[m] = w.newWrite(w.load.gateways[0])
			}
			if probes[m].position != 0 {
				gap = min(gap, w.now-began)
			} else if w.load.waiting[m.process] == 0 {
				w.submit(m.process, probes[m].attempt())
			}
		}
		if !slices.ContainsFunc(returning, func(m *machine) bool { return probes[m].position == 0 }) {
			back = w.now - began
		}
	}
	return gap, back
}

// With -v and -seeds 820 it prints the table in docs/guarantees.md.
func TestWhatARestartCosts(t *testing.T) {
	seeds := max(*seedCount/20, 1)
	for _, voters := range []int{1, 3, 9} {
		for _, r := range restarts {
			if voters == 1 && r.name != "all" {
				continue
			}
			t.Run(fmt.Sprint(r.name, " of ", voters), func(t *testing.T) {
				for _, kind := range []string{"kill", "reboot", "trusting reboot"} {
					strike := (*machine).cutPower
					if kind == "kill" {
						strike = (*machine).kill
					}
					gaps, backs := make([]time.Duration, seeds), make([]time.Duration, seeds)
					for seed := range seeds {
						w := newWorld(newRandom(seed), plan{
							validators: voters, segmentBytes: 2 << 10, indexSpan: 32, bound: api.Bound{MaxBacklog: 100, MaxBacklogBytes: int64(voters * record.MaxBytes)},
							latency: ms / 2, grain: ms / 10, syncDelay: 4 * ms, bytesPerSecond: 1 << 20, payloadBytes: 50,
							trustOwnDisk: kind == "trusting reboot",
						}, storyWriter())
						if _, err := w.play(func() { gaps[seed], backs[seed] = r.cost(w, strike) }); err != nil {
							t.Fatalf("seed %d: %v", seed, err)
						}
					}
					slices.Sort(gaps)
					slices.Sort(backs)
					t.Logf("%s: commits after %v, back after %v, and at worst %v", kind, gaps[seeds/2], backs[seeds/2], backs[seeds-1])
					if waits := kind == "reboot" && r.waits != nil && r.waits(voters); waits && gaps[0] < longestRestart {
						t.Errorf("%s: it committed with too few proved", kind)
					} else if !waits && backs[seeds-1] == longestRestart {
						t.Errorf("%s: it took over %v", kind, longestRestart)
					}
				}
			})
		}
	}
}
