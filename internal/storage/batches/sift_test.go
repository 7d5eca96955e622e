package batches

import (
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

func TestALongSkimGoesFromTheDiskToMemoryThroughOneBuffer(t *testing.T) {
	s := newScript(t, DefaultCacheBytes)
	s.holds(100, 200, 0, 700, 50, 50, 200)
	s.applies(100, 100)
	next := uint64(101)
	s.must(s.store.Skim(150, 1350, func(batch *record.Batch) (uint64, error) {
		if batch.First != next {
			t.Errorf("a batch began at %d in place of %d", batch.First, next)
		}
		next += uint64(len(batch.Heads))
		return GoOn, nil
	}))
	if next != 1401 || s.reads > 0 {
		t.Errorf("it ended before %d, and made %d buffers", next, s.reads)
	}
}
