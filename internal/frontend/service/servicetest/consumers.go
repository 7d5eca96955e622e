package servicetest

import (
	"context"

	"github.com/weirlog/weir/api"
)

var errNoConsumer = api.Errorf(api.NotFound, "the fake has no consumers")

// ListConsumers finds none.
func (*Fake) ListConsumers(_ context.Context, name string) ([]api.ConsumerStatus, error) {
	if name != "" {
		return nil, errNoConsumer
	}
	return []api.ConsumerStatus{}, nil
}

// Claim finds no consumer.
func (*Fake) Claim(context.Context, ...api.Claim) ([]api.Lease, error) { return nil, errNoConsumer }

// Save finds no lease.
func (*Fake) Save(context.Context, ...api.Save) ([]api.Lease, error) {
	return nil, api.Errorf(api.Fenced, "the fake gives no leases")
}
