package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/api"
)

// EpochError says that the log has begun a new epoch, as a restore does. That may
// have lost acknowledged writes, and given their positions to others.
//
// A writer's calls fail with it until the caller has put its records right, with the help
// of KeptThrough, and calls AcceptEpoch. A call that began before that fails all the same.
//
// A reader gets it only if a record that it has read may be gone.
type EpochError struct {
	Known, Now uint64
	// Resume is set for a reader that named its start. It undoes what it has read
	// after Resume.Position, and goes on from this cursor.
	Resume api.Cursor
}

func (e *EpochError) Error() string {
	text := fmt.Sprintf("the log has gone from epoch %d to epoch %d, which may have lost acknowledged writes", e.Known, e.Now)
	if !e.Resume.IsZero() {
		text += fmt.Sprintf("; undo what was read after position %d, and go on from the cursor %s", e.Resume.Position, e.Resume)
	}
	return text
}

// Epoch returns the epoch in which a write would begin now. Another goroutine
// may change it, so store the Epoch of an entry with its position.
func (c *Client) Epoch() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.accepted
}

// AcceptEpoch lets later writes begin in the epoch that an EpochError has given as Now.
// Calls that are under way keep theirs. It means nothing to readers.
func (c *Client) AcceptEpoch(epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case epoch == 0 || epoch == c.accepted:
	case !c.hasEnded(epoch):
		c.accepted, c.newest = epoch, epoch
	case c.accepted != c.newest: // so the next error goes on from what the caller has handled
		c.accepted = epoch
	}
}

// hasEnded reports whether the newest epoch is known to be later than another.
func (c *Client) hasEnded(epoch uint64) bool {
	return epoch != c.newest && (api.EpochPrecedes(epoch, c.newest) || c.descendsFrom(epoch))
}

// descendsFrom reports whether an epoch is known to be the newest, or one of its ancestors.
func (c *Client) descendsFrom(epoch uint64) bool {
	_, descends := c.info.KeptSince(epoch)
	return descends && c.info.Epoch == c.newest
}

// KeptThrough returns the last position that still holds the record that it held in
// another epoch, such as an EpochError's Known. A gateway sends again what committed past
// it. It is zero if the log cannot tell, as after a growth, and math.MaxUint64 for the present epoch.
func (c *Client) KeptThrough(ctx context.Context, epoch uint64) (position uint64, err error) {
	err = c.data.ask(ctx, func(ctx context.Context, t Transport) error {
		info, err := c.meet(ctx, t)
		if newest := c.newestEpoch(); err == nil && info.Epoch != newest {
			err = otherEpoch(info.Epoch, newest)
		}
		if err == nil && !info.GrownSince(epoch) {
			position, _ = info.KeptSince(epoch)
		}
		return err
	})
	return position, err
}

func otherEpoch(epoch, own uint64) error {
	if api.EpochPrecedes(own, epoch) {
		return fmt.Errorf("the validator is in epoch %d, which %w", epoch, ErrEpochNotWorking)
	}
	return fmt.Errorf("the validator is in epoch %d, which %w; writers never go back from epoch %d, "+
		"so if that was given up, run `weir vouch --after %[3]d` on the cluster that is meant", epoch, ErrEpochNotWorking, own)
}

// answeredIn returns the epoch of an answer from t, given the one that was expected before
// the request. A proxy may drop the headers that state the epoch and name the log, so an answer
// with no epoch, or another, counts only once the endpoint has said whose it is.
func (c *Client) answeredIn(ctx context.Context, t Transport, before, stated uint64) (uint64, error) {
	if stated != 0 && stated == before {
		return stated, nil
	}
	info, err := c.meet(ctx, t)
	switch {
	case err != nil:
		return 0, fmt.Errorf("cannot tell the epoch of an answer: %w", err)
	case stated != 0:
		return stated, nil
	case info.Epoch != before:
		return info.Epoch, errors.New("the answer states no epoch, and the log's has changed")
	}
	return before, nil
}

// checkEpoch takes the epoch of an answer, which is zero if it stated none, to a writer's call.
func (c *Client) checkEpoch(call, answer uint64) error {
	switch newest := c.newestEpoch(); {
	case newest != call:
		return &EpochError{Known: call, Now: newest}
	case answer != 0 && answer != call:
		return otherEpoch(answer, call)
	}
	return nil
}

func (c *Client) newestEpoch() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest
}
