package client

import (
	"context"
	"errors"
	"fmt"
)

// firstEpoch is that of a log that has never been recovered.
const firstEpoch = 1

// EpochError says that an operator forced a recovery, which may have lost
// acknowledged writes and given their positions to others. Calls fail with it
// until the caller has put its records right, with the help of KeptThrough, and
// calls AcceptEpoch.
type EpochError struct {
	Known, Now uint64
}

func (e *EpochError) Error() string {
	return fmt.Sprintf("the log's epoch rose from %d to %d: a forced recovery may have lost acknowledged writes", e.Known, e.Now)
}

// Epoch returns the epoch that the caller is taken to know, or zero before the
// first answer. A reader should store it with its position.
func (c *Client) Epoch() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.accepted
}

// AcceptEpoch tells the client that the caller's positions belong to this epoch,
// and so lets it go on after an EpochError.
func (c *Client) AcceptEpoch(epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.accepted = max(c.accepted, epoch)
	c.newest = max(c.newest, epoch)
	c.toldEpoch = c.toldEpoch || epoch != 0
}

// KeptThrough returns the last position that still holds the record that it held
// in an earlier epoch, such as an EpochError's Known. A reader undoes what it read
// past that position, and a gateway sends again what committed past it. It is
// zero if the log cannot tell, and math.MaxUint64 for the present epoch.
func (c *Client) KeptThrough(ctx context.Context, epoch uint64) (position uint64, err error) {
	err = c.data.ask(ctx, func(ctx context.Context, t Transport) error {
		if err := c.identify(ctx, t); err != nil && !errors.As(err, new(*EpochError)) {
			return err
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.info.Epoch < c.newest {
			return endedEpoch(c.info.Epoch)
		}
		position, _ = c.info.KeptSince(epoch)
		return nil
	})
	return position, err
}

func endedEpoch(epoch uint64) error {
	return fmt.Errorf("the validator is still in epoch %d, which a forced recovery ended", epoch)
}

// answeredIn returns the epoch of an answer from t, given the newest that was known before
// the request. A proxy may drop the headers that state the epoch and name the log, so an answer
// with no epoch, or a higher one, counts only once the endpoint has said whose it is.
func (c *Client) answeredIn(ctx context.Context, t Transport, before, stated uint64) (uint64, error) {
	if stated != 0 && stated <= before {
		return stated, nil
	}
	info, err := t.Info(ctx)
	if err == nil {
		err = checkLog(info, c.logID())
	}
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

// checkEpoch takes the epoch of an answer, which is zero if it stated none.
func (c *Client) checkEpoch(epoch uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.accepted == 0 {
		c.accepted = epoch
	}
	c.newest = max(c.newest, epoch)
	switch {
	case c.newest > c.accepted:
		return &EpochError{Known: c.accepted, Now: c.newest}
	case epoch != 0 && epoch < c.newest:
		return endedEpoch(epoch)
	}
	return nil
}

func (c *Client) newestEpoch() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest
}

// checkStart stops a reader that resumes at a position without saying in which
// epoch it read the ones before, if a recovery has given any of those out again.
// The client must know the log's identity.
func (c *Client) checkStart(from uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept, _ := c.info.KeptSince(firstEpoch)
	if c.toldEpoch || from == 0 || from-1 <= max(kept, c.readThrough) {
		return nil
	}
	return &EpochError{Known: firstEpoch, Now: c.info.Epoch}
}

// noteRead lets a reader that checkStart has passed go on from where it got to.
func (c *Client) noteRead(position uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readThrough = max(c.readThrough, position)
}
