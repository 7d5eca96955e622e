package upkeep

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

const rushLoad = 430

func (r *rig) checkIDs() {
	r.t.Helper()
	for position := uint64(1); position <= r.situation.Applied.Position; position += 997 {
		match, err := r.index.Find(keyAt(position), make([]byte, payloadBytes))
		if r.must(err); match.Position != position && (match.Forgotten < position || match.Forgotten > r.situation.Horizon) {
			r.t.Fatalf("the ID at position %d is found at %d", position, match.Position)
		}
	}
}

func TestForgettingCostsARushNextToNothing(t *testing.T) {
	const retained = 24 << 20
	rush := func(retainBytes int64) (*rig, cost) {
		r := newRig(t, referenceDisk, retainBytes)
		r.forgetIDs()
		r.options.ReplayBytes, r.level = 16*segmentBytes, record.Level2
		r.writesPerTick, r.situation.Rush = rushLoad, true
		return r, r.run(16 * time.Second)
	}
	_, untrimmed := rush(0)
	r, c := rush(retained)
	if records := int(r.situation.Applied.Position); c.logRead > 0 || c.indexWritten > untrimmed.indexWritten+records {
		t.Errorf("for %d records, upkeep cost %+v, and %+v with no retention", records, c, untrimmed)
	}
	if r.log.Base().Index == 0 || r.log.Bytes() > retained+4*segmentBytes {
		t.Errorf("the log starts after %v, and has %d bytes", r.log.Base(), r.log.Bytes())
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

func TestALongRetentionSealsNothingInALongRush(t *testing.T) {
	r := newRig(t, referenceDisk, longRetentionBytes)
	r.options.ReplayBytes = 16 * segmentBytes
	r.writesPerTick, r.situation.Rush = rushLoad, true
	if c := r.run(8 * time.Second); c.logRead > 0 || r.index.Sealed() > 0 || r.index.Gathered() > 0 {
		t.Errorf("upkeep cost %+v, sealed through %d and holds %d entries", c, r.index.Sealed(), r.index.Gathered())
	}
}

func TestARetentionThatAFastLogSoonFillsIsNotLong(t *testing.T) {
	r := newRig(t, referenceDisk, 2*longRetentionBytes)
	r.writesPerTick, r.situation.Rush, r.indexing.rate = rushLoad, true, logRate{steadyBytes: 100 << 20, measuredAt: r.now}
	if r.run(8 * time.Second); r.index.Sealed()+r.index.Gathered() == 0 {
		t.Error("no ID was sealed from memory")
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

// After a start the index may hold records that the log has yet to hear are committed.
func TestSealingWaitsQuietlyForRecordsThatTheIndexKnowsFirst(t *testing.T) {
	r := newRig(t, referenceDisk, 0)
	r.writesPerTick = 100
	r.run(100 * time.Millisecond)
	applied := r.situation.Applied.Position
	r.index.Add(applied+1, []record.Head{{Key: keyAt(applied + 1)}})
	s := &r.situation
	early := &raftpb.Entry{Index: new(s.Applied.Index + 1), Term: new(s.Applied.Term)}
	write := record.Record{Key: keyAt(applied + 1), KeyVersion: 1, Signature: make([]byte, api.SignatureBytes)}
	draft, err := record.Pack(r.level, [][]byte{write.Append(nil)}, record.Quick)
	r.must(err)
	early.Data = draft.Place(applied+1, record.Date{})
	r.must(r.log.Append([]*raftpb.Entry{early}, logstore.State{Term: 1, Commit: s.Applied.Index}))

	r.writesPerTick, s.IndexPastLog = 0, true
	r.index.Seal(applied)
	r.run(3 * time.Second) // which fails at any trouble
	_, err = r.reader.OpenNext(early)
	r.must(err)
	s.IndexPastLog = false
	if r.run(3 * time.Second); r.index.Sealed() < applied {
		t.Fatalf("sealed through %d of %d", r.index.Sealed(), applied)
	}
}
