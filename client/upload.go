package client

import (
	"context"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint"
)

// A large write may get the time that it needs at thinLineRate, in bytes a second.
// A validator would not wait for the largest at a lower rate.
const thinLineRate = 12_000

// allowForUpload gives the attempt of ctx more time, if its validator answers another request
// meanwhile. Nothing else tells a thin line from a paused validator.
func (c *Client) allowForUpload(ctx context.Context, t Transport, bytes int) {
	until := time.Now().Add(time.Duration(bytes) * time.Second / thinLineRate)
	for answers := false; ; {
		if pause.For(ctx, c.timeout/4); ctx.Err() != nil {
			return
		}
		if !answers {
			_, err := t.Info(ctx)
			answers = err == nil
		}
		if answers {
			endpoint.Renew(ctx)
		}
		if time.Now().After(until) {
			return
		}
	}
}
