package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/report"
)

const (
	// staleAfter is how far a reader may trail the log before it tries another validator.
	staleAfter = 2 * time.Second
	// resumeAfter is the pause before that.
	resumeAfter = 20 * time.Millisecond

	// Every timedEvery-th position has its delivery timed.
	timedEvery = 16
	timedSlots = 1 << 18
)

// readers is the scenario's readers, of every kind.
type readers struct {
	*run
	first uint64

	workers     sync.WaitGroup
	cancel      context.CancelFunc
	cancelExtra context.CancelFunc // ends the replaying, searching and stalled ones
	tails       []*tailReader
	replayed    atomic.Int64
	replayRate  float64
	searchers   searchers
	own         *ownTails

	highestAck atomic.Uint64
	acks       []ackTime
}

// ackTime is when a position was acknowledged. Later positions reuse the slot.
type ackTime struct {
	position atomic.Uint64
	at       atomic.Int64 // since the start
}

type tailReader struct {
	checker *check.Reader
	next    atomic.Uint64
	delay   report.Histogram
	longest atomic.Int64 // delay since takeLongestDelay
}

func newReaders(r *run, first uint64) *readers {
	return &readers{run: r, first: first, acks: make([]ackTime, timedSlots)}
}

// Acked implements part of load.Observer.
func (r *readers) Acked(position uint64, at time.Duration) {
	if position%timedEvery == 0 {
		slot := &r.acks[position/timedEvery%timedSlots]
		slot.at.Store(int64(at))
		slot.position.Store(position)
		r.expect(position)
	}
}

// expect notes that the log reaches at least to a position.
func (r *readers) expect(position uint64) {
	for {
		if old := r.highestAck.Load(); position <= old || r.highestAck.CompareAndSwap(old, position) {
			return
		}
	}
}

func (r *readers) start(ctx context.Context) {
	ctx, r.cancel = context.WithCancel(ctx)
	r.own.timing.Store(true)
	part := r.site.part
	// The checker's memory stays small only while somebody reads.
	for i := range max(part.Share(r.scenario.Readers), 1) {
		t := &tailReader{checker: r.log.Reader(fmt.Sprintf("reader %d", i+1), r.first)}
		t.next.Store(r.first)
		r.tails = append(r.tails, t)
		turn, from := r.firstTurn(i), source(r.oneValidator)
		var info api.Info
		if r.readsOnlyIDs() {
			if r.site.validators.at(turn).get(ctx, api.PathInfo, &info) == nil && info.Leads {
				turn++
			}
		} else if r.tailsByClient() {
			from = r.goClient
		}
		r.workers.Go(func() {
			r.read(ctx, from, t.checker, turn, math.MaxUint64, func(records []api.Record) {
				if i == 0 {
					r.own.compare(records)
				}
				r.delivered(t, records)
			})
			t.checker.Flush()
		})
	}
	extra, cancel := context.WithCancel(ctx)
	r.cancelExtra = cancel
	for i := range part.Share(r.scenario.ReplayReaders) {
		r.workers.Go(func() { r.replay(extra, i) })
	}
	for i := range part.Share(r.scenario.SearchReaders) {
		r.workers.Go(func() { r.search(extra, r.firstTurn(i)) })
	}
	for i := range part.Share(r.scenario.StalledReaders) {
		r.workers.Go(func() { r.stall(extra, r.firstTurn(i)) })
	}
}

// firstTurn gives the readers of all parts different validators, in the regions by turns.
func (r *readers) firstTurn(reader int) int {
	turn, regions := reader*r.site.part.Of+r.site.part.Index, r.scenario.Cluster.Regions
	if len(regions) == 0 {
		return turn
	}
	region := turn % len(regions)
	return regions[:region].Validators() + turn/len(regions)%regions[region].Validators
}

func (r *readers) delivered(t *tailReader, records []api.Record) {
	t.next.Store(t.checker.Next())
	if r.readsOnlyIDs() {
		return // it is not one of the scenario's readers
	}
	for i := range records {
		if records[i].Position%timedEvery == 0 {
			r.time(t, records[i].Position)
		}
	}
}

// delayOf is the time since a timed position was acknowledged. It is none if the reader has that before the gateway.
func (r *readers) delayOf(position uint64) (delay time.Duration, ok bool) {
	if slot := &r.acks[position/timedEvery%timedSlots]; slot.position.Load() >= position {
		return r.now() - time.Duration(slot.at.Load()), true
	}
	return 0, r.site.part.Of == 1 // or else it may be another part's write
}

func (r *readers) time(t *tailReader, position uint64) {
	delay, ok := r.delayOf(position)
	if !ok {
		return
	}
	if t.delay.AddWait(delay); int64(delay) > t.longest.Load() {
		t.longest.Store(int64(delay))
	}
}

func (r *readers) takeLongestDelay() (longest time.Duration) {
	for _, t := range r.tails {
		longest = max(longest, time.Duration(t.longest.Swap(0)))
	}
	return longest
}

// read takes a checker through a position, from the validator whose turn it is
// and then from others, as each fails or falls behind.
func (r *readers) read(ctx context.Context, from source, checker *check.Reader, turn int, through uint64, seen func([]api.Record)) {
	for checker.Next() <= through {
		err := r.readFrom(ctx, from, turn, checker, through, seen)
		if failure, ok := errors.AsType[*api.Error](err); ok && failure.Reason == api.Trimmed {
			if r.Remote == nil && r.scenario.Cluster.RetainMiB == 0 {
				r.violations.Add(check.LostWrite, "the log starts at %d, though it has no retention", failure.FirstPosition)
			}
			checker.Trimmed(failure.FirstPosition)
		} else {
			turn++
		}
		if err != nil && !pause.For(ctx, resumeAfter) {
			return
		}
	}
}

func (r *readers) readFrom(ctx context.Context, from source, turn int, checker *check.Reader, through uint64, seen func([]api.Record)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var next atomic.Uint64
	next.Store(checker.Next())
	go func() {
		defer cancel()
		for {
			// A tail of one validator must keep up with the log. Any other reader need only move:
			// the client leaves validators by itself, and would never catch up if it kept starting anew.
			owed := next.Load()
			if through == math.MaxUint64 && !r.tailsByClient() {
				owed = max(r.highestAck.Load(), r.log.Next()-1)
			}
			if !pause.For(ctx, staleAfter) || next.Load() <= owed {
				return
			}
		}
	}()
	return from(ctx, turn, checker.Next(), func(records []api.Record) bool {
		records = records[:min(uint64(len(records)-1), through-checker.Next())+1]
		checker.VisitAll(records)
		next.Store(checker.Next())
		seen(records)
		return checker.Next() <= through
	})
}

func (r *readers) replay(ctx context.Context, i int) {
	for pause.For(ctx, resumeAfter) {
		checker := r.log.Reader(fmt.Sprintf("replay reader %d", i+1), 1)
		r.read(ctx, r.oneValidator, checker, r.firstTurn(len(r.tails)+i), r.log.Next()-1, func(records []api.Record) { r.replayed.Add(int64(len(records))) })
	}
}

// stall opens a tail and leaves it unread.
func (r *readers) stall(ctx context.Context, turn int) {
	for ; pause.For(ctx, resumeAfter); turn++ {
		if body, _, err := r.site.validators.at(turn).Open(ctx, tailPath(0, r.site.info.Epoch), nil); err == nil {
			<-ctx.Done()
			body.Close()
		}
	}
}

// stopReplay ends the readers that are there only to add load.
func (r *readers) stopReplay() {
	r.cancelExtra()
	r.replayRate = math.Round(float64(r.replayed.Load()) / r.now().Seconds())
}

// reached reports whether every tail has read a position.
func (r *readers) reached(position uint64) bool {
	for _, t := range r.tails {
		if t.next.Load() <= position {
			return false
		}
	}
	return true
}

func (r *readers) stop() {
	r.cancel()
	r.workers.Wait()
}

// fill must follow stop.
func (r *readers) fill(m *report.Run) {
	m.Counts.ReplayPerSecond = r.replayRate
	m.Counts.SearchPerSecond = math.Round(r.searchers.rate())
	m.OwnTailDelay.Merge(&r.own.delay)
	for _, t := range r.tails {
		m.TailDelay.Merge(&t.delay)
	}
}
