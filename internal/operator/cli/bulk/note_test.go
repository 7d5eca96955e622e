package bulk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// interrupt leaves a run unfinished, with its first line in the log and no other, and returns its note.
func (d *desk) interrupt(job *Job) (path string) {
	d.Helper()
	d.log.tried = 0
	for i := range d.log.fates {
		d.log.fates[i] = lost
	}
	d.log.fates[0] = unanswered
	if err := d.run(job); !errors.Is(err, errOutage) {
		d.Fatalf("the job ended with %v", err)
	}
	clear(d.log.fates)
	return job.run.own.path
}

func (d *desk) wantQuestion(job *Job) *note {
	d.Helper()
	err := d.run(job)
	question, asked := errors.AsType[*unfinishedError](err)
	if !asked {
		d.Fatalf("the job ended with %v, and did not ask", err)
	}
	return question.other
}

func TestAnotherFileWithTheSameTextIsAskedAbout(t *testing.T) {
	d := newDesk(t)
	from := func(path string) *Job {
		job := d.job(strings.NewReader("fee\n"))
		job.Path = path
		return job
	}
	d.interrupt(from("/morning"))
	d.wantQuestion(from("/noon"))
	d.must(d.run(from("/morning")))
	d.wantEachOnce("fee")
}

func TestARunThatIsKilledWhileItEndsIsNotDoubled(t *testing.T) {
	d := newDesk(t)
	killed := d.job(strings.NewReader("pay\n"))
	d.must(killed.Run(t.Context(), io.Discard, false))
	killed.run.own.file.Close()

	again := d.job(strings.NewReader("pay\n"))
	again.Resume = []api.ID{d.wantQuestion(d.job(strings.NewReader("pay\n"))).First}
	d.must(d.run(again))
	d.wantEachOnce("pay")
}

func TestANoteThatAPowerCutLeftWithZerosIsResumed(t *testing.T) {
	lines, text := payments(300)
	for shift := range hashBytes { // each way for a hash to lie across two sectors
		for _, hole := range [][2]int{{sectorBytes, 2 * sectorBytes}, {2 * sectorBytes, 1 << 20}} {
			d := newDesk(t)
			path := d.interrupt(d.job(strings.NewReader(text)))
			stored, err := os.ReadFile(path)
			d.must(err)
			stored = append(bytes.Repeat([]byte(" "), shift), stored...)
			clear(stored[hole[0]:min(hole[1], len(stored))])
			d.must(os.WriteFile(path, stored, 0o600))

			d.must(d.run(d.job(strings.NewReader(text))))
			d.wantEachOnce(lines...)
		}
	}
}

func TestAFailedSyncIsNeverForgotten(t *testing.T) {
	n, err := createNote(t.TempDir(), heading{})
	if err != nil {
		t.Fatal(err)
	}
	defer n.file.Close()
	syncFile = func(*os.File) error {
		syncFile = (*os.File).Sync
		return syscall.EIO
	}
	if first, second := n.sync(), n.sync(); first == nil || second == nil {
		t.Errorf("two syncs gave %v and %v, though the disk may lack the hashes of both", first, second)
	}
}

func TestAResumedNoteIsWrittenAgainBeforeItsLinesAreSent(t *testing.T) {
	d := newDesk(t)
	_, text := payments(100)
	path := d.interrupt(d.job(strings.NewReader(text)))
	before := time.Now().Add(-time.Minute)
	d.must(os.Chtimes(path, before, before))
	job := d.job(strings.NewReader(text)) // which adds no line
	job.Gateway = &interfering{d.log, func() {
		if info, err := os.Stat(path); err != nil || info.ModTime().Sub(before) < 30*time.Second {
			t.Errorf("the note was not written, though the last run's sync may have failed: %v", err)
		}
	}}
	d.must(d.run(job))
}

// narrowProxy passes no large line, and otherwise behaves as client.Gateway does.
type narrowProxy struct{ *shakyLog }

func (p narrowProxy) Write(ctx context.Context, entries ...*client.Entry) (err error) {
	for _, e := range entries {
		if len(e.Payload) < 1000 {
			_ = p.shakyLog.Write(ctx, e) // which has no outage
			continue
		}
		e.Result, e.InDoubt = api.Result{Outcome: api.Unknown, Reason: client.ProxyLimit}, true
		if !e.SkipIfTooLarge {
			<-ctx.Done()
		}
		err = &client.WriteError{ID: e.ID, Result: e.Result, Err: ctx.Err()}
	}
	return err
}

func TestALineThatIsTooLargeHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		lines, text := payments(3 * chunkWrites)
		large := strings.Repeat("x", 1000)
		job := d.job(strings.NewReader(large + "\n" + text))
		job.Gateway, job.Patience = narrowProxy{d.log}, time.Minute
		if err := d.run(job); err == nil || !strings.Contains(err.Error(), "1 line, from line 1 on") {
			t.Errorf("the job ended with %v", err)
		}
		d.wantEachOnce(lines...)
		d.must(d.run(d.job(strings.NewReader(large + "\n" + text))))
		d.wantEachOnce(append(lines, large)...)
	})
}

// stalling commits one write after a second, and then nothing.
type stalling struct {
	Writer
	began time.Time
}

func (s stalling) Stats() client.Stats {
	return client.Stats{Committed: uint64(min(1, time.Since(s.began)/time.Second))}
}

func (stalling) Write(ctx context.Context, _ ...*client.Entry) error {
	<-ctx.Done()
	return context.Cause(ctx)
}

func TestPatienceCountsFromTheLastCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began := newDesk(t), time.Now()
		job := d.job(strings.NewReader("a\nb\n"))
		job.Gateway, job.Patience = stalling{began: began}, time.Minute
		if err, took := d.run(job), time.Since(began); err == nil || took < 61*time.Second || took > 67*time.Second {
			t.Errorf("the job ended after %v with %v", took, err)
		}
	})
}
