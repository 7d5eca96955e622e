package upkeep

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// slowTimes notes half of what the log takes, as if the index of times lacked every record.
type slowTimes struct{ *rig }

func (s slowTimes) TimeIndex() *timeindex.Index { return s.reader.TimeIndex() }

func (s slowTimes) TrimmedTimes(through uint64, _ int) (*wire.TrimmedTimes, error) {
	noted := s.options.State.TrimmedTimes().GetThrough()
	if base := s.log.Base().Position; noted < base {
		s.t.Fatalf("the log was trimmed through %d, and its times were noted through %d", base, noted)
	}
	s.cost.busy += 10 * tick
	return &wire.TrimmedTimes{Through: min(through, noted+80)}, nil
}

func TestATrimWaitsForTimesThatTakeManyStepsAndOtherJobsDoNot(t *testing.T) {
	r := newRig(t, referenceDisk, 2*segmentBytes)
	r.reader.IndexTimes(r, timeindex.DefaultBlock)
	r.options.Times, r.writesPerTick = slowTimes{r}, 8
	r.run(time.Minute)
	if behind := r.situation.Applied.Index - r.Checkpointed(); r.log.Base().Index == 0 || time.Duration(behind)*tick > 5*time.Second {
		t.Errorf("the log starts after entry %d, and the checkpoint is %d entries behind", r.log.Base().Index, behind)
	}
}

// coldTimes reads the log at a fifth of its rate, as when each read waits behind a sync.
type coldTimes struct{ slowTimes }

func (c coldTimes) TrimmedTimes(through uint64, maxBytes int) (*wire.TrimmedTimes, error) {
	const recordBytes, recordsPerTick = 250, rushLoad / 5
	noted := c.options.State.TrimmedTimes().GetThrough()
	records := min(through-noted, uint64(maxBytes/recordBytes))
	c.cost.busy += time.Duration(records) * tick / recordsPerTick
	return &wire.TrimmedTimes{Through: noted + records}, nil
}

func TestTimesThatARushMustReadBackLeaveTheIDIndexItsTurns(t *testing.T) {
	r := newRig(t, referenceDisk, 24<<20)
	r.reader.IndexTimes(r, timeindex.DefaultBlock)
	r.options.ReplayBytes = 16 * segmentBytes
	r.options.Times, r.writesPerTick, r.situation.Rush = coldTimes{slowTimes{r}}, rushLoad, true
	for range 16 {
		if r.run(time.Second); r.index.Full() {
			t.Fatalf("the ID index is full at position %d, so nothing more can be applied", r.situation.Applied.Position)
		}
	}
	if r.options.State.TrimmedTimes().GetThrough() == 0 {
		t.Error("no times were noted")
	}
}

// meteredTimes adds up what coldTimes costs.
type meteredTimes struct {
	coldTimes
	busy *time.Duration
}

func (m meteredTimes) TrimmedTimes(through uint64, maxBytes int) (*wire.TrimmedTimes, error) {
	defer func(before time.Duration) { *m.busy += m.cost.busy - before }(m.cost.busy)
	return m.coldTimes.TrimmedTimes(through, maxBytes)
}

func TestTimesThatARushMustReadBackTakeLittleOfItsDisk(t *testing.T) {
	r := newRig(t, referenceDisk, 8<<20)
	r.reader.IndexTimes(r, timeindex.DefaultBlock)
	var busy time.Duration
	r.options.Times, r.writesPerTick, r.situation.Rush = meteredTimes{coldTimes{slowTimes{r}}, &busy}, rushLoad, true
	const length = 10 * time.Second
	if r.run(length); busy == 0 || busy > length/6 {
		t.Errorf("they took %v of %v", busy, length)
	}
}

// heldTimes notes nothing until it is let go, as when a trim's times take longer than its checkpoint.
type heldTimes struct {
	slowTimes
	held *bool
}

func (h heldTimes) TrimmedTimes(through uint64, _ int) (*wire.TrimmedTimes, error) {
	if *h.held {
		return &wire.TrimmedTimes{}, &logstore.DamageError{}
	}
	return &wire.TrimmedTimes{Through: through}, nil
}

func TestNoFileIsDeletedBeforeItsTimesAreSaved(t *testing.T) {
	for _, shortOfSpace := range []bool{false, true} {
		r, held := newRig(t, referenceDisk, 2*segmentBytes), true
		r.reader.IndexTimes(r, timeindex.DefaultBlock)
		r.options.Times, r.writesPerTick = heldTimes{slowTimes{r}, &held}, 40
		r.run(10 * time.Second)
		r.writesPerTick = 0
		r.run(10 * time.Second)
		held, r.situation.ShortOfSpace = false, shortOfSpace
		for range 1000 {
			r.run(tick)
			if base, saved := r.log.Base().Position, r.checkpoints.saved.Checkpoint.TrimmedTimes.GetThrough(); base > saved {
				t.Fatalf("the log was trimmed through %d, and its times were saved through %d", base, saved)
			}
		}
		if base := r.log.Base(); base.Index == 0 || base.Index != r.situation.TrimPoint.Index {
			t.Errorf("the log starts after entry %d, and the trim is through %d", base.Index, r.situation.TrimPoint.Index)
		}
	}
}
