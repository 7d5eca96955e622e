package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

// smallPayload is a size that any proxy is taken to pass.
const smallPayload = 4 << 10

// TrySizesFirst has the gateway send a blank of the same size, which cannot commit, before a write that is
// larger than any that has reached a validator. If a proxy turns the blank down, the write is refused
// with the reason ProxyLimit. It would otherwise be in doubt, since a proxy's word proves nothing.
func (g *Gateway) TrySizesFirst() { g.trials.on.Store(true) }

// trials is what a gateway has learnt from its blanks.
type trials struct {
	on atomic.Bool
	// passed is the largest payload that has reached a validator, since a proxy last turned one down.
	passed atomic.Int64
	// turn lets one blank travel at a time, since it may answer for the others.
	turn chan struct{}
}

func (t *trials) needs(w *api.Write) bool {
	return t.on.Load() && int64(len(w.Payload)) > max(smallPayload, t.passed.Load())
}

// learn takes the results of real writes.
func (t *trials) learn(results []api.Result) {
	if len(results) == 1 && results[0].Reason == ProxyLimit {
		t.passed.Store(0)
	}
}

// trySize returns the refusal of writes that should not leave, or else no result.
func (g *Gateway) trySize(ctx context.Context, call uint64, order *api.Order, writes []api.Write) api.Result {
	t := &g.trials
	if !t.on.Load() {
		return api.Result{}
	}
	blank := slices.MaxFunc(writes, func(a, b api.Write) int { return cmp.Compare(len(a.Payload), len(b.Payload)) })
	if !t.needs(&blank) {
		return api.Result{}
	}
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
	case <-ctx.Done():
	}
	if ctx.Err() != nil || !t.needs(&blank) {
		return api.Result{}
	}
	// A validator rejects the zero ID before it looks at anything else.
	blank.ID, blank.Signature, blank.Outbox = api.ID{}, make([]byte, len(blank.Signature)), g.report()
	results, _, _ := g.client.submit(ctx, call, order, []api.Write{blank}) // the writes will meet any recovery themselves
	switch result := results[0]; {
	case result.Reason == ProxyLimit:
		result = g.client.failed(writes, endpoint.ErrProxyLimit)
		result.Outcome = api.Refused
		return result
	case result.Reason == Unreachable:
		return result
	case answered(results):
		t.passed.Store(int64(len(blank.Payload)))
	}
	return api.Result{} // no other failure keeps writes back, since a proxy might treat only blanks so
}
