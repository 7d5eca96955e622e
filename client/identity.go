package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

// pollWait is how long a client that was told no log waits for most of its
// endpoints to name one.
const pollWait = time.Second

// errSplit stops a client that was told no log.
var errSplit = fmt.Errorf("%w: the endpoints do not agree on one log; name the one that you mean by its ID", ErrUnreachable)

// strangerError comes from a validator of another log. That has neither stored
// nor judged anything, so it counts as unreachable.
type strangerError struct{ detail string }

func (e strangerError) Error() string      { return e.detail }
func (strangerError) Is(target error) bool { return target == ErrUnreachable }

func isStranger(err error) bool { return errors.As(err, new(strangerError)) }

// asStranger turns a validator's api.WrongLog into a strangerError.
func asStranger(err error) error {
	if answer, ok := errors.AsType[*api.Error](err); ok && answer.Reason == api.WrongLog {
		return strangerError{answer.Message}
	}
	return err
}

// Info asks a validator who it is. Its LogID is zero until the log is founded.
func (c *Client) Info(ctx context.Context) (info api.Info, err error) {
	err = c.data.ask(ctx, func(ctx context.Context, t Transport) (err error) {
		if info, err = t.Info(ctx); err != nil || info.LogID == (api.LogID{}) {
			return err
		}
		return c.learn(ctx, info)
	})
	return info, err
}

// Identity returns what a writer must know: the log's ID, epoch and signature scheme. Unlike Info,
// it asks only once in each epoch, and fails with an *EpochError if a write would.
func (c *Client) Identity(ctx context.Context) (api.Info, error) { return c.identity(ctx, c.Epoch()) }

// identity is Identity for a call in an epoch.
func (c *Client) identity(ctx context.Context, epoch uint64) (api.Info, error) {
	if info := c.learned(); info.Epoch == c.newestEpoch() {
		return info, c.checkEpoch(epoch, 0)
	}
	err := c.data.askInTime(ctx, func(ctx context.Context, t Transport) error {
		info, err := c.meet(ctx, t)
		if err != nil {
			return err
		}
		return c.checkEpoch(epoch, info.Epoch)
	})
	return c.learned(), err
}

// meet checks that a validator holds the client's log.
func (c *Client) meet(ctx context.Context, t Transport) (api.Info, error) {
	info, err := t.Info(ctx)
	if err != nil {
		return info, err
	}
	if info.LogID == (api.LogID{}) {
		return info, api.Errorf(api.CatchingUp, "validator %s has no log yet; a new cluster needs `weir found`", info.Validator)
	}
	return info, c.learn(ctx, info)
}

func (c *Client) learned() api.Info {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.info
}

func (c *Client) learn(ctx context.Context, info api.Info) error {
	log, err := c.chooseLog(ctx, info.LogID)
	if err != nil {
		return err
	}
	if err := checkLog(info, log); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// An old folder, or one that was restored by mistake, answers too. Its epoch must move no writer.
	if c.met = info.Epoch; info.Epoch == c.newest || !info.EpochUnconfirmed && !c.hasEnded(info.Epoch) {
		c.info, c.newest = info, info.Epoch
	}
	return nil
}

func (c *Client) lastMet() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.met
}

func checkLog(info api.Info, log api.LogID) error {
	if info.LogID != log {
		return strangerError{fmt.Sprintf("validator %s holds log %s, not %s", info.Validator, info.LogID, log)}
	}
	return nil
}

// logID is zero until the client has been told a log or has chosen one.
func (c *Client) logID() api.LogID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.log
}

// naming makes the requests under ctx name the client's log.
func (c *Client) naming(ctx context.Context) context.Context {
	return endpoint.WithLog(ctx, c.logID())
}

// chooseLog returns the client's log. A client that was told none does not take
// the word of the first validator that it has met, which may be a stranger.
func (c *Client) chooseLog(ctx context.Context, met api.LogID) (api.LogID, error) {
	log := c.logID()
	if log != (api.LogID{}) {
		return log, nil
	}
	if len(c.data.endpoints) > 1 {
		var err error
		if met, err = commonestLog(ctx, c.data.endpoints, min(pollWait, c.timeout/2)); err != nil {
			return log, err
		}
	}
	if api.IsDrill(met) {
		return log, strangerError{fmt.Sprintf("log %s is a restore drill, which only a client that names it may read", met)}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.log = cmp.Or(c.log, met)
	return c.log, nil
}

// commonestLog asks all endpoints at once. Once the wait is over, it makes do
// with the answers that it has.
func commonestLog(ctx context.Context, endpoints []Transport, wait time.Duration) (api.LogID, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan api.LogID, len(endpoints))
	for _, t := range endpoints {
		go func() {
			info, _ := t.Info(ctx) // a failure names no log
			answers <- info.LogID
		}()
	}
	var (
		votes  = map[api.LogID]int{}
		leader api.LogID
		tied   = true
		waited bool
	)
	timer := time.After(wait)
	for left := len(endpoints); left > 0 && votes[leader] <= len(endpoints)/2 && (tied || !waited); {
		select {
		case <-timer:
			waited = true
		case log := <-answers:
			if left--; log == (api.LogID{}) {
				continue
			}
			if votes[log]++; log == leader || votes[log] > votes[leader] {
				leader, tied = log, false
			} else if votes[log] == votes[leader] {
				tied = true
			}
		}
	}
	if len(votes) == 0 {
		return api.LogID{}, fmt.Errorf("%w: no endpoint names a log", ErrUnreachable)
	} else if tied {
		return api.LogID{}, errSplit
	}
	return leader, nil
}
