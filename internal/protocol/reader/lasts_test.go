package reader

import (
	"math/rand/v2"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestAShardIsCalledQuietAfterItsLastRecordAndNeverBefore(t *testing.T) {
	var r Reader
	random, log, missed := rand.New(rand.NewPCG(1, 2)), []uint32{}, uint64(0)
	for range 500 {
		batch := &record.Batch{Heads: make([]record.Head, 1+random.IntN(3))}
		batch.First, batch.Count = uint64(len(log)+1), uint32(len(batch.Heads))
		for i := range batch.Heads {
			batch.Heads[i].Gateway = 1 + random.Uint32N(1+random.Uint32N(12))
			log = append(log, batch.Heads[i].Gateway)
		}
		end := uint64(len(log))
		if random.IntN(30) > 0 {
			r.lasts.add(batch)
		} else {
			missed = end // as when the log is replaced
		}
		shard, through := api.Shard{Index: random.Uint32N(5), Of: 5}, end-min(end, random.Uint64N(3))
		last := through
		for last > 0 && !state.InShard(log[last-1], shard) {
			last--
		}
		if got := r.QuietAfter(shard, through); got < last || got > through || through == end && got != max(last, missed) {
			t.Fatalf("shard %v is called quiet from %d through %d, and its last record is at %d", shard, got, through, last)
		}
	}
}
