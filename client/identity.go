package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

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

// Info asks a validator who it is. That is only its own view, which may be old,
// and has a zero LogID while it holds no log. See Confirm.
func (c *Client) Info(ctx context.Context) (info api.Info, err error) {
	err = c.data.ask(ctx, func(ctx context.Context, t Transport) (err error) {
		if info, err = t.Info(ctx); err != nil || info.LogID == (api.LogID{}) || !c.namesLog() {
			return err
		}
		return c.learn(info)
	})
	return info, err
}

// Identity returns what a writer must know: the log's ID, epoch and signature scheme. Unlike Info,
// it asks only once in each epoch, and fails with an *EpochError if a write would.
func (c *Client) Identity(ctx context.Context) (api.Info, error) { return c.identity(ctx, c.Epoch()) }

// identity is Identity for a call in an epoch.
func (c *Client) identity(ctx context.Context, epoch uint64) (api.Info, error) {
	c.awaitProbes(ctx)
	if info := c.learned(); info.Epoch == c.newestEpoch() {
		return info, c.checkEpoch(epoch, 0)
	}
	err := c.data.ask(ctx, func(ctx context.Context, t Transport) error {
		info, err := c.meet(ctx, t)
		if err != nil {
			return err
		}
		return c.checkEpoch(epoch, info.Epoch)
	})
	return c.learned(), err
}

// awaitProbes lets the first probes tell who the cluster is.
func (c *Client) awaitProbes(ctx context.Context) {
	if c.namesLog() {
		c.data.Await(ctx)
	}
}

// meet checks that a validator holds the client's log.
func (c *Client) meet(ctx context.Context, t Transport) (api.Info, error) {
	if !c.namesLog() {
		return api.Info{}, ErrNoLogID
	}
	info, err := t.Info(ctx)
	if err != nil {
		return info, err
	}
	return info, c.learn(info)
}

func (c *Client) learned() api.Info {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.info
}

// checkLog fails unless a validator holds the client's log.
func (c *Client) checkLog(info api.Info) error {
	switch info.LogID {
	case api.LogID{}:
		return api.Errorf(api.CatchingUp, "validator %s has no log yet; a new cluster needs `weir found`", info.Validator)
	case c.log:
		return nil
	}
	return strangerError{fmt.Sprintf("validator %s holds log %s, not %s", info.Validator, info.LogID, c.log)}
}

func (c *Client) learn(info api.Info) error {
	if err := c.checkLog(info); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// An old folder, or one that was restored by mistake, answers too. Its epoch must move no writer.
	if c.met = info.Epoch; info.Epoch == c.newest || !info.EpochUnconfirmed && info.Follows(c.newest) && !c.descendsFrom(info.Epoch) {
		c.info, c.newest = info, info.Epoch
	}
	return nil
}

func (c *Client) lastMet() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.met
}

func (c *Client) namesLog() bool { return c.log != api.LogID{} }

// naming makes the requests under ctx name the client's log.
func (c *Client) naming(ctx context.Context) context.Context {
	return endpoint.WithLog(ctx, c.log)
}
