package sequencer

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

func TestThePendingSetAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	set, model := pendingSet{}, map[record.Key]*run{}
	for range 100_000 {
		r := &run{forward: &forward{batch: &record.Batch{}}, to: 1 + random.IntN(3)}
		var want *run
		first := random.Uint32N(4 * minPendingSlots)
		for i := range uint32(r.to) {
			key := record.Key{Gateway: first + i}
			// Few hashes, around the end of the slots, make long probes that wrap.
			r.batch.Heads, r.hashes = append(r.batch.Heads, record.Head{Key: key}), append(r.hashes, key.Gateway%97*29-1000)
			want = cmp.Or(want, model[key])
		}
		if holder, _ := set.add(r); holder != want {
			t.Fatalf("add found %p holding one of %v, and the map has %p", holder, r.heads(), want)
		}
		if want == nil {
			for _, h := range r.heads() {
				model[h.Key] = r
			}
			continue
		}
		set.remove(want)
		for _, h := range want.heads() {
			delete(model, h.Key)
		}
	}
	if set.count != len(model) {
		t.Errorf("the set counts %d writes, and the map %d", set.count, len(model))
	}
}
