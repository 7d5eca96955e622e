package upkeep

import (
	"errors"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/ids"
)

// cutPower loses the runs that a rush has held in memory, and leaves a light load.
func (r *rig) cutPower() {
	r.writesPerTick, r.situation.Rush = normalLoad, true
	r.run(5 * time.Second)
	r.writesPerTick = 0
	r.index.BoundReplay(segmentBytes, 1)
	r.run(3 * time.Second)
	index, err := ids.Open(r, r.reader.Source(), ids.Options{Span: span})
	r.must(err)
	if index.Covered() != r.situation.Applied.Position {
		r.t.Fatalf("the index covers %d records of %d", index.Covered(), r.situation.Applied.Position)
	}
	saved := r.checkpoints.saved
	r.Upkeep, r.step = New(r.options), nil
	r.Install(saved, index)
	r.writesPerTick, r.situation.Rush = 5, false
}

func TestALeaderReadsBackTheIDsThatWritesWaitForAtTheDisksSpeed(t *testing.T) {
	t.Run("in spare time", func(t *testing.T) { testReadingBack(t, false) })
	t.Run("in a rush that they hold up", func(t *testing.T) { testReadingBack(t, true) })
}

func testReadingBack(t *testing.T, rush bool) {
	r := newRig(t, referenceDisk, 0)
	r.cutPower()
	r.situation.Leads, r.situation.Rush = true, rush
	last, began, whole := r.situation.Applied.Position, r.now, time.Duration(r.log.Bytes())*time.Second/referenceDisk
	for position := uint64(1); position < last; {
		switch match, err := r.index.Locate(keyAt(position)); {
		case r.now.Sub(began) > 2*whole:
			t.Fatalf("in twice the %v that the disk needs, it has come to position %d of %d", whole, position, last)
		case errors.Is(err, ids.ErrBusy):
			r.situation.Turn, r.situation.TurnLeft = TurnAt(r.now, 0, 3, 1)
			r.run(5 * tick)
		case err != nil || match.Position != position:
			t.Fatalf("position %d was found as %+v: %v", position, match, err)
		default:
			position += 1000
		}
	}
}

func TestTheScrubWaitsUntilTheIndexIsBackInMemory(t *testing.T) {
	r := newRig(t, referenceDisk, 0)
	r.cutPower()
	if r.run(time.Second); !r.index.Warming() || r.scrub.begun {
		t.Fatalf("the index is warming: %v, and the scrub has begun: %v", r.index.Warming(), r.scrub.begun)
	}
	if r.run(time.Minute); r.index.Warming() || !r.scrub.begun {
		t.Fatalf("a minute later, the index is warming: %v, and the scrub has begun: %v", r.index.Warming(), r.scrub.begun)
	}
}

func TestAColdReadEndsWithinItsTurn(t *testing.T) {
	r := newRig(t, fastDisk, 0)
	r.writesPerTick = 1000
	r.run(time.Second)
	r.writesPerTick = 1
	r.run(3 * time.Second)
	r.bytesPerSecond, r.scrub.cursor, r.scrub.nextAt = 1.8e6, 90, time.Time{} // an entry takes 140 ms
	var reads, overruns int
	for range 500 {
		r.situation.Turn, r.situation.TurnLeft = TurnAt(r.now.Add(tick), 0, 3, 1)
		if r.run(tick).logRead > 200_000 {
			if reads++; reads > 1 && r.stepEnds.Sub(r.now) > r.situation.TurnLeft {
				overruns++
			}
		}
	}
	if reads < 5 || overruns > 0 {
		t.Errorf("of %d reads, %d ran into the next turn", reads, overruns)
	}
}
