package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Start is where a reader goes on from.
type Start struct {
	From uint64
	// Epoch is the one in which the positions before From were read, or zero if
	// the reader has not said.
	Epoch uint64
	// Rewind goes back to the first position that a recovery has given out again,
	// where the reader would otherwise be stopped.
	Rewind bool
}

// InPresentEpoch moves the start into the log's present epoch, and tells the client.
func (s *Start) InPresentEpoch(ctx context.Context, c *client.Client, notes io.Writer) error {
	kept, err := c.KeptThrough(ctx, max(s.Epoch, 1))
	if err != nil {
		return err
	}
	if s.Epoch == 0 {
		info, err := c.Identity(ctx) // as KeptThrough has just learned it
		if err != nil {
			return err
		}
		kept, _ = info.KeptAlways()
	}
	now := c.Epoch()
	if s.Epoch > now {
		return Usagef("--epoch is %d, but the log is in epoch %d", s.Epoch, now)
	}
	if s.From > 0 && s.From-1 > kept {
		if !s.Rewind {
			return WithCode(ExitRecovered, s.lost(kept, now))
		}
		fmt.Fprintf(notes, "a restore or a forced recovery began epoch %d; going back from position %d to %d\n", now, s.From, kept+1)
		s.From = kept + 1
	}
	s.Epoch = now
	c.AcceptEpoch(now)
	return nil
}

func (s *Start) lost(kept, now uint64) error {
	text := fmt.Sprintf("a restore or a forced recovery began epoch %d, so positions from %d on may hold other records than before.\n"+
		"Undo what was read there, and go on with --from %[2]d --epoch %[1]d", now, kept+1)
	if s.Epoch == 0 {
		text += fmt.Sprintf("\nIf position %d dates from after the recovery, give --from %[1]d --epoch %d", s.From, now)
	}
	return errors.New(text)
}

// Follow visits the records that a filter picks as they commit, from a start on and up to
// a limit unless that is zero.
func Follow(ctx context.Context, c *client.Client, start Start, filter api.Filter, limit uint64, notes io.Writer, visit func(*api.Record) error) error {
	noteUndated := notingUndated(notes)
	visited := uint64(0)
	follow := func() error {
		for page, err := range c.TailFiltered(ctx, start.From, filter) {
			if err != nil {
				return err
			}
			noteUndated(&page)
			for i := range page.Records {
				visited++
				if err := visit(&page.Records[i]); err != nil || visited == limit {
					return err
				}
			}
			start.From = page.Next
		}
		return nil
	}
	for {
		// A tail outlasts any outage, so a wrong address has to show first.
		err := start.InPresentEpoch(ctx, c, notes)
		if err == nil {
			err = follow()
		}
		risen, ok := errors.AsType[*client.EpochError](err)
		if !ok {
			return err
		}
		c.AcceptEpoch(risen.Now) // start.Epoch keeps the old one
	}
}
