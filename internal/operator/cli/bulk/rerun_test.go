package bulk

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

var rerunSeeds = flag.Int("seeds", 150, "how many sequences of runs to play")

var errOutage = errors.New("the cluster stopped answering")

// shakyLog keeps each ID once, as a cluster does. In a run with an outage, a write
// may be lost, or commit without its answer.
type shakyLog struct {
	Writer // the calls that these runs never make

	mu       sync.Mutex
	payloads map[api.ID]string
	// fates is by the write's place in the run, so that a seed replays.
	fates []fate
	tried int
}

type fate int

const (
	answered fate = iota
	unanswered
	lost
)

func (l *shakyLog) Stats() client.Stats { return client.Stats{} }

func (l *shakyLog) Write(ctx context.Context, entries ...*client.Entry) error {
	return l.TryWrite(ctx, entries...)
}

func (l *shakyLog) WriteOrdered(ctx context.Context, entries ...*client.Entry) error {
	return l.TryWriteOrdered(ctx, entries...)
}

func (l *shakyLog) TryWriteOrdered(ctx context.Context, entries ...*client.Entry) (err error) {
	for i := 0; i < len(entries) && err == nil; i++ {
		err = l.TryWrite(ctx, entries[i])
	}
	return err
}

func (l *shakyLog) TryWrite(_ context.Context, entries ...*client.Entry) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		fate := l.fates[l.tried]
		l.tried++
		held, known := l.payloads[e.ID]
		if known && (held != string(e.Payload) || e.NeverSent) {
			panic(fmt.Sprintf("the ID of %q is given to %q, as new: %t", held, e.Payload, e.NeverSent))
		}
		if fate != lost {
			l.payloads[e.ID] = string(e.Payload)
		}
		if e.Result.Outcome = api.Committed; fate != answered {
			e.Result.Outcome, e.InDoubt, err = api.Unknown, true, errOutage
		}
	}
	return err
}

// trickle is a pipe that gives a few lines at each read.
type trickle struct {
	lines []string
	each  int
}

func (p *trickle) Read(b []byte) (int, error) {
	if len(p.lines) == 0 {
		return 0, io.EOF
	}
	n := min(p.each, len(p.lines))
	text := strings.Join(p.lines[:n], "\n") + "\n"
	p.lines = p.lines[n:]
	return copy(b, text), nil
}

// export is one job of the user's. It is meant to be in the log once.
type export struct {
	lines []string
	// runs are the unfinished ones that it has left.
	runs map[api.ID]bool
	// resume and apartFrom are the answers that its command has gathered.
	resume, apartFrom []api.ID
	// adopted is whether it has taken over a run by repeating another job's lines.
	adopted bool
}

// world is a user who runs several jobs in any order, and answers truthfully.
type world struct {
	*testing.T
	random *rand.Rand
	log    *shakyLog
	dir    string
	open   []*export
	// owned is the records that runs with exit code 0 have reported as theirs.
	owned map[api.ID]bool
	// stale is the records of each job that were unfinished when an hour passed.
	stale map[api.ID]*export
	seen  map[string]int
}

// newExport shares a header, and often more, with the others. It may be nothing else.
func (w *world) newExport() *export {
	x := &export{runs: map[api.ID]bool{}}
	if len(w.open) > 0 && w.random.IntN(4) == 0 {
		x.lines = slices.Clone(w.open[0].lines)
		return x
	}
	if w.random.IntN(4) > 0 {
		x.lines = append(x.lines, "header")
	}
	for range w.random.IntN(9) {
		x.lines = append(x.lines, fmt.Sprint("transfer ", w.random.IntN(25)))
	}
	return x
}

func (w *world) notes() map[api.ID]*note {
	found, err := folder(filepath.Join(w.dir, api.LogID{}.String()+"-shop")).unfinished(nil)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		w.Fatal(err)
	}
	notes := map[api.ID]*note{}
	for _, n := range found {
		notes[n.First] = n
	}
	return notes
}

func (w *world) letAnHourPass() {
	for name, n := range w.notes() {
		if err := os.Chtimes(n.path, time.Time{}, n.active.Add(-rerunWindow)); err != nil {
			w.Fatal(err)
		}
		for _, x := range w.open {
			for i := range n.sent {
				if x.runs[name] {
					w.stale[nthID(name, uint64(i))] = x
				}
			}
		}
	}
}

// run runs a job's command once, as a file or as a pipe.
func (w *world) run(x *export, outage bool) {
	w.log.fates, w.log.tried = make([]fate, len(x.lines)), 0
	for i := range x.lines {
		if outage && w.random.IntN(3) == 0 {
			w.log.fates[i] = unanswered + fate(w.random.IntN(2))
		}
	}
	job := &Job{
		Gateway: w.log, GatewayName: "shop", Format: Lines, StateDir: w.dir, Notes: io.Discard, InputName: "the input",
		Input: strings.NewReader(strings.Join(x.lines, "\n")), Resume: x.resume, ApartFrom: x.apartFrom,
	}
	if w.random.IntN(3) > 0 {
		// Chunks in flight together would make the outcome a matter of timing.
		job.Input, job.Ordered = &trickle{lines: slices.Clone(x.lines), each: 1 + w.random.IntN(3)}, true
	}
	var reported []*client.Entry
	job.report = func(_ int, e *client.Entry) error {
		reported = append(reported, e)
		return nil
	}
	err := job.execute(w.Context(), func(Summary) error { return nil })
	if err := job.Close(); err != nil {
		w.Fatal(err)
	}
	w.Logf("%q, pipe %t, resume %v, apart from %v, fates %v: %v", x.lines, job.file == nil, x.resume, x.apartFrom, w.log.fates, err)
	w.account(x, job, reported, err)
}

func (w *world) account(x *export, job *Job, reported []*client.Entry, err error) {
	if own := job.run.own; own != nil && len(reported) > 0 {
		// An input that repeats a run within the hour is its rerun, whoever began it.
		for _, other := range w.open {
			if other != x && other.runs[own.First] {
				x.adopted = true
				delete(other.runs, own.First)
				other.resume = slices.DeleteFunc(other.resume, func(run api.ID) bool { return run == own.First })
				maps.DeleteFunc(w.stale, func(id api.ID, _ *export) bool {
					return time.Since(own.active) < rerunWindow && [8]byte(id[:]) == [8]byte(own.First[:])
				})
			}
		}
		x.runs[own.First] = true
	}
	question, asked := errors.AsType[*unfinishedError](err)
	switch {
	case asked && x.runs[question.other.First]:
		w.seen["resumed by name"]++
		x.resume = append(x.resume, question.other.First)
		if x.runs[question.own] {
			x.resume = append(x.resume, question.own)
		}
	case asked:
		w.seen["set apart"]++
		x.apartFrom = append(x.apartFrom, question.other.First)
	case errors.Is(err, errOutage):
		w.seen["interrupted"]++
	case errors.Is(err, errLinesMissing) && x.adopted:
		w.giveUpSurplus(job.run.resumed, reported)
		w.finish(x, reported)
	case err != nil:
		w.Fatal(err)
	default:
		if len(job.run.resumed) > 0 && len(x.resume) == 0 {
			w.seen["resumed unasked"]++
		}
		w.finish(x, reported)
	}
}

// giveUpSurplus plays a user whose job has taken over a twin's run, and is told that
// this sent lines which the job lacks. That must be true. The user forgets the runs,
// and so accounts for those records alone.
func (w *world) giveUpSurplus(resumed []*pool, reported []*client.Entry) {
	notes, surplus := w.notes(), 0
	for _, p := range resumed {
		n := notes[p.First]
		for i := range n.sent {
			id := nthID(n.First, uint64(i))
			if !slices.ContainsFunc(reported, func(e *client.Entry) bool { return e.ID == id }) {
				w.owned[id] = true
				surplus++
			}
		}
		if err := os.Remove(n.path); err != nil {
			w.Fatal(err)
		}
	}
	if surplus == 0 {
		w.Fatal("the job was told of missing lines, but has all that its runs sent")
	}
}

// finish checks that a run with exit code 0 has a record of its own for each line.
func (w *world) finish(x *export, reported []*client.Entry) {
	if len(reported) != len(x.lines) {
		w.Fatalf("%d results for %d lines", len(reported), len(x.lines))
	}
	for i, e := range reported {
		if earlier := w.stale[e.ID]; w.log.payloads[e.ID] != x.lines[i] || w.owned[e.ID] || earlier != nil && earlier != x {
			w.Fatalf("line %d is dropped: its ID holds %q, or is another job's", i+1, w.log.payloads[e.ID])
		}
		w.owned[e.ID] = true
	}
	w.open = slices.DeleteFunc(w.open, func(other *export) bool { return other == x })
}

func (w *world) play() {
	for range 25 {
		switch step := w.random.IntN(10); {
		case len(w.open) == 0 || step < 2:
			w.open = append(w.open, w.newExport())
		case step == 2:
			w.letAnHourPass()
		case step == 3: // the export is made again, in another order and with one more line
			x := w.open[w.random.IntN(len(w.open))]
			x.lines = append(x.lines, fmt.Sprint("transfer ", w.random.IntN(25)))
			w.random.Shuffle(len(x.lines), func(i, j int) { x.lines[i], x.lines[j] = x.lines[j], x.lines[i] })
		default:
			w.run(w.open[w.random.IntN(len(w.open))], w.random.IntN(4) > 0)
		}
	}
	for runs := 0; len(w.open) > 0; runs++ {
		if w.run(w.open[0], false); runs > 200 {
			w.Fatal("the jobs cannot be finished")
		}
	}
	for id, payload := range w.log.payloads {
		if !w.owned[id] {
			w.Fatalf("%q is doubled: no finished job accounts for record %s", payload, id)
		}
	}
}

func TestNoSequenceOfRunsDoublesOrDropsALine(t *testing.T) {
	var mu sync.Mutex
	seen := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for seed := range uint64(*rerunSeeds) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := &world{
					T: t, random: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), seen: map[string]int{},
					log: &shakyLog{payloads: map[api.ID]string{}}, owned: map[api.ID]bool{}, stale: map[api.ID]*export{},
				}
				w.play()
				mu.Lock()
				defer mu.Unlock()
				for end, n := range w.seen {
					seen[end] += n
				}
			})
		}
	})
	if t.Log(seen); len(seen) < 4 {
		t.Error("some ways for a run to end were never reached")
	}
}
