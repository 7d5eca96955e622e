package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/operator/cli"
)

// Writer is what a job needs of a client.Gateway.
type Writer interface {
	Write(context.Context, ...*client.Entry) error
	TryWrite(context.Context, ...*client.Entry) error
	WriteOrdered(context.Context, ...*client.Entry) error
	TryWriteOrdered(context.Context, ...*client.Entry) error
	Lookup(context.Context, api.ID) (api.Record, error)
	Stats() client.Stats
}

// Job is one input to write.
type Job struct {
	Gateway     Writer
	GatewayName string
	Log         api.LogID

	// Input is checked whole before anything is sent, if it can seek, and must then stay as it was.
	Input     io.Reader
	InputName string
	// Path is the Input's absolute one, if it was named.
	Path   string
	Format Format

	// FirstID, if set, is the first write's ID, and no note is kept.
	FirstID api.ID
	// Resume names unfinished runs that this job continues, and ApartFrom those
	// that it has nothing to do with.
	Resume, ApartFrom []api.ID
	StateDir          string

	// Ordered commits the writes in the order of the input.
	Ordered bool
	// Patience is how long to go on while nothing commits. Zero means one attempt.
	Patience time.Duration

	// SignalWait is how long after the end of a pipe an interruption still counts. Ctrl-C also
	// kills what writes to the pipe, and its end may be seen before the signal is.
	SignalWait time.Duration

	// Notes takes progress and remarks.
	Notes io.Writer

	// report hears of each write that was tried, in the input's order.
	report      func(line int, entry *client.Entry) error
	file        *steadyFile   // the Input, unless that is a pipe
	fingerprint fingerprint   // of a file
	held        []*os.File    // what has been read ahead from a pipe
	inputEnded  time.Time     // set before the reader closes its channel
	waited      time.Duration // in Identify, which counts against the first commit
	lookedUp    atomic.Uint64 // the renewed IDs that the log has told of
	expired     []*note       // of a run that is over
	run         *run          // nil if the IDs are the caller's
}

// Summary counts a job's writes.
type Summary struct {
	Committed int // including Duplicates
	// Duplicates were in the log already: from an earlier run, or an earlier attempt.
	Duplicates int
	InDoubt    int
	// TooOld are those in doubt whose IDs the log may have forgotten.
	TooOld, firstTooOld int
	// TooLarge are those in doubt that a proxy would not take even alone.
	TooLarge, firstTooLarge int
	// First and Last are the lowest and highest positions.
	First, Last uint64
}

// OwnIDs reports whether the caller gives the IDs, so that no note is kept.
func (j *Job) OwnIDs() bool { return j.Format == JSONLines || j.FirstID != api.ID{} }

// Close removes the notes of a run that is over. It should be a command's last act, since the
// repeat of one that is killed between this and its exit is taken for a new job.
func (j *Job) Close() (err error) {
	for _, n := range j.expired {
		err = errors.Join(err, n.remove())
	}
	j.expired = nil
	return err
}

// execute calls conclude with the summary before it ends a finished run, so
// that being killed before that is said is still an interruption.
func (j *Job) execute(ctx context.Context, conclude func(Summary) error) (err error) {
	if file := seekable(j.Input); file != nil {
		steady := newSteadyFile(file)
		j.Input, j.file = steady, steady
	}
	defer func() {
		for _, file := range j.held {
			file.Close()
		}
	}()
	if j.OwnIDs() {
		_, err = j.recognize(ctx, nil)
	} else if j.run, err = j.beginRun(ctx); err != nil {
		if errors.As(err, new(lockError)) && j.MayRepeat() {
			err = cli.InDoubt(err)
		}
		err = errors.Join(err, j.run.end(false))
	}
	if err != nil {
		return err
	}
	summary, err := j.pump(ctx)
	if j.file == nil && err == nil {
		pause.For(ctx, time.Until(j.inputEnded.Add(j.SignalWait)))
		err = ctx.Err()
	}
	if err == nil && summary.TooLarge > 0 {
		err = j.tooLargeError(summary)
	}
	if err == nil && summary.TooOld > 0 {
		err = j.tooOldError(summary)
	}
	if err == nil || summary.Committed > 0 {
		err = cmp.Or(err, conclude(summary))
	}
	return j.settle(summary, err)
}

// settle keeps or removes the notes, and tells a failure what to do next.
func (j *Job) settle(summary Summary, err error) error {
	resumed := j.run != nil && len(j.run.resumed) > 0
	if summary.InDoubt > 0 || resumed {
		err = cli.InDoubt(err)
	}
	untouched := summary.Committed+summary.InDoubt == 0 && !resumed
	switch {
	case j.run == nil && (err == nil || untouched || errors.Is(err, errTooOld)):
		return err
	case errors.Is(err, errTooOld): // the note stays, or the same command would write those lines anew
		err = fmt.Errorf("%w\nThen end this run with: weir write --forget %s", err, j.run.own.First)
	case j.run == nil:
		return fmt.Errorf("%w\n%s", err, "The same IDs can safely be sent again.")
	case err == nil:
		err = j.run.checkWhole()
	case !untouched && !errors.As(err, new(*unfinishedError)):
		err = fmt.Errorf("%w\nTo finish, run the same command on the same input; nothing will be written twice.\n"+
			"To give up instead: weir write --forget %s", err, j.run.own.First)
	}
	return errors.Join(err, j.run.end(err == nil || untouched))
}

func (j *Job) badInput(err error) error { return cli.Usagef("%s: %w", j.InputName, err) }

// entries gives IDs to the input's next lines, which follow so many others.
func (j *Job) entries(ctx context.Context, items []item, before uint64) ([]*client.Entry, error) {
	if j.run != nil {
		return j.run.entries(ctx, items)
	}
	entries := make([]*client.Entry, len(items))
	for i, next := range items {
		entries[i] = &client.Entry{ID: cmp.Or(next.id, nthID(j.FirstID, before+uint64(i))), Payload: next.payload}
	}
	return entries, nil
}
