// Package sim runs a whole cluster of real nodes on one goroutine, under
// simulated time, network and disks, and checks every promise as it goes.
//
// A run founds a log, overloads it amid faults, heals a bare majority, and then
// heals the rest. Its seed decides everything, so a failure replays exactly:
//
//	go test ./internal/lab/sim -run TestSeeds -seeds 10000
//	go test ./internal/lab/sim -run TestSeeds -first 1234 -seeds 1 -story
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// Report is what a run did.
type Report struct {
	// Trace is a hash of every message and answer, with its time.
	Trace uint64
	// Reached counts the faults injected and the paths taken.
	Reached map[string]int
	Elapsed time.Duration
}

// Run plays one seed. The error names the first broken promise. If story is not
// nil, it gets the faults and the validators' logs as they happen.
func Run(seed uint64, story io.Writer) (Report, error) { return run(seed, story, func(*plan) {}) }

func run(seed uint64, story io.Writer, adjust func(*plan)) (Report, error) {
	random := newRandom(seed)
	w := newWorld(random, drawPlan(random), story)
	adjust(&w.plan)
	return w.play(func() {
		if w.chance(1.0 / 3) {
			w.beginOnOldRelease()
		} else if w.chance(0.5) {
			for i := range w.plan.regions {
				w.plan.regions[i] = pick(random, regions...)
			}
		}
		w.found()
		w.allowBundles()
		w.upgrade()
		w.storm()
		w.healMajority()
		w.healAll()
		if w.chance(0.1) { // it takes minutes
			w.misleadClocks(drawClockSpell(random))
		}
	})
}

// world is everything in one run.
type world struct {
	clock
	random *rand.Rand
	plan   plan
	story  io.Writer

	machines []*machine
	runs     uint64 // processes started
	network  network
	ledger   ledger
	load     load
	operator operator
	// faultsEnd is when every fault of the storm is over.
	faultsEnd time.Duration
	// healedAt is when a healed group last became a majority.
	healedAt time.Duration
	// branching is set if the log may have several branches at once, so that the ledger follows none.
	branching bool
	// wholeCuts makes a cut take all of its victim's paths.
	wholeCuts bool
	// misled is set once every clock has been wrong for long enough to be believed.
	misled     bool
	readSpells [maxMachines]readSpell

	report   Report
	beganOld bool // the founders ran the last release
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0x77656972)) }

func newWorld(random *rand.Rand, p plan, story io.Writer) *world {
	w := &world{random: random, plan: p, story: story, report: Report{Reached: map[string]int{}}}
	w.ledger = newLedger(w)
	for range p.validators {
		w.addMachine()
	}
	return w
}

// violation is a broken promise. It unwinds the run as a panic.
type violation string

func (w *world) failf(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

// play runs a script. A panic in a node is a failure like any other.
func (w *world) play(script func()) (report Report, err error) {
	defer func() {
		w.report.Elapsed = w.now
		report = w.report
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %s", w.now, cause)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now, cause, debug.Stack())
		}
	}()
	w.tell("plan: %+v", w.plan)
	script()
	w.ledger.checkBound()
	for _, m := range w.machines {
		m.kill()
	}
	return w.report, nil
}

func (w *world) reach(path string) { w.report.Reached[path]++ }

func (w *world) tell(format string, args ...any) {
	if w.story != nil {
		fmt.Fprintf(w.story, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// trace mixes an event into the run's hash.
func (w *world) trace(values ...uint64) {
	const prime = 1099511628211
	hash := (w.report.Trace ^ uint64(w.now)) * prime
	for _, v := range values {
		hash = (hash ^ v) * prime
	}
	w.report.Trace = hash ^ hash>>32
}

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

// around draws from an exponential distribution.
func (w *world) around(mean time.Duration) time.Duration {
	return time.Duration(w.random.ExpFloat64() * float64(mean))
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func shuffled[T any](random *rand.Rand, items []T) []T {
	mixed := make([]T, len(items))
	for i, j := range random.Perm(len(items)) {
		mixed[i] = items[j]
	}
	return mixed
}
