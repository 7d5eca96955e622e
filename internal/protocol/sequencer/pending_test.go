package sequencer

import (
	"math/rand/v2"
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

func TestThePendingSetAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	set, model := newPendingSet(), map[record.Key]*write{}
	for range 200_000 {
		key := record.Key{Gateway: random.Uint32N(4 * minPendingSlots)}
		// Few hashes, around the end of the slots, make long runs that wrap.
		w := &write{key: key, hash: key.Gateway%97*29 - 1000}
		want := model[key]
		if holder := set.add(w); holder != want {
			t.Fatalf("add found %p holding %v, and the map has %p", holder, key, want)
		}
		if want == nil {
			model[key] = w
		} else {
			set.remove(want)
			delete(model, key)
		}
	}
	if set.count != len(model) {
		t.Errorf("the set counts %d writes, and the map %d", set.count, len(model))
	}
}
