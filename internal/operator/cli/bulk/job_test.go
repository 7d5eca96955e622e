package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

var errOutage = errors.New("the cluster stopped answering")

// memoryLog keeps each ID once and ends an ordered call at a conflict, as a cluster does.
type memoryLog struct {
	positions map[api.ID]int
	payloads  []string
	// before, if set, runs ahead of each write, and may fail the call.
	before func(context.Context) error
	// unanswered is how many writes still commit after such a failure.
	unanswered int
}

func newMemoryLog() *memoryLog { return &memoryLog{positions: map[api.ID]int{}} }

func (l *memoryLog) Stats() client.Stats { return client.Stats{} }

func (l *memoryLog) TryWriteOrdered(ctx context.Context, entries ...*client.Entry) error {
	return l.WriteOrdered(ctx, entries...)
}

func (l *memoryLog) WriteOrdered(ctx context.Context, entries ...*client.Entry) error {
	for i, e := range entries {
		if l.before != nil {
			if err := l.before(ctx); err != nil {
				l.commitUnseen(entries[i:min(i+l.unanswered, len(entries))])
				return &client.WriteError{ID: e.ID, Result: api.Result{Outcome: api.Unknown}, Err: err}
			}
		}
		if e.Result = l.commit(e); !e.Committed() {
			return &client.WriteError{ID: e.ID, Result: e.Result}
		}
		e.OnCommit(e)
	}
	return nil
}

func (l *memoryLog) commitUnseen(entries []*client.Entry) {
	for _, e := range entries {
		if l.commit(e).Outcome != api.Committed {
			return
		}
	}
}

func (l *memoryLog) commit(e *client.Entry) api.Result {
	position, known := l.positions[e.ID]
	if !known {
		l.payloads = append(l.payloads, string(e.Payload))
		position = len(l.payloads)
		l.positions[e.ID] = position
	} else if l.payloads[position-1] != string(e.Payload) {
		return api.Result{Outcome: api.Invalid, Reason: api.Conflict}
	}
	return api.Result{Outcome: api.Committed, Position: uint64(position), Duplicate: known}
}

// failAfter has the log fail every write after so many.
func (l *memoryLog) failAfter(writes int) {
	l.before = func(context.Context) error {
		if writes--; writes < 0 {
			return errOutage
		}
		return nil
	}
}

func (l *memoryLog) job(input io.Reader) *Job {
	return &Job{Gateway: l, Input: input, InputName: "the input", Format: Lines, Remarks: io.Discard}
}

func (l *memoryLog) want(t *testing.T, lines ...string) {
	t.Helper()
	if !slices.Equal(l.payloads, lines) {
		t.Fatalf("the log's %d records are not the %d lines, in order", len(l.payloads), len(lines))
	}
}

// payments returns lines of which many are equal.
func payments(n int) (lines []string) {
	for i := range n {
		lines = append(lines, fmt.Sprintf("pay %d xxxxxxxxxxxxxxxxxxxx", i/3))
	}
	return lines
}

func fileOf(lines []string) io.Reader { return strings.NewReader(strings.Join(lines, "\n") + "\n") }
func pipeOf(lines []string) io.Reader { return iotest.HalfReader(fileOf(lines)) }

// printedName reads a new job's remark as its user would.
func printedName(t *testing.T, remark string) Name {
	t.Helper()
	var name, created string
	_, flags, _ := strings.Cut(remark, "--job")
	if _, err := fmt.Sscanf(flags, "%s --created %s", &name, &created); err != nil {
		t.Fatalf("no flags in %q: %v", remark, err)
	}
	return mustName(t, name, created)
}

func TestNoSequenceOfRunsDoublesOrDropsALine(t *testing.T) {
	for seed := range uint64(100) {
		random, log := rand.New(rand.NewPCG(seed, 0)), newMemoryLog()
		lines := payments(1 + random.IntN(3*chunkWrites))
		inputs := []func([]string) io.Reader{fileOf, pipeOf}
		for jobs := 1; jobs <= 2; jobs++ { // which have the same text
			var remark strings.Builder
			for left := random.IntN(4); left >= 0; left-- {
				input := lines
				if log.before = nil; left > 0 && random.IntN(3) == 0 { // the pipe's writer dies
					input = lines[:1+random.IntN(len(lines))]
				} else if left > 0 {
					log.failAfter(random.IntN(len(lines) + 1))
					log.unanswered = random.IntN(100)
				}
				job := log.job(inputs[random.IntN(2)](input))
				if job.Remarks = &remark; remark.Len() > 0 {
					job.IDs = printedName(t, remark.String()).ID
				}
				if err := job.Run(t.Context(), io.Discard, false); err != nil && (log.before == nil || !errors.Is(err, errOutage)) {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			log.want(t, slices.Repeat(lines, jobs)...)
		}
	}
}

func TestAChangedInputCommitsNothingBehindItsFirstConflict(t *testing.T) {
	lines, name := payments(4*chunkWrites), mustName(t, "payroll", "2030-01-31")
	for _, at := range []int{0, chunkWrites - 1, chunkWrites, 2*chunkWrites - 1} {
		log := newMemoryLog()
		first, changed := log.job(pipeOf(lines[:2*chunkWrites])), log.job(pipeOf(slices.Insert(slices.Clone(lines), at, "inserted")))
		first.IDs, changed.IDs = name.ID, name.ID
		if err := first.Run(t.Context(), io.Discard, false); err != nil {
			t.Fatal(err)
		}
		if err := changed.Run(t.Context(), io.Discard, false); !client.HasReason(err, api.Conflict) {
			t.Fatalf("with line %d inserted, the job ended with %v", at+1, err)
		}
		log.want(t, lines[:2*chunkWrites]...)
	}
}

func TestAJobThatCannotPrintItsNameSendsNothing(t *testing.T) {
	log := newMemoryLog()
	job := log.job(fileOf(payments(1)))
	reader, remarks := io.Pipe()
	reader.Close()
	job.Remarks = remarks
	if err := job.Run(t.Context(), io.Discard, false); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("the job ended with %v", err)
	}
	log.want(t)
}

func TestAPipesFirstLineIsSentAsItComes(t *testing.T) {
	for _, line := range []string{"1", "\xff", "12"} {
		synctest.Test(t, func(t *testing.T) {
			log, done := newMemoryLog(), make(chan error)
			input, writer := io.Pipe()
			go func() { done <- log.job(input).Run(t.Context(), io.Discard, false) }()
			fmt.Fprintln(writer, line)
			synctest.Wait()
			log.want(t, line)
			if err := errors.Join(writer.Close(), <-done); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// rewoundFile runs a function between a file's check and its sending.
type rewoundFile struct {
	*os.File
	rewinding func()
}

func (f rewoundFile) Seek(offset int64, whence int) (int64, error) {
	if offset < 0 {
		f.rewinding()
	}
	return f.File.Seek(offset, whence)
}

func TestAFileThatChangesGivesNoUncheckedLine(t *testing.T) {
	lines := payments(20000)
	text := strings.Join(lines, "\n") + "\n"
	for name, changed := range map[string]string{
		"emptied": "", "cut": text[:len(text)-10], "grown": text + "pay 9", "rewritten": strings.ReplaceAll(text, "x", "y"),
	} {
		t.Run(name, func(t *testing.T) {
			log, path := newMemoryLog(), filepath.Join(t.TempDir(), "transfers")
			save := func(text string) {
				if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			save(text)
			file, err := os.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			if err := log.job(rewoundFile{file, func() { save(changed) }}).Run(t.Context(), io.Discard, false); !errors.Is(err, errFileChanged) {
				t.Fatalf("the job ended with %v", err)
			}
			log.want(t, lines[:len(log.payloads)]...)
		})
	}
}

func TestAWholePayloadThatASignalCutShortIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newMemoryLog()
		ctx, interrupt := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, interrupt)
		job := log.job(pipeOf([]string{"the first half"}))
		job.Format = Whole
		if err := job.Run(ctx, io.Discard, false); !errors.Is(err, context.Canceled) {
			t.Fatalf("the job ended with %v", err)
		}
		log.want(t)
	})
}

func TestASignalThatIsSeenAfterThePipesEndFailsTheJob(t *testing.T) {
	for format, line := range map[Format]string{Lines: "pay", JSONLines: `{"id": "019a3f5e-7c20-7000-8000-000000000001", "text": "pay"}`} {
		synctest.Test(t, func(t *testing.T) {
			log := newMemoryLog()
			ctx, interrupt := context.WithCancel(t.Context())
			time.AfterFunc(time.Millisecond, interrupt)
			job := log.job(pipeOf([]string{line}))
			job.Format = format
			if err := job.Run(ctx, io.Discard, false); !errors.Is(err, context.Canceled) {
				t.Errorf("a job of %v ended with %v", format, err)
			}
			log.want(t, "pay")
		})
	}
}

func TestPatienceCountsFromTheLastCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, began := newMemoryLog(), time.Now()
		log.before = func(ctx context.Context) error {
			if len(log.payloads) < 2 {
				time.Sleep(50 * time.Second)
			} else {
				<-ctx.Done()
			}
			return context.Cause(ctx)
		}
		job := log.job(fileOf(payments(3)))
		job.Patience = time.Minute
		if err, took := job.Run(t.Context(), io.Discard, false), time.Since(began); !errors.Is(err, errNothingCommitted) || took != 160*time.Second {
			t.Errorf("the job ended after %v with %v", took, err)
		}
	})
}
