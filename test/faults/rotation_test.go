//go:build extras

package faults

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// turnsAway reports whether a validator refuses a write, for a fault that it says is its own.
// The write is forged, so one that looks further calls it invalid.
func (r *rig) turnsAway(node int) bool {
	forged := api.Write{Gateway: penName, ID: api.ID{1}, Signature: make([]byte, api.SignatureBytes)}
	err := r.call(r.ctx, node, api.PathWrites, api.Batch{Writes: []api.Write{forged}}, new(api.BatchResult))
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Scope == api.ScopeValidator
}

func TestACutOffFollowerSaysThatOnlyItIsOut(t *testing.T) {
	r := start(t, cluster.Options{Validators: 3})
	follower := r.except(r.leader())[0]
	r.must(r.Isolate(r.ctx, []int{follower}, false))
	r.await("the follower to turn writes away", func(view) bool { return r.turnsAway(follower) })
	r.must(r.Heal(r.ctx))
	r.await("it to take writes again", func(v view) bool { return v[follower].Ready && !r.turnsAway(follower) })
}

func TestAFollowerOnAThinLinkStaysOutUntilTheLinkIsBack(t *testing.T) {
	const thirdOfTheLog = normal * 500 * 8 / 1e6 / 3 // Mbit/s
	r := start(t, cluster.Options{Validators: 3})
	thin := r.except(r.leader())[0]
	r.offer(merchants, normal)
	r.must(r.CapLinks(r.ctx, thin, thirdOfTheLog))
	r.await("the follower to turn writes away", func(v view) bool { return !v[thin].Ready && r.turnsAway(thin) })
	r.hold(5*time.Second, func(v view) error {
		if v[thin].Ready {
			return errors.New("it came back while its link was thin")
		}
		for _, other := range r.except(thin) {
			if r.turnsAway(other) {
				return fmt.Errorf("validator %d left too", other)
			}
		}
		return nil
	})
	r.must(r.CapLinks(r.ctx, thin, 0))
	r.await("it to take writes again", func(v view) bool { return v[thin].Ready })
	r.audit()
}
