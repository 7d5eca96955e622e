package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/operator/cli"
)

// What a job holds in memory is a few chunks, whatever the input's size.
const (
	chunkWrites    = 512
	chunkBytes     = 512 << 10
	chunksInFlight = 16
	// An ordered job makes one call at a time, of all the chunks that are ready. The
	// more it may have, the less time its pipeline spends filling and emptying.
	chunksInOrder = 64
)

// chunk is the writes of one call to the gateway.
type chunk struct {
	items   []item
	bytes   int
	entries []*client.Entry
	err     error // of the input after the items, and then of the call
	done    chan struct{}
}

// pump sends the input and reports the results. After a failure it starts
// nothing new, and lets what is under way finish.
func (j *Job) pump(ctx context.Context) (summary Summary, err error) {
	writing, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	reading, stopReading := context.WithCancel(writing)
	defer stopReading()

	var reported atomic.Int64
	began := time.Now()
	defer cli.Progress(j.Notes, func() string { return j.describe(int(reported.Load()), time.Since(began)) })()

	// The reader is left behind if it is blocked on a pipe, so it touches only its channel.
	chunks, launched := make(chan *chunk), make(chan *chunk, chunksInFlight-1)
	if j.Ordered {
		chunks = make(chan *chunk, chunksInOrder)
	}
	go j.read(reading, chunks)
	go j.launch(reading, writing, chunks, launched, stopReading)
	for c := range launched {
		j.await(c, giveUp)
		err = cmp.Or(err, c.err)
		for i, entry := range c.entries {
			summary.add(c.items[i].line, entry)
			err = cmp.Or(err, j.report(c.items[i].line, entry))
		}
		if reported.Store(int64(summary.Committed)); err != nil {
			stopReading()
		}
	}
	if errors.Is(err, context.Canceled) && ctx.Err() == nil && writing.Err() != nil { // it gave up, and nobody interrupted it
		err = cli.WithCode(cli.ExitTryLater, context.Cause(writing))
	}
	return summary, err
}

func (s *Summary) add(line int, e *client.Entry) {
	if forgotten(e) {
		s.TooOld, s.firstTooOld = s.TooOld+1, cmp.Or(s.firstTooOld, line)
	}
	if tooLarge(e) {
		s.TooLarge, s.firstTooLarge = s.TooLarge+1, cmp.Or(s.firstTooLarge, line)
	}
	if e.MayHaveCommitted() {
		s.InDoubt++
	}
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

// readerFunc lets the pump act before each read of the input.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// read cuts the input into chunks. It hands over what it has before each read,
// so that a line never waits for a slow pipe to fill its chunk.
func (j *Job) read(ctx context.Context, chunks chan<- *chunk) {
	current := new(chunk)
	flush := func() {
		if len(current.items) > 0 || current.err != nil {
			select {
			case chunks <- current:
			case <-ctx.Done():
			}
			current = new(chunk)
		}
	}
	var input io.Reader = readerFunc(func(p []byte) (int, error) {
		flush()
		return j.Input.Read(p)
	})
	for next, err := range j.Format.items(input, j.file == nil) {
		if j.file == nil && j.Format == Whole { // no line break shows that it is complete
			j.inputEnded = time.Now()
			pause.For(ctx, j.SignalWait)
		}
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			flush()
			current.err = j.badInput(err)
			break
		}
		current.items = append(current.items, next)
		if current.bytes += len(next.payload); len(current.items) == chunkWrites || current.bytes >= chunkBytes {
			flush()
		}
	}
	if flush(); ctx.Err() == nil {
		j.inputEnded = cmp.Or(j.inputEnded, time.Now())
		close(chunks)
	}
}

// launch gives each chunk its IDs and starts its call.
func (j *Job) launch(reading, writing context.Context, chunks <-chan *chunk, launched chan<- *chunk, stop func()) {
	defer close(launched)
	fail := func(err error) {
		c := &chunk{err: err, done: make(chan struct{})}
		close(c.done)
		launched <- c
	}
	for sent := uint64(0); ; {
		var (
			c        *chunk
			inputErr error // that follows c
		)
		select {
		case c = <-chunks:
		case <-reading.Done():
		}
		switch {
		case reading.Err() != nil:
			fail(context.Cause(reading)) // after the failure that caused it, if there is one
			return
		case c == nil:
			return
		case c.err == nil:
			if j.Ordered && sent > 0 {
				inputErr = c.absorb(chunks)
			}
			c.entries, c.err = j.entries(reading, c.items, sent)
		}
		if c.err != nil {
			fail(c.err)
			return
		}
		sent += uint64(len(c.items))
		c.done = make(chan struct{})
		launched <- c
		go func() {
			defer close(c.done)
			if c.err = j.write(writing, c); c.err != nil {
				stop()
			}
		}()
		// The first chunk goes alone, so that a wrong key or input fails small.
		if j.Ordered || sent == uint64(len(c.items)) {
			<-c.done
		}
		if inputErr != nil {
			fail(inputErr)
			return
		}
	}
}

// absorb adds the items of the chunks that are ready, and returns the input's error if it meets one.
func (c *chunk) absorb(ready <-chan *chunk) error {
	for range len(ready) {
		next := <-ready
		if c.items = append(c.items, next.items...); next.err != nil {
			return next.err
		}
	}
	return nil
}

func (j *Job) call(ctx context.Context, entries []*client.Entry) error {
	switch {
	case j.Ordered && j.Patience == 0:
		return j.Gateway.TryWriteOrdered(ctx, entries...)
	case j.Ordered:
		return j.Gateway.WriteOrdered(ctx, entries...)
	case j.Patience == 0:
		return j.Gateway.TryWrite(ctx, entries...)
	}
	return j.writePastTooLarge(ctx, entries)
}

func (j *Job) write(ctx context.Context, c *chunk) error {
	if j.run != nil {
		if err := j.run.sync(); err != nil {
			c.entries = nil // none was tried
			return err
		}
	}
	err := j.callPastTooOld(ctx, c.entries)
	var failure *client.WriteError
	if !errors.As(err, &failure) || j.Format == Whole {
		return err
	}
	for i, entry := range c.entries {
		if entry.ID == failure.ID && !entry.Committed() {
			return fmt.Errorf("%s: line %d: %w", j.InputName, c.items[i].line, err)
		}
	}
	return err
}

// await waits for a chunk, and gives up on the job if nothing at all commits for too long.
func (j *Job) await(c *chunk, giveUp context.CancelCauseFunc) {
	since := time.Now()
	if j.settled() == 0 {
		since = since.Add(-j.waited)
	}
	for count := j.settled(); j.Patience > 0; {
		select {
		case <-c.done:
			return
		case <-time.After(max(j.Patience/20, time.Millisecond)):
		}
		if now := j.settled(); now != count {
			count, since = now, time.Now()
		} else if time.Since(since) >= j.Patience {
			giveUp(fmt.Errorf("nothing committed for %v", j.Patience))
			break
		}
	}
	<-c.done
}

// settled counts the final answers, of which a late rerun may get many that are too old, and then look each up.
func (j *Job) settled() uint64 {
	stats := j.Gateway.Stats()
	return stats.Committed + stats.Invalid + j.lookedUp.Load()
}

func (j *Job) describe(committed int, elapsed time.Duration) string {
	text := cli.Number(committed)
	if j.fingerprint.Lines > 0 {
		text += " of " + cli.Number(j.fingerprint.Lines)
	}
	text += fmt.Sprintf(" committed, %s a second", cli.Number(float64(committed)/elapsed.Seconds()))
	stats := j.Gateway.Stats()
	if stats.Pace > 0 {
		text += "; paced at " + humanize.CommafWithDigits(stats.Pace, 1)
	}
	if setbacks := stats.Refused + stats.Unknown; setbacks > 0 {
		text += fmt.Sprintf("; %s retried, last for %s", cli.Number(setbacks), stats.LastSetback.Reason)
	}
	return text
}
