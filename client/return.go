package client

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/api"
)

// meetForWriter is meet, but it also follows the log back to an epoch that had ended, as when a restore is given up.
// A validator that was left behind shows such an epoch too, so a leader must confirm it, and none the writers' own.
func (c *Client) meetForWriter(ctx context.Context, t Transport) (api.Info, error) {
	info, err := c.meet(ctx, t)
	c.mu.Lock()
	from, ended := c.newest, c.hasEnded(info.Epoch)
	c.mu.Unlock()
	if err != nil || !ended || info.EpochUnconfirmed || info.Level == 0 { // release 0.4.0 does not say whether it has a leader
		return info, err
	}
	if !c.confirms(ctx, t, info.Epoch) || c.anyConfirms(ctx, from) || ctx.Err() != nil {
		return info, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest == from { // or else the answer may be older than what the client knows
		c.info, c.newest = info, info.Epoch
	}
	return info, nil
}

// confirms takes an older validator's word that it has a leader. A newer one gives a Confirmed answer or none.
func (c *Client) confirms(ctx context.Context, t Transport, epoch uint64) bool {
	info, err := confirmInfo(ctx, t)
	return err == nil && !info.EpochUnconfirmed && info.LogID == c.log && info.Epoch == epoch
}

// anyConfirms asks every endpoint at once.
func (c *Client) anyConfirms(ctx context.Context, epoch uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, c.timeout/2)
	defer cancel()
	var asking sync.WaitGroup
	var confirmed atomic.Bool
	for turn := range c.data.Round(ctx, false) {
		asking.Go(func() {
			if c.confirms(ctx, turn.Endpoint, epoch) {
				confirmed.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	return confirmed.Load()
}
