// Package bulk writes the contents of a file or a pipe to a cluster, in order. It keeps
// nothing on disk: a job's IDs follow from its name, so the log tells a repeat from a new job.
package bulk

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// Writer is what a job needs of a client.Gateway.
type Writer interface {
	WriteOrdered(context.Context, ...*client.Entry) error
	TryWriteOrdered(context.Context, ...*client.Entry) error
	Stats() client.Stats
}

// Job is one input to write.
type Job struct {
	Gateway Writer

	// Input is checked whole before anything is sent, if it can seek, and must then stay as it was.
	Input     io.Reader
	InputName string
	Format    Format

	// IDs gives the ID of the write that has so many before it, unless the Format has its own. If it
	// is nil, the job is a new one: it makes a Name, and prints that before it sends anything.
	IDs func(before uint64) api.ID
	// Room, unless zero, is the most writes that the job may have.
	Room int
	// Patience is how long to go on while nothing commits. Zero means one attempt.
	Patience time.Duration
	// Remarks takes progress and a new job's name.
	Remarks io.Writer

	// report hears of each write that was tried, in the input's order.
	report  func(line int, entry *client.Entry) error
	pipe    bool
	doubted bool          // a line has been warned of
	sent    bool          // by this run
	writes  int           // in the Input, if that is a file
	waited  time.Duration // in Identify, which counts against the first commit
	made    *Name         // by this run, once it is about to send
}

// Summary counts a job's writes.
type Summary struct {
	Committed int // including Duplicates
	// Duplicates were in the log already: from an earlier run, or an earlier attempt.
	Duplicates int
	// First and Last are the lowest and highest positions.
	First, Last uint64
}

func (s *Summary) add(e *client.Entry) {
	if !e.Committed() {
		return
	}
	s.Committed++
	if e.Result.Duplicate {
		s.Duplicates++
	}
	s.First = min(cmp.Or(s.First, e.Result.Position), e.Result.Position)
	s.Last = max(s.Last, e.Result.Position)
}

// MayHaveLeft reports whether this run or any other may have sent some of the job. No failure then
// shows that it has not committed, since a refusal speaks only of one attempt.
func (j *Job) MayHaveLeft() bool { return j.IDs != nil || j.Format == JSONLines }

// explain gives a failure its exit code, and says what to do next.
func (j *Job) explain(err error) error {
	switch {
	case err == nil, !j.sent:
		return err
	case client.HasReason(err, api.TooOld):
		return cli.WithCode(cli.ExitUnknown, fmt.Errorf("%w\n%s", err, "It may have committed long ago, so nothing behind it was written now."))
	case client.HasReason(err, api.Expired):
		return fmt.Errorf("%w\n%s", err, "A gateway's deadline counts from the time in each ID, and nothing behind this write was written now. "+
			"Even with the deadline off, only a new ID can pay it; a job that takes longer needs a gateway with no deadline.")
	case client.HasReason(err, api.Conflict) && j.Format.hasLines():
		return fmt.Errorf("%w\n%s", err, "Nothing behind it was written now. A repeat needs the same lines in the same order; another job needs its own name or IDs.")
	case client.HasReason(err, api.Conflict):
		return err
	case j.made != nil:
		return fmt.Errorf("%w\nWhat was sent may have committed, and the same command would be a new job. To finish this one, add:\n%s", cli.InDoubt(err), j.made.flags())
	}
	return fmt.Errorf("%w\n%s", cli.InDoubt(err), "What was sent may have committed. To finish, repeat the command; nothing will be written twice.")
}

func (j *Job) badInput(err error) error { return cli.Usagef("%s: %w", j.InputName, err) }

// entries gives IDs to the input's next writes, which follow so many others.
func (j *Job) entries(items []item, before int) ([]*client.Entry, error) {
	if !j.MayHaveLeft() {
		if err := j.makeName(); err != nil {
			return nil, err
		}
	}
	j.sent = true
	entries := make([]*client.Entry, len(items))
	for i, next := range items {
		j.remarkOn(next)
		if j.Format != JSONLines {
			next.id = j.IDs(uint64(before + i))
		}
		entries[i] = &client.Entry{ID: next.id, Payload: next.payload, Void: next.void, SkipIfTooLarge: true}
	}
	return entries, nil
}

// makeName fails if the name cannot be printed, since nobody could then finish the job.
func (j *Job) makeName() error {
	name, err := newName()
	if err == nil {
		_, err = fmt.Fprintln(j.Remarks, "a new job; to repeat it harmlessly, add", name.flags())
	}
	if err != nil {
		return fmt.Errorf("naming the job: %w", err)
	}
	j.IDs, j.made = name.ID, &name
	return nil
}
