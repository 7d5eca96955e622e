package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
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
	err := cmp.Or(ctx.Err(), running, o.checkAccountedFor(old.Roster, func(address string) bool {
		return outOfReach(failures[slices.Index(addresses, address)])
	}))
	if err == nil && len(o.Gone) > 0 && anyInUse(ctx, old, old.Archive.GetLocation(), o.restoredFrom) { // which may be all that both sites reach
		return fmt.Errorf("%w: its archive is still getting new uploads", ErrLive)
	}
	return cmp.Or(err, ctx.Err())
}

// anyInUse watches several locations at once. One may be a copy, or a path that only the old site has.
func anyInUse(ctx context.Context, old *wire.Cluster, locations ...string) bool {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var watching sync.WaitGroup
	for _, location := range slices.Compact(locations) {
		watching.Go(func() {
			if location != "" && archive.InUse(ctx, location, api.LogID(old.LogId)) {
				stop(ErrLive)
			}
		})
	}
	watching.Wait()
	return errors.Is(context.Cause(ctx), ErrLive)
}

// outOfReach is false for a host that has said that nothing listens there.
func outOfReach(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial" && !errors.Is(err, syscall.ECONNREFUSED)
}

// checkAccountedFor fails if a majority of the old voters may be running out of reach, and the new epoch can do without
// them. With the same members at the same addresses it cannot: it takes no write before it has met or removed one of them.
func (o Founder) checkAccountedFor(old *wire.Roster, silent func(address string) bool) error {
	var unknown []string
	for _, name := range o.Gone {
		if old.Member(name) == nil {
			return fmt.Errorf("--gone: the old cluster has no validator named %q", name)
		}
	}
	for _, m := range old.Members {
		if m.Voter != 0 && silent(m.Address) && !slices.Contains(o.Gone, m.Name) {
			unknown = append(unknown, m.Name)
		}
	}
	dropsAny := len(o.Present.Names) > 0 && slices.ContainsFunc(old.Members, func(m *wire.Member) bool { return !m.Leaving && !slices.Contains(o.Present.Names, m.Name) })
	if o.Membership == SameMembers && !dropsAny || len(unknown) < old.Majority() {
		return nil
	}
	return fmt.Errorf("a majority of the old voters cannot be reached, and may still take writes, which the new epoch would never hold. "+
		"Make sure that they are stopped for good, and then give --gone %s", strings.Join(slices.Concat(o.Gone, unknown), ","))
}
