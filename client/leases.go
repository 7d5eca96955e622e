package client

import (
	"context"

	"github.com/weirlog/weir/api"
)

// LeaseTransport is a Transport that consumers can use.
type LeaseTransport interface {
	Claim(ctx context.Context, claim api.Claim) (api.Lease, error)
	Save(ctx context.Context, save api.Save) (api.Lease, error)
}

// Consumers describes each shard of the named consumer, or of all if the name is empty.
func (c *Client) Consumers(ctx context.Context, name string) ([]api.ConsumerStatus, error) {
	list, err := control[api.ConsumerList](ctx, c, withQuery(api.PathConsumers, "name", name), nil)
	return list.Consumers, err
}

// Claim asks for a shard once. Most workers use Consume instead.
func (c *Client) Claim(ctx context.Context, claim api.Claim) (api.Lease, error) {
	return c.lease(ctx, claim.Cursor, func(ctx context.Context, t LeaseTransport) (api.Lease, error) { return t.Claim(ctx, claim) })
}

// Save stores a cursor, and renews or ends a lease. If that has ended already, the error is api.Fenced.
func (c *Client) Save(ctx context.Context, save api.Save) error {
	_, err := c.lease(ctx, save.Cursor, func(ctx context.Context, t LeaseTransport) (api.Lease, error) { return t.Save(ctx, save) })
	return err
}

func (c *Client) lease(ctx context.Context, cursor api.Cursor, request func(context.Context, LeaseTransport) (api.Lease, error)) (lease api.Lease, err error) {
	if !c.namesLog() {
		return lease, ErrNoLogID
	}
	err = c.data.ask(ctx, func(ctx context.Context, t Transport) (err error) {
		leases, ok := t.(LeaseTransport)
		if !ok {
			return api.Errorf(api.Malformed, "the client's transport is no LeaseTransport")
		}
		lease, err = request(ctx, leases)
		return asEpochError(err, Query{Cursor: cursor}, 0)
	})
	return lease, err
}

func (t *httpTransport) Claim(ctx context.Context, claim api.Claim) (lease api.Lease, err error) {
	_, err = t.Call(ctx, api.PathClaim, claim, &lease)
	return lease, t.unlessBlank(err, lease.Fence)
}

func (t *httpTransport) Save(ctx context.Context, save api.Save) (lease api.Lease, err error) {
	_, err = t.Call(ctx, api.PathSave, save, &lease)
	return lease, t.unlessBlank(err, lease.Epoch)
}
