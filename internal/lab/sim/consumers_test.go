//go:build extras

package sim

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/node"
)

const (
	theConsumer, consumerShards = "books", 2

	tookOver, wasFenced, trimFollowed = "a standby took over", "a worker was fenced", "a trim followed the consumer"
)

// shardHistory is what all of a shard's workers have done and been told.
type shardHistory struct {
	index uint32
	// done is the furthest that any has read, with no gap.
	done uint64
	// saved is the highest position acknowledged. A save in doubt may yet take the cursor back to its own.
	saved   uint64
	inDoubt []uint64
	// granted is the leases, as epoch and fence, and latest the highest fence in each epoch.
	granted map[[2]uint64]bool
	latest  map[uint64]uint64
	holder  string
}

type shardWorker struct {
	*world
	shard                  *shardHistory
	name                   string
	epoch, fence, position uint64
}

func (k *shardWorker) step() {
	rest := k.between(50*ms, 600*ms)
	if k.now < k.faultsEnd && k.chance(0.05) {
		rest = k.between(api.LeaseTime/2, 2*api.LeaseTime) // a pause
	}
	k.after(rest, k.step)
	if p := k.anyRunning(); p == nil || p.paused() || p.node.State.Cluster() == nil {
		return
	} else if k.fence == 0 {
		k.claim(p)
	} else {
		k.readOn(p)
		k.save(p)
	}
}

func (k *shardWorker) request(p *process, epoch uint64, u *wire.ShardUpdate, done func([]*wire.Shard, error)) {
	u.Consumer, u.Shard = theConsumer, k.shard.index
	p.onLoop(func() {
		p.node.UpdateShards(node.ShardRequest{Epoch: epoch, Updates: []*wire.ShardUpdate{u}, Done: done})
	})
}

func (k *shardWorker) claim(p *process) {
	h, epoch, saved := k.shard, p.node.Info().Epoch, k.shard.saved
	k.request(p, epoch, &wire.ShardUpdate{Claim: &wire.ShardClaim{Worker: k.name, Nonce: k.random.Uint32()}}, func(shards []*wire.Shard, err error) {
		switch api.ReasonOf(err) {
		case api.Trimmed:
			k.failf("a trim has passed a consumer that holds retention: %v", err)
		case api.ConsumerStopped:
			k.failf("a shard is stopped, though these faults undo nothing: %v", err)
		}
		if err != nil {
			return
		}
		got := shards[0]
		switch lease := [2]uint64{epoch, got.Fence}; {
		case h.granted[lease]:
			k.failf("%s gets fence %d, which another claim got", k.name, got.Fence)
		case got.Position > h.done:
			k.failf("%s goes on after position %d, but only %d were read", k.name, got.Position, h.done)
		case got.Position < saved && !slices.ContainsFunc(h.inDoubt, func(at uint64) bool { return at <= got.Position }):
			k.failf("%s goes back to position %d, though %d was saved", k.name, got.Position, saved)
		default:
			h.granted[lease] = true
		}
		if h.holder != "" && h.holder != k.name {
			k.reach(tookOver)
		}
		h.holder, h.latest[epoch] = k.name, max(h.latest[epoch], got.Fence)
		k.epoch, k.fence, k.position = epoch, got.Fence, got.Position
	})
}

func (k *shardWorker) readOn(p *process) {
	var got []uint64
	page, err := p.node.Reader.Scan(k.position+1, 500, api.Filter{Shard: api.Shard{Index: k.shard.index, Of: consumerShards}}, func(r *api.Record) {
		k.ledger.checkRecord(r, p.name)
		got = append(got, r.Position)
	})
	if err != nil {
		return
	}
	_, _ = p.node.Reader.Scan(k.position+1, int(page.Next-k.position-1), api.Filter{}, func(r *api.Record) {
		if own := (p.node.State.Gateways.ByName(r.Gateway).Number-1)%consumerShards == k.shard.index; own != slices.Contains(got, r.Position) {
			k.failf("shard %d is wrong about position %d", k.shard.index, r.Position)
		}
	})
	k.position = page.Next - 1
	k.shard.done = max(k.shard.done, k.position)
}

func (k *shardWorker) save(p *process) {
	h, epoch, fence, position := k.shard, k.epoch, k.fence, k.position
	superseded := h.latest[epoch] > fence
	h.inDoubt = append(h.inDoubt, position)
	k.request(p, epoch, &wire.ShardUpdate{Fence: fence, Position: position}, func(_ []*wire.Shard, err error) {
		switch {
		case err == nil && superseded:
			k.failf("%s has saved under fence %d, after a later one was granted", k.name, fence)
		case err == nil && position >= h.saved:
			at := slices.Index(h.inDoubt, position)
			h.saved, h.inDoubt = position, slices.Delete(h.inDoubt, at, at+1)
		case api.ReasonOf(err) == api.Fenced && k.fence == fence:
			k.reach(wasFenced)
			k.fence = 0
		}
	})
}

func TestWorkersShareAConsumerAmidFaults(t *testing.T) {
	reached := map[string]int{}
	playSeeds(t, *firstSeed, max(*seedCount/5, 1), reached, func(seed uint64) (Report, error) {
		random := newRandom(seed)
		w := newWorld(random, drawPlan(random), storyWriter())
		retention := drawRetention(random)
		w.plan.retention = api.Retention{}
		return w.play(func() {
			w.found()
			w.insist(&api.Command{AddConsumer: &api.AddConsumer{Name: theConsumer, Shards: consumerShards, HoldRetention: true}})
			w.insist(&api.Command{SetRetention: retention.Change()})
			w.await("the consumer is added", w.operator.busy)
			for i := range uint32(consumerShards) {
				history := &shardHistory{index: i, granted: map[[2]uint64]bool{}, latest: map[uint64]uint64{}}
				for _, name := range []string{"first", "second"} {
					(&shardWorker{world: w, shard: history, name: name}).step()
				}
			}
			w.storm()
			w.healMajority()
			w.healAll()
			w.await("the consumer is current on every validator", w.consumerBehind)
			if w.ledger.state.Cluster().Trim.GetPosition() > 0 {
				w.reach(trimFollowed)
			}
		})
	})
	for _, path := range []string{tookOver, wasFenced, trimFollowed} {
		if t.Logf("%6d %s", reached[path], path); reached[path] == 0 && *seedCount >= quickSeeds {
			t.Errorf("no run reached %q", path)
		}
	}
}

func (w *world) consumerBehind() string {
	truth := w.ledger.state.Consumers()
	if hold, _ := truth.Hold(); hold < w.ledger.applied().Position {
		return fmt.Sprintf("a shard is at position %d", hold)
	}
	return firstObstacle(w.members(), func(p *process) string {
		if !proto.Equal(p.node.State.Consumers().Named(theConsumer), truth.Named(theConsumer)) {
			return "its consumer differs from the log's"
		}
		return ""
	})
}
