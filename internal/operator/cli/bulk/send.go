package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// sender writes a job's chunks, one ordered call at a time.
type sender struct {
	*Job
	began   time.Time
	summary Summary
	// committed runs ahead of the summary during a call.
	committed atomic.Int64
}

// send writes the input and reports the results, up to the first failure.
func (j *Job) send(ctx context.Context) (Summary, error) {
	if err := j.check(ctx); err != nil {
		return Summary{}, err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s := &sender{Job: j, began: time.Now()}
	defer cli.Progress(j.Remarks, s.describe)()

	// The reader is left behind if it is blocked on a pipe, so it changes only its channel.
	chunks := make(chan chunk, chunksAhead)
	go j.read(ctx, chunks)
	for {
		select {
		case <-ctx.Done():
			return s.summary, ctx.Err()
		case c, more := <-chunks:
			if !more {
				return s.summary, nil
			}
			if s.summary.Committed > 0 { // the first chunk goes alone, so that a wrong key fails small
				c.absorb(chunks)
			}
			if err := cmp.Or(s.write(ctx, c.items), c.err); err != nil {
				return s.summary, err
			}
		}
	}
}

func (s *sender) write(ctx context.Context, items []item) error {
	if len(items) == 0 || ctx.Err() != nil { // after which the reader may have dropped a chunk
		return ctx.Err()
	}
	entries, err := s.entries(items, s.summary.Committed)
	if err != nil {
		return err
	}
	err = s.call(ctx, entries)
	if failed := slices.IndexFunc(entries, func(e *client.Entry) bool { return !e.Committed() }); failed >= 0 && s.Format.hasLines() {
		err = fmt.Errorf("%s: line %d: %w", s.InputName, items[failed].line, err)
	}
	for i, entry := range entries {
		s.summary.add(entry)
		err = cmp.Or(err, s.report(items[i].line, entry))
	}
	return err
}

// call gives up once nothing has committed for the job's Patience.
func (s *sender) call(ctx context.Context, entries []*client.Entry) error {
	write, onCommit := s.Gateway.TryWriteOrdered, func(*client.Entry) { s.committed.Add(1) }
	if s.Patience > 0 {
		var giveUp context.CancelCauseFunc
		ctx, giveUp = context.WithCancelCause(ctx)
		defer giveUp(nil)
		idle := time.AfterFunc(s.Patience-s.waited, func() { giveUp(fmt.Errorf("%w for %v", errNothingCommitted, s.Patience)) })
		defer idle.Stop()
		s.waited = 0
		write, onCommit = s.Gateway.WriteOrdered, func(*client.Entry) {
			s.committed.Add(1)
			idle.Reset(s.Patience)
		}
	}
	for _, e := range entries {
		e.OnCommit = onCommit
	}
	return write(ctx, entries...)
}

var errNothingCommitted = errors.New("nothing committed")

func (s *sender) describe() string {
	committed := s.committed.Load()
	text := cli.Number(committed)
	if s.writes > 0 {
		text += " of " + cli.Number(s.writes)
	}
	text += fmt.Sprintf(" committed, %s a second", cli.Number(float64(committed)/time.Since(s.began).Seconds()))
	stats := s.Gateway.Stats()
	if stats.Pace > 0 {
		text += "; paced at " + humanize.CommafWithDigits(stats.Pace, 1)
	}
	if setbacks := stats.Refused + stats.Unknown; setbacks > 0 {
		text += fmt.Sprintf("; %s retried, last for %s", cli.Number(setbacks), stats.LastSetback.Reason)
	}
	return text
}
