package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Follow visits the records that a query picks as they commit, up to a limit unless that is zero. With
// rewind, it goes back to the first position that a new epoch has given out again, where it would otherwise fail.
func Follow(ctx context.Context, c *client.Client, source Source, query client.Query, rewind bool, limit uint64, notes io.Writer, visit func(*api.Record) error) error {
	noteUndated := notingUndated(notes)
	// A tail outlasts any outage, so a wrong address has to show first.
	if _, err := c.Info(ctx); err != nil {
		return err
	}
	visited := uint64(0)
	return Resuming(query, rewind, notes, func(query client.Query) error {
		for page, err := range source.Follow(ctx, query) {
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
		}
		return nil
	})
}

// Resuming runs a read. If a new epoch has undone records before its place, it says how to
// go on, or with rewind runs it again from the last record that was kept.
func Resuming(query client.Query, rewind bool, notes io.Writer, read func(client.Query) error) error {
	for {
		err := read(query)
		lost, ok := errors.AsType[*client.EpochError](err)
		if !ok || lost.Resume.IsZero() {
			return err
		}
		text := fmt.Sprintf("the log is now in epoch %d, so positions from %d on may hold other records than in epoch %d", lost.Now, lost.Resume.Position+1, lost.Known)
		if rewind {
			fmt.Fprintf(notes, "%s; going back to there\n", text)
			query = client.Query{Cursor: lost.Resume, Filter: query.Filter}
			continue
		}
		text += ".\nUndo what was read there, and go on with --cursor " + lost.Resume.String()
		if query.Cursor.IsZero() && query.Epoch == 0 && query.From > lost.Resume.Position+1 {
			text += fmt.Sprintf("\nIf position %d is one of the present epoch, add --epoch %d", query.From, lost.Now)
		}
		return WithCode(ExitRecovered, errors.New(text))
	}
}

// InPresentEpoch runs a gateway's call in whatever epoch the log is in, for a command that keeps no positions.
func InPresentEpoch[T any](c *client.Client, call func() (T, error)) (T, error) {
	result, err := call()
	if moved, ok := errors.AsType[*client.EpochError](err); ok {
		c.AcceptEpoch(moved.Now)
		return call()
	}
	return result, err
}
