package spare

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const logRate, recordBytes, old = 100 << 20, 100, 1

// validator has been taking logRate for a minute.
type validator struct {
	*Disk
	calm, linksFull    atomic.Bool
	lookedUp, replayed atomic.Int64
}

func newValidator() *validator {
	v, began := &validator{}, time.Now()
	v.Disk = NewDisk(func() Usage {
		bytes := uint64(time.Since(began).Seconds() * logRate)
		return Usage{Rush: !v.calm.Load(), LinksFull: v.linksFull.Load(), Bytes: bytes, Records: bytes / recordBytes, Last: bytes / recordBytes}
	}, func() int64 { return v.lookedUp.Load() + v.replayed.Load() })
	time.Sleep(time.Minute)
	return v
}

func (v *validator) allows(position uint64) bool {
	done, ok := v.Try(position)
	if done != nil {
		done()
	}
	return ok
}

func TestFewLookupsWaitForTheDriveAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, waiting := newValidator(), 0
		for range 20 {
			time.Sleep(spacing)
			if _, ok := v.Try(old); ok {
				waiting++
				v.lookedUp.Add(4096)
			}
		}
		if waiting != mostLookups {
			t.Errorf("%d wait", waiting)
		}
	})
}

// storm returns the parts of the log's rate that endless lookups and replays have read.
func (v *validator) storm(replays int) (lookedUp, replayed float64) {
	const seconds = 20
	ctx, cancel := context.WithTimeout(context.Background(), seconds*time.Second)
	defer cancel()
	var group sync.WaitGroup
	for range replays {
		group.Go(func() {
			for ; ctx.Err() == nil && v.Wait(ctx, old); time.Sleep(2 * time.Millisecond) {
				v.replayed.Add(256 << 10)
			}
		})
	}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond / 2) {
		if v.allows(old) {
			v.lookedUp.Add(32 << 10)
		}
	}
	group.Wait()
	return float64(v.lookedUp.Load()) / seconds / logRate, float64(v.replayed.Load()) / seconds / logRate
}

func TestLookupsAndReplaysShareASmallPartOfTheDiskInARush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newValidator()
		if lookedUp, replayed := v.storm(10); lookedUp+replayed > 1.2/rushPart || min(lookedUp, replayed) < 0.3/rushPart {
			t.Errorf("lookups took %.3f of the log's rate, and replays %.3f", lookedUp, replayed)
		}
	})
}

func TestADebtHoldsUpOnlyOldRecordsAndOnlyInARush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newValidator()
		for range 1000 {
			if !v.allows(old) {
				t.Fatal("a lookup was refused, though memory had answered all")
			}
		}
		v.replayed.Add(1 << 30)
		if time.Sleep(time.Second); v.allows(old) || !v.allows(v.usage().Last-recentBytes/recordBytes/2) {
			t.Error("in debt, an old record may be read, or a recent one may not")
		}
		v.calm.Store(true)
		time.Sleep(freeAfter)
		if lookedUp, _ := v.storm(0); lookedUp < 0.6 {
			t.Errorf("after the rush, lookups took only %.3f of the log's rate", lookedUp)
		}
	})
}

func TestAReplayFromMemoryYieldsOnlyToFullLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newValidator()
		for _, full := range []bool{false, true} {
			v.linksFull.Store(full)
			v.Sent(old, logRate)
			if time.Sleep(time.Second); v.allows(old) == full {
				t.Errorf("with full links %v, a replay may go on: %v", full, full)
			}
		}
	})
}

func TestUpkeepsReadsDoNotStarveQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, allowed := newValidator(), 0
		for range 1000 {
			v.replayed.Add(logRate / 400)
			if time.Sleep(10 * time.Millisecond); v.allows(old) {
				allowed++
			}
		}
		if allowed < 50 {
			t.Errorf("%d lookups were allowed in ten seconds", allowed)
		}
	})
}

func TestAStrayReadFromTheDriveRefusesFewLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, refused := newValidator(), 0
		for i := range 1000 {
			if time.Sleep(time.Millisecond); !v.allows(old) {
				refused++
			}
			if i == 100 {
				v.lookedUp.Add(4096) // such as the file system's own
			}
		}
		if refused > 5 {
			t.Errorf("%d of 1000 were refused", refused)
		}
	})
}
