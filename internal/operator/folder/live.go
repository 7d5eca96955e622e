package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// Inquirer asks the validator at a peer address for its standing.
type Inquirer func(ctx context.Context, address string) (wire.Standing, error)

// ErrLive refuses a new epoch, which would stop a cluster that works and lose its latest writes.
var ErrLive = errors.New("the cluster is still running")

// checkDown fails while any validator of the old cluster runs. One with no majority may be about to win
// an election, however long that takes, and one that will not say which log it holds may hold this one.
func (o Founder) checkDown(ctx context.Context, old *wire.Cluster) error {
	if o.Inquire == nil {
		return nil
	}
	addresses := slices.Collect(maps.Values(o.Peers))
	for _, m := range old.Roster.Members {
		addresses = append(addresses, m.Address)
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)

	standings, failures := make([]wire.Standing, len(addresses)), make([]error, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() { standings[i], failures[i] = o.Inquire(ctx, address) })
	}
	asking.Wait()

	var running error
	for i, standing := range standings {
		if errors.Is(failures[i], wire.ErrNoStanding) {
			running = fmt.Errorf("%w, or may be: a validator listens at %s, and %w", ErrLive, addresses[i], failures[i])
		}
		if failures[i] != nil || standing.LogID != api.LogID(old.LogId) {
			continue
		}
		if standing.Working {
			return fmt.Errorf("%w: the validator at %s has a working majority, in epoch %d", ErrLive, addresses[i], standing.Epoch)
		}
		running = fmt.Errorf("%w, or may be about to: the validator at %s runs in epoch %d, with no leader at present", ErrLive, addresses[i], standing.Epoch)
	}
	return cmp.Or(ctx.Err(), running)
}
