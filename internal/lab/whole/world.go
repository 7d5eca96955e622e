// Package whole runs the whole product in one process, under testing/synctest: real validators, the Go client,
// outboxes and workers, over disks, a network and a bucket in memory. One seed draws the load and the faults, and one
// ledger judges every answer. Goroutines run in no fixed order, so a seed repeats its plan but not each step.
//
// A feature joins with one file that has a function like those in [features].
package whole

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/memnet"
)

// features are called in turn once the log is founded. Each starts its own users.
var features = []func(*world) feature{
	machineFaults, networkFaults, archiving, trimming, lostDisks, changesOfMembers, restores, stranger,
	backlog, writers, outboxes, bundles, deadlines, rotations, workers, plainWorkers, readers, owners,
}

// feature is what one part of the product adds to a run. Any field may be nil.
type feature struct {
	// faults strike at any time, and may overlap. chores are done one at a time, each once the cluster is whole.
	faults, chores []act
	// These follow the load and the faults. Once unfinished has said "", its users have all their answers.
	unfinished func() string
	// unmet says how its users and the log do not yet agree. They must in the end.
	unmet func(*finalLog) string
	judge func(*finalLog)
}

// act returns once it is over.
type act struct {
	name string
	do   func(*dice)
}

const (
	// settleTime is for all that follows the faults, and is only to end a stall.
	settleTime = 5 * time.Minute
	// Each transfer that ends meanwhile adds the time that the disk needs for answerBytes,
	// since on the slowest the lookups for thousands of repeats take minutes.
	answerBytes = 16 << 10
	lookEvery   = 250 * time.Millisecond
	// faultsAtOnce is how many may overlap.
	faultsAtOnce = 2
)

// world is one run.
type world struct {
	plan
	*story
	// dir is a real folder, for configurations and certificates.
	dir     string
	network *memnet.Network
	cluster *cluster
	ledger  ledger
	// busy ends with the load and the faults.
	busy context.Context
	// rushEnds and lastAnswer are times of the story.
	rushEnds, lastAnswer atomic.Int64
	// answers counts the transfers that have ended.
	answers atomic.Int64
	// stirred is set whenever a packet is sent, for one who watches from outside.
	stirred atomic.Bool

	mu    sync.Mutex
	hosts []*host
}

// newWorld must be called in the bubble. The world calls fail, which must not return, at the first broken promise.
func newWorld(seed uint64, dir string, trace io.Writer, fail func(string)) *world {
	// The bubble's clock begins in 2000, before any date that a validator believes.
	time.Sleep(time.Until(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)))
	w := &world{plan: drawPlan(seed), story: newStory(trace, fail), dir: dir}
	w.ledger.story = w.story
	jitter := w.dice("network")
	w.network = memnet.New(func(from, to netip.Addr) time.Duration {
		if w.stirred.Store(true); from == inspector || to == inspector {
			return 0
		}
		return w.delay + jitter.between(0, w.delay)
	})
	return w
}

// run leaves goroutines behind, so the process must end after it.
func (w *world) run() {
	w.ledger.datesMayBeWrong = w.fastClocks
	w.tell("plan: %+v", w.plan)
	w.found()
	var stop context.CancelFunc
	w.busy, stop = context.WithTimeout(context.Background(), w.length)
	defer stop()
	var all []feature
	var faults, chores []act
	for _, join := range features {
		f := join(w)
		all, faults, chores = append(all, f), append(faults, f.faults...), append(chores, f.chores...)
	}

	var acting sync.WaitGroup
	faults, chores = someOf(w.dice("faults"), faults), someOf(w.dice("chores"), chores)
	for lane := range faultsAtOnce {
		acting.Go(func() { w.perform(w.dice(fmt.Sprint("faults ", lane)), faults, func() {}) })
	}
	acting.Go(func() { w.perform(w.dice("operator"), chores, w.cluster.awaitWhole) })
	acting.Wait()

	w.tell("the faults and the load have ended")
	w.cluster.awaitWhole()
	for _, f := range all {
		if f.unfinished != nil {
			w.await(f.unfinished)
		}
	}
	log := w.readFinalLog()
	w.ledger.judge(log)
	for _, f := range all {
		if f.unmet != nil {
			w.await(func() string {
				w.readOn(log)
				return f.unmet(log)
			})
		}
	}
	w.readOn(log)
	w.ledger.judge(log)
	for _, f := range all {
		if f.judge != nil {
			f.judge(log)
		}
	}
	w.tell("passed, with %d records and %d recoveries", len(log.records), len(log.Recoveries))
}

// someOf leaves out about half of the acts, so that each run has much of a few.
func someOf(d *dice, acts []act) []act {
	some := []act{pick(d, acts...)}
	for _, a := range acts {
		if d.chance(0.5) {
			some = append(some, a)
		}
	}
	return some
}

func (w *world) perform(d *dice, acts []act, prepare func()) {
	for pause.For(w.busy, d.between(0, 2*w.gap)) {
		if prepare(); w.busy.Err() == nil {
			a := pick(d, acts...)
			w.reach(a.name)
			a.do(d)
		}
	}
}

// hold lets a fault last, but not beyond the load.
func (w *world) hold(d *dice) {
	pause.For(w.busy, d.between(0, pick(d, 300*time.Millisecond, 3*time.Second, 3*time.Second, 20*time.Second)))
}

// await fails the run unless lack says "" in the end.
func (w *world) await(lack func() string) {
	perAnswer := answerBytes * time.Second / time.Duration(w.diskBytesPerSecond)
	for began, before := max(w.now(), w.length), w.answers.Load(); ; time.Sleep(lookEvery) {
		why := lack()
		if why == "" {
			return
		}
		earned := min(time.Duration(w.answers.Load()-before)*perAnswer, time.Duration(w.lastAnswer.Load())-began)
		if w.now() > began+max(earned, 0)+settleTime {
			w.failf("it has stalled: %s", why)
		}
	}
}

// insist repeats a request until it succeeds.
func (w *world) insist(what string, try func(context.Context) error) {
	w.await(func() string {
		if err := try(context.Background()); err != nil {
			return fmt.Sprintf("%s: %v", what, err)
		}
		return ""
	})
}

// command repeats a command until it has taken effect.
func (w *world) command(c api.Command) { w.commandUntil(c, func(api.Status) bool { return false }) }

// commandUntil is for one whose repeat is rejected, so that only the status shows that an attempt with no answer took effect.
func (w *world) commandUntil(c api.Command, tookEffect func(api.Status) bool) {
	w.insist("a command", func(ctx context.Context) error {
		result, err := w.cluster.operator.Admin(ctx, c)
		if w.tell("operator: %s %v", result.Message, err); api.ReasonOf(err) == api.Rejected {
			if status, failed := w.cluster.operator.Status(ctx); failed == nil && tookEffect(status) {
				return nil
			}
		}
		return err
	})
}

// sales says how many a user makes now. It waits for them, and returns zero once the load has ended.
func (w *world) sales(d *dice) int {
	most, gap := 3, time.Second
	if w.now() < time.Duration(w.rushEnds.Load()) {
		most, gap = 150, 400*time.Millisecond
	}
	if !pause.For(w.busy, d.between(0, gap)) {
		return 0
	}
	return 1 + d.upTo(most)
}
