package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// desk is one user's notes, and a log that commits whatever is not given another fate.
type desk struct {
	*testing.T
	dir string
	log *shakyLog
}

func newDesk(t *testing.T) *desk {
	return &desk{t, t.TempDir(), &shakyLog{payloads: map[api.ID]string{}, fates: make([]fate, 1<<17)}}
}

func (d *desk) job(input io.Reader) *Job {
	return &Job{Gateway: d.log, GatewayName: "shop", Format: Lines, StateDir: d.dir, Notes: io.Discard, InputName: "the input", Input: input}
}

func (d *desk) run(job *Job) error {
	return errors.Join(job.Run(d.Context(), io.Discard, false), job.Close())
}

func (d *desk) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

// times counts each payload in the log.
func (d *desk) times() map[string]int {
	d.log.mu.Lock()
	defer d.log.mu.Unlock()
	times := map[string]int{}
	for _, payload := range d.log.payloads {
		times[payload]++
	}
	return times
}

func (d *desk) wantEachOnce(lines ...string) {
	d.Helper()
	times := d.times()
	if i := slices.IndexFunc(lines, func(line string) bool { return times[line] != 1 }); i >= 0 {
		d.Fatalf("%q is in the log %d times", lines[i], times[lines[i]])
	}
	if len(times) != len(lines) {
		d.Fatalf("the log has %d different records for %d lines", len(times), len(lines))
	}
}

func payments(n int) (lines []string, text string) {
	for i := range n {
		lines = append(lines, fmt.Sprintf("pay %06d %s", i, strings.Repeat("x", 90)))
	}
	return lines, strings.Join(lines, "\n") + "\n"
}

// interfering does something else before the first write.
type interfering struct {
	*shakyLog
	do func()
}

func (i *interfering) TryWrite(ctx context.Context, entries ...*client.Entry) error {
	if i.do != nil { // the first chunk goes alone
		i.do()
		i.do = nil
	}
	return i.shakyLog.TryWrite(ctx, entries...)
}

func TestAFileThatChangesGivesNoUncheckedLine(t *testing.T) {
	lines, text := payments(20000)
	for name, changed := range map[string]string{
		"emptied": "", "cut": text[:len(text)-30], "grown": text + "pay 9", "rewritten": strings.ReplaceAll(text, "x", "y"),
	} {
		t.Run(name, func(t *testing.T) {
			d, path := newDesk(t), filepath.Join(t.TempDir(), "transfers")
			d.must(os.WriteFile(path, []byte(text), 0o600))
			file, err := os.Open(path)
			d.must(err)
			defer file.Close()
			job := d.job(file)
			job.Gateway = &interfering{d.log, func() {
				if err := os.WriteFile(path, []byte(changed), 0o600); err != nil {
					t.Error(err)
				}
			}}
			if err := d.run(job); !errors.Is(err, errFileChanged) {
				t.Fatalf("the job ended with %v", err)
			}
			d.must(d.run(d.job(strings.NewReader(text))))
			d.wantEachOnce(lines...)
		})
	}
}

func TestASignalThatIsSeenAfterThePipesEndKeepsTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		ctx, interrupt := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, interrupt)
		job := d.job(&trickle{lines: []string{"a", "b"}, each: 2})
		job.SignalWait = 2 * time.Millisecond
		if err := job.Run(ctx, io.Discard, false); !errors.Is(err, context.Canceled) {
			t.Fatalf("the job ended with %v", err)
		}
		d.must(d.run(d.job(&trickle{lines: []string{"a", "b", "c"}, each: 3})))
		d.wantEachOnce("a", "b", "c")
	})
}

func TestAWholePayloadThatASignalCutShortIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		ctx, interrupt := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, interrupt)
		job := d.job(&trickle{lines: []string{"the first half"}, each: 1})
		job.Format, job.SignalWait = Whole, 2*time.Millisecond
		if err := job.Run(ctx, io.Discard, false); !errors.Is(err, context.Canceled) {
			t.Fatalf("the job ended with %v", err)
		}
		d.wantEachOnce()
	})
}

// livePipe is a run that is going, for a test in a synctest bubble.
type livePipe struct {
	job   *Job
	input *io.PipeWriter
	done  chan error
}

func (d *desk) begin(apartFrom ...api.ID) *livePipe {
	r, w := io.Pipe()
	p := &livePipe{job: d.job(r), input: w, done: make(chan error, 1)}
	p.job.ApartFrom = apartFrom
	go func() {
		p.done <- d.run(p.job)
		r.Close()
	}()
	synctest.Wait()
	return p
}

func (p *livePipe) send(line string) {
	fmt.Fprintln(p.input, line)
	synctest.Wait()
}

func (p *livePipe) end() error {
	p.input.Close()
	return <-p.done
}

func TestARunStopsAtALineThatAnotherHasSentSinceItBegan(t *testing.T) {
	for _, late := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk(t)
			runs := []*livePipe{d.begin(), d.begin()}
			runs[0].send("exported at 17:00")
			runs[1].send("exported at 17:01")
			runs[1-late].send("pay 1")
			runs[late].send("pay 1")
			if question, asked := errors.AsType[*unfinishedError](runs[late].end()); !asked || !question.other.going {
				t.Errorf("run %d did not stop for the one that is going", late)
			}
			d.must(runs[1-late].end())
			d.wantEachOnce("exported at 17:00", "exported at 17:01", "pay 1")
		})
	}
}

func TestARunGoesOnBesideOneThatIsApartFromItOrHasFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		long := d.begin()
		long.send("header")
		apart, finished := d.begin(long.job.run.own.First), d.begin()
		apart.send("fee")
		finished.send("toll")
		long.send("fee")
		d.must(finished.end())
		long.send("toll")
		d.must(errors.Join(long.end(), apart.end()))
		if times := d.times(); times["fee"] != 2 || times["toll"] != 2 {
			t.Errorf("the log holds %v", times)
		}
	})
}
