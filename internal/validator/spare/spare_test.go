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
	quickFor           time.Duration
}

func newValidator() *validator {
	v, began := &validator{}, time.Now()
	v.Disk = NewDisk(func() Usage {
		bytes := uint64(time.Since(began).Seconds() * logRate)
		return Usage{Rush: !v.calm.Load(), LinksFull: v.linksFull.Load(), QuickFor: v.quickFor, Bytes: bytes, Records: bytes / recordBytes, Last: bytes / recordBytes}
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

// catchUp returns the parts of the log's rate that a tail gets, and that it reads from the drive,
// which gives one turn in so many. It could take twice the log. Lookups from memory run beside it.
func (v *validator) catchUp(coldEvery int) (sent, cold float64) {
	const seconds, turnBytes, turnTime = 20, logRate / 250, 2 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), seconds*time.Second)
	defer cancel()
	turns := 0
	for ; ctx.Err() == nil && v.Wait(ctx, old); turns++ {
		if turns%coldEvery == 0 {
			v.replayed.Add(turnBytes)
		}
		time.Sleep(turnTime)
		v.Sent(old, turnBytes)
		v.allows(old)
	}
	return float64(turns) * turnBytes / seconds / logRate, float64(v.replayed.Load()) / seconds / logRate
}

func TestATailThatIsBehindTakesWhatTheDiskCanSpare(t *testing.T) {
	for name, c := range map[string]struct {
		coldEvery           int
		quickFor            time.Duration
		linksFull           bool
		leastSent, mostCold float64
	}{
		"a few pages are missing":      {coldEvery: 100, leastSent: 1.8, mostCold: 0.035},
		"more are, beside quick syncs": {coldEvery: 25, quickFor: time.Second, leastSent: 1.8, mostCold: 0.09},
		"all are, on a full disk":      {coldEvery: 1, leastSent: 0.025, mostCold: 0.035},
		"all are, just under a cap":    {coldEvery: 1, quickFor: freeAfter, leastSent: 0.07, mostCold: 0.09},
		"all are, on a fast disk":      {coldEvery: 1, quickFor: time.Minute, leastSent: 1.8, mostCold: 2.1},
		"all are, beside full links":   {coldEvery: 1, quickFor: time.Minute, linksFull: true, leastSent: 0.01, mostCold: 0.035},
	} {
		synctest.Test(t, func(t *testing.T) {
			v := newValidator()
			v.quickFor = c.quickFor
			v.linksFull.Store(c.linksFull)
			if sent, cold := v.catchUp(c.coldEvery); sent < c.leastSent || cold > c.mostCold {
				t.Errorf("%s: it got %.3f of the log's rate, and read %.3f from the drive", name, sent, cold)
			}
		})
	}
}
