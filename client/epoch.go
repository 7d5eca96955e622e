package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
)

// firstEpoch is that of a log that has never been recovered.
const firstEpoch = 1

// EpochError says that an operator forced a recovery, which may have lost
// acknowledged writes and given their positions to others. Calls fail with it
// until the caller has put its records right, with the help of KeptThrough, and
// calls AcceptEpoch. A call that began before that fails all the same.
type EpochError struct {
	Known, Now uint64
}

func (e *EpochError) Error() string {
	return fmt.Sprintf("the log's epoch rose from %d to %d: a forced recovery may have lost acknowledged writes", e.Known, e.Now)
}

// Epoch returns the epoch in which a call would begin now, or zero before the first answer.
// Another goroutine may raise it, so store the Epoch of an entry, record or page with its position.
func (c *Client) Epoch() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.accepted
}

// AcceptEpoch lets later calls begin in this epoch, after an EpochError. Calls that
// are under way keep theirs. If only writers have had the error, a reader that names
// no epoch still gets it, should it start past what the recovery kept.
func (c *Client) AcceptEpoch(epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.accepted = max(c.accepted, epoch)
	c.newest = max(c.newest, epoch)
	c.named = c.named || epoch != 0
	if c.toldReaders >= epoch || c.toldOthers < epoch {
		c.readers = max(c.readers, epoch)
	}
}

// tell notes, in one of the client's marks, an EpochError that a call is about to return.
func (c *Client) tell(mark *uint64, err error) error {
	if risen, ok := errors.AsType[*EpochError](err); ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		*mark = max(*mark, risen.Now)
	}
	return err
}

// KeptThrough returns the last position that still holds the record that it held
// in an earlier epoch, such as an EpochError's Known. A reader undoes what it read
// past that position, and a gateway sends again what committed past it. It is
// zero if the log cannot tell, and math.MaxUint64 for the present epoch.
func (c *Client) KeptThrough(ctx context.Context, epoch uint64) (position uint64, err error) {
	err = c.data.ask(ctx, func(ctx context.Context, t Transport) error {
		if err := c.identify(ctx, t, 0); err != nil && !errors.As(err, new(*EpochError)) {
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

// checkEpoch takes the epoch of an answer, which is zero if it stated none, to a call that
// belongs to an epoch. One that has none yet, as zero says, takes the accepted one.
func (c *Client) checkEpoch(call, answer uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.accepted = cmp.Or(c.accepted, answer)
	c.newest = max(c.newest, answer)
	switch call = cmp.Or(call, c.accepted); {
	case c.newest > call:
		return &EpochError{Known: call, Now: c.newest}
	case answer != 0 && answer < call:
		return endedEpoch(answer)
	}
	return nil
}

func (c *Client) newestEpoch() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest
}

// checkWriter stops a writer that has never said which epoch it knows, if the log has had a
// recovery. That may have lost what the program wrote before it last started.
func (c *Client) checkWriter() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.named || c.info.Epoch <= firstEpoch {
		return nil
	}
	return &EpochError{Known: firstEpoch, Now: c.info.Epoch}
}

// reading is the epochs of one read or tail, which it fixes when it begins.
type reading struct {
	// epoch is the only one whose answers count. It is zero until the client knows one.
	epoch uint64
	// since is the one in which the positions before the start were read, or zero if that may be any.
	since uint64
	// told is the client's mark for this kind of reader.
	told *uint64
}

// beginReading takes the epoch that the reader has named, or zero.
func (c *Client) beginReading(named uint64) reading {
	if named != 0 {
		return reading{epoch: named, since: named, told: &c.toldOthers}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return reading{epoch: c.accepted, since: c.readers, told: &c.toldReaders}
}

// checkStart stops a reader if a recovery has given out again a position before its start.
// The client must have learned the log's identity in the reader's epoch.
func (c *Client) checkStart(r reading, from uint64) error {
	info := c.learned()
	kept, since := info.KeptAlways()
	if r.since != 0 {
		since = r.since
		kept, _ = info.KeptSince(since)
	}
	if since < r.epoch && from > 0 && from-1 > kept {
		return &EpochError{Known: since, Now: info.Epoch}
	}
	return nil
}
