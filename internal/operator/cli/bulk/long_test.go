package bulk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// longRun is an input with more lines than a note lists.
type longRun struct {
	*testing.T
	log   *shakyLog
	dir   string
	lines []string
}

func newLongRun(t *testing.T) *longRun {
	usual := maxNoted
	maxNoted = 20
	t.Cleanup(func() { maxNoted = usual })
	r := &longRun{T: t, log: &shakyLog{payloads: map[api.ID]string{}}, dir: t.TempDir()}
	for i := range maxNoted + 30 {
		r.lines = append(r.lines, fmt.Sprint("transfer ", i%7)) // so lines past the limit repeat earlier ones
	}
	return r
}

// write loses the answer for the line numbered unansweredAt, if there is one.
func (r *longRun) write(lines []string, pipe bool, unansweredAt int, resume ...api.ID) (*Job, error) {
	r.log.fates, r.log.tried = make([]fate, len(lines)), 0
	if unansweredAt > 0 {
		r.log.fates[unansweredAt-1] = unanswered
	}
	job := &Job{
		Gateway: r.log, GatewayName: "shop", Format: Lines, StateDir: r.dir, Notes: io.Discard, InputName: "the input",
		Input: strings.NewReader(strings.Join(lines, "\n")), Ordered: true, Resume: resume,
	}
	if pipe {
		job.Input = &trickle{lines: slices.Clone(lines), each: 3}
	}
	job.report = func(int, *client.Entry) error { return nil }
	return job, errors.Join(job.execute(r.Context(), func(Summary) error { return nil }), job.Close())
}

func (r *longRun) interrupt(lines []string, pipe bool, at int) api.ID {
	job, err := r.write(lines, pipe, at)
	if !errors.Is(err, errOutage) {
		r.Fatalf("the run ended with %v", err)
	}
	return job.run.own.First
}

func TestARunThatOutgrowsItsNoteIsFinishedExactly(t *testing.T) {
	for _, pipe := range []bool{false, true} {
		r := newLongRun(t)
		var first api.ID
		for _, past := range []int{-5, 0, 1, 20, 10} {
			first = r.interrupt(r.lines, pipe, int(maxNoted)+past)
		}
		if _, err := r.write(r.lines, pipe, 0); err != nil || len(r.log.payloads) != len(r.lines) {
			t.Fatalf("the log has %d records for %d lines: %v", len(r.log.payloads), len(r.lines), err)
		}
		for i, line := range r.lines {
			if got := r.log.payloads[nthID(first, uint64(i))]; got != line {
				t.Fatalf("line %d is %q, and its record is %q", i+1, line, got)
			}
		}
	}
}

func TestARunThatOutgrowsItsNoteTakesNoOtherInput(t *testing.T) {
	r := newLongRun(t)
	long := r.interrupt(r.lines, false, int(maxNoted)+10)
	short := r.interrupt([]string{"another job"}, false, 1)
	for name, c := range map[string]struct {
		lines  []string
		resume []api.ID
	}{
		"with a line added":      {append([]string{"header"}, r.lines...), []api.ID{long}},
		"behind a run of others": {r.lines, []api.ID{short, long}},
	} {
		if _, err := r.write(c.lines, false, 0, c.resume...); r.log.tried > 0 || !strings.Contains(fmt.Sprint(err), "unchanged") {
			t.Errorf("%s, it sent %d lines and ended with %v", name, r.log.tried, err)
		}
	}
}

func TestAChangeAmongTheLinesThatANoteLacksSendsNothing(t *testing.T) {
	for _, c := range []struct{ firstPipe, thenPipe bool }{{true, true}, {true, false}, {false, true}} {
		r := newLongRun(t)
		run := r.interrupt(r.lines, c.firstPipe, int(maxNoted)+20)
		r.interrupt(r.lines, c.thenPipe, 1) // which must not shorten what is checked
		for name, changed := range map[string][]string{
			"added":   slices.Insert(slices.Clone(r.lines), int(maxNoted)+10, "late"),
			"removed": slices.Delete(slices.Clone(r.lines), int(maxNoted)+10, int(maxNoted)+11),
			"cut off": r.lines[:maxNoted+10],
		} {
			for _, resume := range [][]api.ID{nil, {run}} {
				if _, err := r.write(changed, c.thenPipe, 0, resume...); r.log.tried > 0 || err == nil {
					t.Fatalf("%+v, %s, resuming %v: it sent %d lines and ended with %v", c, name, resume, r.log.tried, err)
				}
			}
		}
		job, err := r.write(r.lines, c.thenPipe, 0)
		if err != nil || len(r.log.payloads) != len(r.lines) {
			t.Fatalf("%+v: the log has %d records for %d lines: %v", c, len(r.log.payloads), len(r.lines), err)
		}
		if left, err := os.ReadDir(string(job.folder())); err != nil || len(left) > 0 {
			t.Errorf("%+v: it left %v: %v", c, left, err)
		}
	}
}
