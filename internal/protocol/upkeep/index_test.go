package upkeep

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/record"
)

const (
	rushLoad = 430
	// flushedBytes is somewhat more than what a flush writes for a record.
	flushedBytes = 8
)

func (r *rig) checkIDs() {
	r.t.Helper()
	for position := uint64(1); position <= r.situation.Applied.Position; position += 997 {
		match, err := r.index.Find(keyAt(position), make([]byte, payloadBytes))
		if r.must(err); match.Position != position {
			r.t.Fatalf("the ID at position %d is found at %d", position, match.Position)
		}
	}
}

func TestARushShorterThanTheRetentionSealsNothing(t *testing.T) {
	const retained = 64 << 20
	r := newRig(t, fastDisk, retained)
	r.options.ReplayBytes = 16 * segmentBytes
	r.writesPerTick = normalLoad
	r.run(13 * time.Second)

	r.writesPerTick, r.situation.Rush = rushLoad, true
	before, base := r.situation.Applied.Position, r.log.Base()
	c := r.run(2 * time.Second)
	if records := int(r.situation.Applied.Position - before); c.logRead > 0 || c.indexWritten > records*flushedBytes {
		t.Errorf("for %d records, upkeep cost %+v", records, c)
	}
	if base.Index == 0 || r.log.Base() == base || r.log.Bytes() > retained+4*segmentBytes {
		t.Errorf("the log's base went from %v to %v, and it has %d bytes", base, r.log.Base(), r.log.Bytes())
	}

	r.writesPerTick, r.situation.Rush = normalLoad, false
	r.run(10 * time.Second)
	if unsealed := r.situation.Applied.Position - r.index.Sealed(); unsealed > 2*span {
		t.Errorf("after the rush, %d records are still not sealed", unsealed)
	}
	r.checkIDs()
}

func TestARushLongerThanTheRetentionReadsNothingBackAndWritesEvenly(t *testing.T) {
	for name, c := range map[string]struct {
		level    record.Level
		retained int64
	}{
		"the trim point comes first": {record.Level1, 24 << 20},
		"memory fills first":         {record.Level1, 80 << 20},
		"records that compress":      {record.Level2, 24 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, referenceDisk, c.retained)
			r.options.ReplayBytes, r.level = 16*segmentBytes, c.level
			r.writesPerTick, r.situation.Rush = rushLoad, true
			const part, records = 2 * time.Second, 200 * rushLoad
			for range 8 {
				if cost := r.run(part); cost.logRead > 0 || cost.indexWritten > records*40 || cost.largestStep > 2*indexStep {
					t.Fatalf("for %d records, upkeep cost %+v", records, cost)
				}
				if r.log.Bytes() > c.retained+8*segmentBytes {
					t.Fatalf("the log has grown to %d bytes", r.log.Bytes())
				}
			}
			if r.log.Base().Index == 0 {
				t.Error("nothing was trimmed")
			}
			r.checkIDs()
		})
	}
}

func TestAShortRushLeavesNothingToReadBack(t *testing.T) {
	r := newRig(t, referenceDisk, longRetentionBytes)
	r.options.ReplayBytes = 16 * segmentBytes
	r.writesPerTick, r.situation.Rush = rushLoad, true
	r.run(4 * time.Second)
	sealed := r.index.Sealed()
	r.writesPerTick, r.situation.Rush, r.situation.Behind = 0, false, true // which stops the scrub
	if c := r.run(3 * time.Second); sealed > 0 || c.logRead > 0 || r.index.Sealed()+span/4 < r.index.Covered() {
		t.Errorf("%d records were sealed in the rush; afterwards upkeep cost %+v, and sealed through %d", sealed, c, r.index.Sealed())
	}
}

func TestALongRetentionSealsNothingInALongRush(t *testing.T) {
	r := newRig(t, referenceDisk, longRetentionBytes)
	r.options.ReplayBytes = 16 * segmentBytes
	r.writesPerTick, r.situation.Rush = rushLoad, true
	if c := r.run(8 * time.Second); c.logRead > 0 || r.index.Sealed() > 0 || r.index.Gathered() > heldSpans*span {
		t.Errorf("upkeep cost %+v, sealed through %d and holds %d entries", c, r.index.Sealed(), r.index.Gathered())
	}
}

// A restart, or a retention that is set in a rush, leaves records that must be read back.
func TestRecordsAreReadBackInSmallSteps(t *testing.T) {
	const retained = 48 << 20
	r := newRig(t, referenceDisk, 0)
	r.options.ReplayBytes = 16 * segmentBytes
	r.writesPerTick, r.situation.Rush = rushLoad, true
	r.run(4 * time.Second)
	r.retainBytes, r.options.State.Cluster().RetainBytes = retained, retained
	c := r.run(12 * time.Second)
	if c.logRead == 0 || c.largestStep > 4*indexStep || r.log.Bytes() > retained+8*segmentBytes {
		t.Errorf("the log has %d bytes, and upkeep cost %+v", r.log.Bytes(), c)
	}
	r.checkIDs()
}

func TestWithoutARetentionNothingIsSealedAndFlushesComeInSmallSteps(t *testing.T) {
	r := newRig(t, referenceDisk, 0)
	r.options.ReplayBytes = 16 * segmentBytes
	r.writesPerTick = normalLoad
	if c := r.run(5 * time.Second); c.indexWritten == 0 || c.largestWrite > indexStep/2 || r.index.Sealed() > 0 {
		t.Errorf("upkeep cost %+v, and sealed through %d", c, r.index.Sealed())
	}
}
