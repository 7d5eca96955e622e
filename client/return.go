package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/weirlog/weir/api"
)

// meetForWriter is meet, but it also follows the log back to an epoch that had ended, as when a restore is given up.
// A validator or a whole cluster that was left behind shows such an epoch too. So a leader must confirm it,
// and the writers' own must be gone from every address.
func (c *Client) meetForWriter(ctx context.Context, t Transport) (api.Info, error) {
	info, err := c.meet(ctx, t)
	c.mu.Lock()
	from, ended := c.newest, c.hasEnded(info.Epoch)
	c.mu.Unlock()
	if err != nil || !ended || !c.confirms(ctx, t, info) {
		return info, err
	}
	if err := c.checkGone(ctx, from); err != nil {
		return info, fmt.Errorf("%w; writers go back to it only once every endpoint answers, and none in epoch %d: %s", otherEpoch(info.Epoch), from, err.Error())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest == from { // or else the answer may be older than what the client knows
		c.info, c.newest = info, info.Epoch
	}
	return info, nil
}

// confirms reports whether the epoch that a validator has shown takes writes. One of release 0.5.0
// can only give its word that it has a leader. One of 0.4.0, which has no level, cannot even do that.
func (c *Client) confirms(ctx context.Context, t Transport, shown api.Info) bool {
	if shown.EpochUnconfirmed || shown.Level == 0 {
		return false
	}
	info, err := confirmInfo(ctx, t)
	return err == nil && !info.EpochUnconfirmed && info.LogID == c.log && info.Epoch == shown.Epoch
}

// checkGone fails unless every address answers, and none in an epoch. One that is out of reach may yet come back in it.
func (c *Client) checkGone(ctx context.Context, epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout/2)
	defer cancel()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var asking sync.WaitGroup
	for turn := range c.data.Round(ctx, false) {
		asking.Go(func() {
			if info, err := turn.Endpoint.Info(ctx); err != nil {
				fail(err)
			} else if info.LogID == c.log && info.Epoch == epoch {
				fail(errors.New(turn.Key + " is still in it"))
			}
		})
	}
	asking.Wait()
	return context.Cause(ctx)
}
