package bulk

import (
	"context"
	"io"
	"iter"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/operator/cli"
)

// What a job holds in memory is two lots of chunks, whatever the input's size.
const (
	chunkWrites = 512
	chunkBytes  = 512 << 10
	// A job makes one call at a time, of all the chunks that are ready. The more
	// it may have, the less time its pipeline spends filling and emptying.
	chunksAhead = 64
)

// signalWait holds back a pipe's end, which would finish the job. Ctrl-C also kills
// what writes to the pipe, and the end may be seen before the signal.
const signalWait = 100 * time.Millisecond

// chunk is some of the input's writes, and the error that follows them, if any.
type chunk struct {
	items []item
	bytes int
	err   error
}

// readerFunc makes a function an io.Reader.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// seekable returns nil for an input that can be read only once.
func seekable(input io.Reader) io.ReadSeeker {
	seeker, ok := input.(io.ReadSeeker)
	if !ok || cli.IsTerminal(input) {
		return nil
	}
	if _, err := seeker.Seek(0, io.SeekCurrent); err != nil {
		return nil
	}
	return seeker
}

// items is the Format's, but ends with an error at a write for which the job has no room.
func (j *Job) items(input io.Reader) iter.Seq2[item, error] {
	return func(yield func(item, error) bool) {
		count := 0
		for next, err := range j.Format.items(input, j.pipe) {
			if count++; err == nil && j.Room > 0 && count > j.Room {
				err = errSpills(j.Room)
			}
			if !yield(next, err) || err != nil {
				return
			}
		}
	}
}

// CheckWhole refuses to take one payload from a pipe. Half of it would look just like all of it, and could not be taken back.
func CheckWhole(input io.Reader) error {
	if seekable(input) == nil && !cli.IsTerminal(input) {
		return errWholePipe
	}
	return nil
}

// check reads a file through, so that a bad line stops the job before anything is sent.
func (j *Job) check(ctx context.Context) error {
	file := seekable(j.Input)
	if j.pipe = file == nil; j.pipe {
		return nil
	}
	steady := newSteadyFile(file)
	j.Input = steady
	for _, err := range j.items(steady) {
		if err != nil {
			return j.badInput(err)
		}
		if j.writes++; ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return steady.rewind()
}

// read cuts the input into chunks, and closes the channel at its end. It hands over what it
// has before each read, so that a line never waits for a slow pipe to fill its chunk.
func (j *Job) read(ctx context.Context, chunks chan<- chunk) {
	var current chunk
	flush := func() {
		if len(current.items) > 0 || current.err != nil {
			select {
			case chunks <- current:
			case <-ctx.Done():
			}
			current = chunk{}
		}
	}
	input := readerFunc(func(p []byte) (int, error) {
		flush()
		n, err := j.Input.Read(p)
		if j.pipe && err != nil {
			pause.For(ctx, signalWait)
		}
		return n, err
	})
	for next, err := range j.items(input) {
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			current.err = j.badInput(err)
			break
		}
		current.items = append(current.items, next)
		if current.bytes += len(next.payload); len(current.items) == chunkWrites || current.bytes >= chunkBytes {
			flush()
		}
	}
	if flush(); ctx.Err() == nil {
		close(chunks)
	}
}

// absorb adds the chunks that are ready. An error is in the last.
func (c *chunk) absorb(ready <-chan chunk) {
	for range len(ready) {
		next := <-ready
		c.items, c.err = append(c.items, next.items...), next.err
	}
}
