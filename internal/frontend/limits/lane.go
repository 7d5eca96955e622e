package limits

import (
	"context"
	"sync"
	"time"
)

const (
	// shortestRest keeps rests long enough for a timer to honour.
	shortestRest = time.Millisecond
	// longestRun is how long a slot works before it yields. Readers that hand it on never let a core run
	// out of work, and only then does the runtime look at the network, where the peers' messages wait.
	longestRun = time.Millisecond
	// quietAfter is how long the log must stand still before nobody rests.
	quietAfter = 100 * time.Millisecond

	// A slot rests for slowRest times what a turn overran, and for longestRest at most.
	slowRest    = 9
	longestRest = time.Second

	// No slot rests until each reader has had leastGain records for each that the log has
	// grown by, so one that stopped catches up in about as long again. Each is due mostDue at most.
	leastGain = 2
	mostDue   = 1 << 17
)

// Lane bounds how many readers use a core at once. They take turns in the
// order of their arrival, and Budget.Readers bounds how many wait.
type Lane struct {
	// slots holds the free ones.
	slots chan slot
	rest  time.Duration
	// yield returns once the rest of the process has had the chance to run.
	yield func()
	// brisk, if set, is the longest that a turn takes unless it waits for the disk. No
	// client slows a search, so one that overruns must leave the disk to writes by itself.
	brisk time.Duration

	mu      sync.Mutex
	waiting int
	last    uint64
	grew    time.Time // when last was seen to change
	due     uint64    // the records that its readers must pass to gain on the log
}

type slot struct {
	// owed is rest, and worked is since it last yielded.
	owed, worked time.Duration
}

// newLane returns a lane of n slots. While writes are coming in and readers
// compete, each slot idles for rest times as long as it works. A lone reader,
// any number on an idle log, and those that would not gain on the log run at full speed.
func newLane(n, rest int) *Lane {
	l := &Lane{slots: make(chan slot, n), rest: time.Duration(rest), yield: func() {}}
	for range n {
		l.slots <- slot{}
	}
	return l
}

// Run waits for a turn and calls work, unless ctx ends first. Last is the log's
// newest position, from which the lane tells whether writes are coming in.
// Work returns how many records it has passed.
func (l *Lane) Run(ctx context.Context, last uint64, work func() (passed uint64)) error {
	joined := time.Now()
	l.join(last)
	select {
	case <-ctx.Done():
		l.leave(0)
		return ctx.Err()
	case s := <-l.slots:
		if s.worked >= longestRun {
			l.yield()
			s.worked = 0
		}
		start := time.Now()
		passed := work()
		took := time.Since(start)
		s.worked += took
		mayRest, grew := l.leave(passed)
		if mayRest && time.Since(grew) < quietAfter {
			s.owed += l.rest * took
		}
		// The lane hears of no write while a slow turn lasts, so it goes by what it knew before.
		if l.brisk > 0 && took > l.brisk && joined.Sub(grew) < quietAfter {
			s.owed += min(slowRest*(took-l.brisk), longestRest)
		}
		if s.owed < shortestRest {
			l.slots <- s
		} else {
			time.AfterFunc(s.owed, func() { l.slots <- slot{} })
		}
		return nil
	}
}

func (l *Lane) join(last uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting++
	if last > l.last {
		readers := uint64(l.waiting)
		if readers > 1 { // or the log grew while nobody was waiting
			l.due = min(l.due+readers*leastGain*(last-l.last), readers*mostDue)
		}
		l.last, l.grew = last, time.Now()
	}
}

// leave reports whether other readers want the cores and all are gaining on the log, and when that last grew.
func (l *Lane) leave(passed uint64) (mayRest bool, grew time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting--
	l.due -= min(l.due, passed)
	return l.waiting >= cap(l.slots) && l.due == 0, l.grew
}
