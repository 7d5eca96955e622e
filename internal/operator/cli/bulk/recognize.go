package bulk

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"io"
	"os"
	"slices"

	"github.com/weirlog/weir/internal/operator/cli"
)

// comparison finds the unfinished run that an input repeats. A run that read a
// file is repeated by exactly the same lines. One that read a pipe is repeated by
// an input that begins with every line that it may have sent.
type comparison struct {
	open   []*note // those that the lines so far leave possible
	match  *note
	lines  int
	digest hash.Hash
}

func newComparison(notes []*note) *comparison {
	return &comparison{open: slices.Clone(notes), digest: sha256.New()}
}

// add takes the input's next line. A later match replaces an earlier, shorter one.
func (c *comparison) add(h lineHash) {
	at := c.lines
	c.lines++
	c.digest.Write(binary.BigEndian.AppendUint64(nil, uint64(h)))
	c.open = slices.DeleteFunc(c.open, func(n *note) bool {
		switch {
		case at < len(n.sent) && n.sent[at] != h:
			return true
		case n.Digest != "":
			return c.lines > n.Lines
		case n.sent == nil && n.reach.Lines > 0: // from beginsWith
			if c.lines == n.reach.Lines && c.sum() == n.reach {
				c.match = n
			}
			return c.lines >= n.reach.Lines
		case c.lines == len(n.sent):
			c.match = n
		}
		return c.lines >= len(n.sent)
	})
}

// sum describes the lines so far.
func (c *comparison) sum() fingerprint {
	return fingerprint{Lines: c.lines, Digest: hex.EncodeToString(c.digest.Sum(nil))}
}

// end takes the end of the input.
func (c *comparison) end() fingerprint {
	whole := c.sum()
	for _, n := range c.open {
		if n.fingerprint == whole && (c.match == nil || len(n.sent) >= len(c.match.sent)) {
			c.match = n
		}
	}
	return whole
}

// recognize returns the run among notes that the input repeats, or nil. It reads
// a file through, so that a bad line stops the job before it has written anything.
func (j *Job) recognize(ctx context.Context, notes []*note) (*note, error) {
	c := newComparison(notes)
	if j.file == nil {
		return j.recognizePipe(ctx, c)
	}
	err := j.scanFile(ctx, func(next item) error {
		c.add(hashOf(next.payload))
		return nil
	})
	j.fingerprint = c.end()
	return c.match, err
}

// beginsWith reports whether the input begins with the lines that a fingerprint describes.
func (j *Job) beginsWith(ctx context.Context, lines fingerprint) (bool, error) {
	if lines.Lines == 0 || lines == j.fingerprint {
		return true, nil
	}
	match, err := j.recognize(ctx, []*note{{reach: lines}})
	return match != nil, err
}

// recognizePipe reads only as far as it must, and holds what it has read in a file.
func (j *Job) recognizePipe(ctx context.Context, c *comparison) (*note, error) {
	if len(c.open) == 0 {
		return nil, nil
	}
	held, err := os.CreateTemp(string(j.folder()), "held-")
	if err != nil {
		return nil, cannotKeepNotes(err)
	}
	os.Remove(held.Name())
	j.held = append(j.held, held)

	// The reader is left behind if it is blocked on the pipe.
	pipe, done := j.Input, make(chan error, 1)
	go func() {
		for next, err := range j.Format.items(io.TeeReader(pipe, held), true) {
			if err != nil {
				done <- j.badInput(err)
				return
			}
			if c.add(hashOf(next.payload)); len(c.open) == 0 {
				done <- nil
				return
			}
		}
		c.end()
		pipe = io.LimitReader(pipe, 0) // a terminal would go on after its Ctrl-D
		done <- nil
	}()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-done:
		if err == nil {
			_, err = held.Seek(0, io.SeekStart)
		}
		j.Input = io.MultiReader(held, pipe)
		return c.match, err
	}
}

// seekable returns nil for a pipe or a terminal.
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

// scanFile visits every write of a file, and then rewinds it.
func (j *Job) scanFile(ctx context.Context, visit func(item) error) error {
	for next, err := range j.Format.items(j.Input, false) {
		if err != nil {
			return j.badInput(err)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := visit(next); err != nil {
			return err
		}
	}
	return j.file.rewind()
}
