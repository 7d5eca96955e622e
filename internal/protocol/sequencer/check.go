package sequencer

import (
	"bytes"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// write is a forwarded write that is not yet both sealed and indexed.
type write struct {
	session      *session
	number       uint64
	encoded      []byte
	key          record.Key
	hash         uint32 // of key, in the pending set
	keyVersion   uint32
	payloadBytes uint32

	verdict  wire.Receipt_Verdict
	position uint64
	index    uint64 // of the entry that holds it, once that is proposed
}

func (w *write) payload() []byte { return w.encoded[len(w.encoded)-int(w.payloadBytes):] }

// repeats makes w a retry of the write at a position.
func (w *write) repeats(position uint64, samePayload bool) {
	w.position, w.verdict = position, wire.Receipt_CONFLICT
	if samePayload {
		w.verdict = wire.Receipt_DUPLICATE
	}
}

// check routes a write by its ID. The pending set comes first, and is entered
// before any lookup, so two attempts at one ID can never both be new.
func (s *Sequencer) check(w *write) {
	switch first := s.pending.add(w); {
	case first == nil:
		if s.Index.IsNew(w.key) {
			s.gather(w)
		} else {
			s.lookups.queued = append(s.lookups.queued, w)
		}
	case first.index == 0:
		s.waiting[w.key] = append(s.waiting[w.key], w)
	default:
		w.repeats(first.position, bytes.Equal(w.payload(), first.payload()))
		if first.index <= s.commit {
			w.seal()
			return
		}
		last := s.uncommitted[len(s.uncommitted)-1]
		last.riders = append(last.riders, w)
	}
}

func (s *Sequencer) gather(w *write) {
	s.gathered = append(s.gathered, w)
	s.gatheredBytes += len(w.encoded)
}

// release takes a write that will not be proposed out of the pending set.
func (s *Sequencer) release(w *write) {
	s.pending.remove(w)
	s.recheck(w.key)
}

// recheck gives the retries that waited for an ID their turn.
func (s *Sequencer) recheck(key record.Key) {
	if len(s.waiting) == 0 {
		return
	}
	retries := s.waiting[key]
	delete(s.waiting, key)
	for _, w := range retries {
		s.check(w)
	}
}

// A slow lookup holds up only the few in its own job.
const (
	lookupJobs = 4
	lookupsPer = 16
)

// lookups holds the writes whose IDs the index may know. Credit bounds them.
type lookups struct {
	queued  []*write
	running int
	// failing is set if the latest failed, and workedAt is when it was last not.
	failing  bool
	workedAt time.Time
}

// LookupsFailing is how long every lookup of an ID has failed.
func (s *Sequencer) LookupsFailing(now time.Time) time.Duration {
	if !s.lookups.failing {
		return 0
	}
	return now.Sub(s.lookups.workedAt)
}

func (s *Sequencer) startLookups(now time.Time) {
	if !s.lookups.failing {
		s.lookups.workedAt = now
	}
	for len(s.lookups.queued) > 0 && s.lookups.running < lookupJobs {
		n := min(len(s.lookups.queued), lookupsPer)
		job := s.lookups.queued[:n]
		s.lookups.queued = s.lookups.queued[n:]
		s.lookups.running++

		matches, errs := make([]ids.Match, n), make([]error, n)
		s.Go(host.Lookups, func() {
			for i, w := range job {
				matches[i], errs[i] = s.Index.Find(w.key, w.payload())
			}
		}, func() {
			s.lookups.running--
			for i, w := range job {
				s.onLookup(w, matches[i], errs[i])
			}
		})
	}
}

func (s *Sequencer) onLookup(w *write, match ids.Match, err error) {
	switch s.lookups.failing = err != nil; {
	case err != nil:
		w.verdict = wire.Receipt_NOT_CHECKED
	case match.Position != 0:
		w.repeats(match.Position, match.SamePayload)
	default:
		s.gather(w)
		return
	}
	w.seal()
	s.release(w)
}
