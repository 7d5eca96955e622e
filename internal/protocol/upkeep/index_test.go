package upkeep

import (
	"testing"
	"time"
)

const (
	rushLoad = 430
	// flushedBytes and sealedBytes are somewhat more than what the index writes for a record.
	flushedBytes, sealedBytes = 8, 24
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

func TestARushLongerThanTheRetentionSealsRecordsWhileTheyAreNew(t *testing.T) {
	const retained = 48 << 20
	r := newRig(t, fastDisk, retained)
	r.options.ReplayBytes = 16 * segmentBytes
	r.writesPerTick, r.situation.Rush = rushLoad, true
	r.run(14 * time.Second)
	before := r.situation.Applied.Position
	c := r.run(6 * time.Second)
	records, unsealed := int(r.situation.Applied.Position-before), r.situation.Applied.Position-r.index.Sealed()
	if unsealed > 2*span || c.indexWritten > (records+span)*(flushedBytes+sealedBytes) || r.log.Bytes() > retained+4*segmentBytes {
		t.Errorf("%d records are not sealed, the log has %d bytes, and %d records cost %+v", unsealed, r.log.Bytes(), records, c)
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

func TestALongRushSealsRecordsBeforeTheyLeaveMemory(t *testing.T) {
	const retained, warm = 256 << 20, 24 << 20
	r := newRig(t, fastDisk, retained)
	r.options.ReplayBytes, r.options.WarmBytes = 16*segmentBytes, warm
	r.writesPerTick, r.situation.Rush = rushLoad, true
	r.run(14 * time.Second)
	applied := r.situation.Applied.Position
	unsealedBytes := int64(applied-r.index.Sealed()) * r.log.Bytes() / int64(applied)
	if r.log.Base().Index != 0 || r.log.Bytes() < 3*warm || unsealedBytes > 2*warm {
		t.Errorf("of %d bytes after %v, %d are not sealed", r.log.Bytes(), r.log.Base(), unsealedBytes)
	}
	r.checkIDs()
}
