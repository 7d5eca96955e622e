//go:build extras

package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// One long note stands for those of a hundred partitions.
func TestSavesInALoopLeaveTheDisksToGateways(t *testing.T) {
	t.Parallel()
	const noteBytes, length = 20_000, 20 * time.Second
	schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
		w.insist(&api.Command{AddConsumer: &api.AddConsumer{Name: theConsumer, Shards: consumerShards}})
		w.await("the consumer is added", w.operator.busy)
		k := &shardWorker{world: w, name: "looper", shard: &shardHistory{granted: map[[2]uint64]bool{}, latest: map[uint64]uint64{}}}
		k.claim(leader.process)
		w.pass(time.Second)

		saves, end := 0, w.now+length
		var save func()
		save = func() {
			note := bytes.Repeat([]byte{byte(saves)}, noteBytes)
			k.request(leader.process, k.epoch, &wire.ShardUpdate{Fence: k.fence, Note: note}, func(_ []*wire.Shard, err error) {
				if err != nil {
					w.failf("save %d: %v", saves, err)
				} else if saves++; w.now < end {
					w.after(ms, save)
				}
			})
		}
		save()
		w.offerFor(slowCapacity/2, length)
		w.pass(2 * time.Second)
		if part := float64(saves*noteBytes) / length.Seconds() / float64(w.plan.bytesPerSecond); part < 0.05 || part > 0.25 {
			w.failf("%d saves took %.0f%% of the disks", saves, 100*part)
		}
	}, slowDisks)
}
