package service

import (
	"context"

	"github.com/weirlog/weir/api"
)

// Consumers is the part of a Service that keeps readers' places. Its methods check every field of a request.
type Consumers interface {
	// ListConsumers describes each shard of the named consumer, or of all if the name is empty. It is linearizable.
	ListConsumers(ctx context.Context, name string) ([]api.ConsumerStatus, error)
	// Claim fails if any of the claims does. The others may then hold their shards until their leases end.
	Claim(ctx context.Context, claims ...api.Claim) ([]api.Lease, error)
	// Save fails if any of the saves does.
	Save(ctx context.Context, saves ...api.Save) ([]api.Lease, error)
}
