package sequencer

import (
	"errors"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// A job takes about jobTime, so a slow lookup holds up few others.
	jobTime      = 5 * time.Millisecond
	mostInOneJob = 16

	// A write is refused if it would wait longer than expectedWait for its turn.
	// If that estimate proves wrong, it is refused after longestWait in the queue,
	// or longestJob in a job. Together they are less than the ingress waits.
	expectedWait = 250 * time.Millisecond
	longestWait  = time.Second
	longestJob   = 3 * time.Second
	sweepEvery   = 100 * time.Millisecond

	// firstLookupTime stands for the time of a lookup until one has been measured.
	firstLookupTime = 250 * time.Microsecond
	// A job counts as at most so many times slower than the last ones. A pause lengthens all that are running, and says nothing of the next.
	mostSlowing = 3
	// Failures further apart than this are separate events.
	failureGap = 2 * time.Second
)

// lookups is the writes whose IDs the index may know. They wait for the leader's
// reads and not for the cluster's syncs, so they are set aside.
type lookups struct {
	queue   turns
	running []*lookupJob
	// lookupTime is how long one has lately taken.
	lookupTime time.Duration
	sweptAt    time.Time
	// Every lookup from failingSince to failedAt has failed. Both are zero after a success.
	failingSince, failedAt time.Time
	// excusedAt is when a job last ended, or a pause or slow syncs could explain why none did.
	excusedAt time.Time
}

type lookupJob struct {
	// writes is nil once they have been refused, though the job still runs.
	writes  []*run
	began   time.Time
	results []lookupResult
	lookups int // which it has made
	done    bool
}

// lookupResult is for the last write of a unit that was looked up, at this place in its forward.
type lookupResult struct {
	at    int
	match ids.Match
	err   error
}

// stops reports whether it keeps a bundle out of the log, so that the rest need not be looked up just yet.
func (r *lookupResult) stops() bool {
	return r.err != nil || r.match.Position != 0 || r.match.Forgotten != 0
}

// LookupsFailing is how long lookups have kept failing, with no success among them, or have all hung.
func (s *Sequencer) LookupsFailing(now time.Time) time.Duration {
	if l := &s.lookups; len(l.running) > 0 && !l.running[0].done {
		if hung := min(l.sweptAt.Sub(l.running[0].began), l.sweptAt.Sub(l.excusedAt)); hung > longestJob {
			return hung
		}
	}
	if now.Sub(s.lookups.failedAt) > failureGap {
		return 0
	}
	return s.lookups.failedAt.Sub(s.lookups.failingSince)
}

// lookUp queues a unit that holds its IDs in the pending set, or refuses it.
// Gateways take turns, so one that floods is refused long before the others.
func (s *Sequencer) lookUp(w *run) {
	l := &s.lookups
	ahead, own := l.queue.ahead(w.key().Gateway)
	wait := time.Duration(ahead/host.LookupWorkers) * l.lookupTime
	// A bundle's writes keep the room that it had. Otherwise each repeat of a large one would get only the same few looked up.
	hasRoom := w.loose && w.aside || fitsPart(own, w, 4)
	if wait > expectedWait || !hasRoom || !w.setAside() {
		s.refuseLookup(w)
		return
	}
	w.delay(forLookup)
	l.queue.push(w, s.now)
}

// refuseLookup refuses the unit that holds some IDs, and the retries behind it.
func (s *Sequencer) refuseLookup(first *run) {
	s.pending.remove(first)
	first.refuse(wire.Receipt_LOOKUPS_BUSY)
	for _, h := range first.heads() {
		for _, w := range s.retries[h.Key] {
			w.refuse(wire.Receipt_LOOKUPS_BUSY)
		}
		delete(s.retries, h.Key)
	}
}

func (s *Sequencer) advanceLookups(now time.Time) {
	l := &s.lookups
	l.running = slices.DeleteFunc(l.running, func(job *lookupJob) bool {
		if job.done {
			s.finishJob(now, job)
		}
		return job.done
	})
	if now.Sub(l.sweptAt) >= sweepEvery {
		if paused := now.Sub(l.sweptAt) > longestWait; paused || s.SyncsAreSlow != nil && s.SyncsAreSlow() {
			l.excusedAt = now
		}
		l.sweptAt = now
		s.dropOverdue(now)
	}
	for l.queue.count > 0 && len(l.running) < host.LookupWorkers {
		s.startJob(now)
	}
}

// dropOverdue also drops the queued writes that nobody waits for any more.
func (s *Sequencer) dropOverdue(now time.Time) {
	dropped := s.lookups.queue.remove(func(w *run, queuedAt time.Time) bool {
		return !w.session.open() || now.Sub(queuedAt) > longestWait
	})
	for _, job := range s.lookups.running {
		if now.Sub(job.began) > longestJob {
			dropped, job.writes = append(dropped, job.writes...), nil
		}
	}
	for _, w := range dropped {
		if w.session.open() {
			s.refuseLookup(w)
		} else { // its gateway's next attempt may be waiting behind it
			s.drop(w, wire.Receipt_LOOKUPS_BUSY)
		}
	}
}

func (s *Sequencer) startJob(now time.Time) {
	l := &s.lookups
	gateways := s.State.Gateways.View()
	var writes []*run
	var doubts [][]int // for each, its writes that need a lookup
	for left := min(int(jobTime/l.lookupTime)+1, mostInOneJob); left > 0 && l.queue.count > 0; {
		w, places := l.queue.pop(), []int(nil)
		for i := w.from; i < w.to; i++ {
			if w.count() == 1 || w.needsLookup(i, gateways) {
				places = append(places, i)
			}
		}
		writes, doubts, left = append(writes, w), append(doubts, places), left-len(places)
	}
	job := &lookupJob{writes: writes, began: now, results: make([]lookupResult, len(writes))}
	l.running = append(l.running, job)
	s.Go(host.Lookups, func() {
		for i, w := range writes {
			result := &job.results[i]
			for n := 0; n < len(doubts[i]) && !result.stops(); n++ {
				var r record.Record
				result.at, job.lookups = doubts[i][n], job.lookups+1
				if r, result.err = w.record(result.at); result.err == nil {
					result.match, result.err = s.Index.FindSigned(&r, w.chain != nil)
				}
			}
		}
	}, func() { job.done = true })
}

func (s *Sequencer) finishJob(now time.Time, job *lookupJob) {
	l := &s.lookups
	l.excusedAt = now
	took := min(now.Sub(job.began)/time.Duration(max(job.lookups, 1)), mostSlowing*max(l.lookupTime, firstLookupTime))
	l.lookupTime = max(l.lookupTime+(took-l.lookupTime)/(2*host.LookupWorkers), time.Microsecond)
	for _, result := range job.results {
		switch {
		case errors.Is(result.err, ids.ErrBusy): // another leader would do no better
		case result.err == nil:
			l.failingSince, l.failedAt = time.Time{}, time.Time{}
		case now.Sub(l.failedAt) > failureGap:
			l.failingSince, l.failedAt = now, now
		default:
			l.failedAt = now
		}
	}
	for i, w := range job.writes {
		s.onLookup(w, job.results[i])
	}
}

func (s *Sequencer) onLookup(w *run, result lookupResult) {
	switch {
	case errors.Is(result.err, ids.ErrBusy):
		s.drop(w, wire.Receipt_LOOKUPS_BUSY)
	case result.err != nil:
		s.drop(w, wire.Receipt_NOT_CHECKED)
	case w.isBundle():
		s.onBundleLookup(w, result)
	case result.match.Position != 0:
		s.onFound(w, result.match)
	case state.MayBeLost(w.lost, w.key()): // which every leader of the epoch knows, so it needs no limit
		w.position = max(w.lost.Position, result.match.Forgotten)
		s.drop(w, wire.Receipt_TOO_OLD)
	case result.match.Forgotten != 0 || underLimit(w.key(), s.State.Gateways.View()):
		s.holdIfForgotten(w, result.match)
	default:
		s.gather(w)
	}
}

func (s *Sequencer) onFound(w *run, match ids.Match) {
	w.repeats(match)
	w.settle()
	s.settleCopies(w)
	s.release(w)
}
