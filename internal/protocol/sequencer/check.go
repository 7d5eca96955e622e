package sequencer

import (
	"bytes"
	"errors"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// maxRetriesOfID is how many attempts may wait behind the one that holds their ID. If that one stays
// out of the log, they take its place one by one, so their number is what bounds their wait.
const maxRetriesOfID = 4

// check routes writes by their IDs, and splits their run unless they all go the same way. The pending
// set comes first, and is entered before any lookup, so two attempts at one ID can never both be new.
func (s *Sequencer) check(r *run) {
	gateways, outdated := s.State.Gateways.View(), r.applied < s.released
	if outdated { // it has waited, and an ID may have passed from the pending set to the index since that was asked
		s.Index.AreNew(r.heads(), r.isNew[r.from:r.to])
	}
	if r.isUnit() {
		s.checkUnit(r, gateways)
		return
	}
	if !outdated && gateways == r.gateways || r.countPlain(r.from, r.to, gateways) == r.count() {
		if holder, _ := s.pending.add(r); holder == nil {
			s.gatherInOrder(r)
			return
		}
	}
	for _, w := range r.split() {
		s.checkUnit(w, gateways)
	}
}

func (s *Sequencer) checkUnit(w *run, gateways *state.Registry) {
	if keyVerdict(&w.heads()[0], gateways) == wire.Receipt_RETIRED_KEY { // which its ingress has yet to learn
		w.refuse(wire.Receipt_RETIRED_KEY)
		return
	}
	switch first, at := s.pending.add(w); {
	case first == nil:
		s.route(w, gateways)
	case first == w:
		w.refuse(wire.Receipt_TWICE_IN_BUNDLE)
	case first.index == 0:
		s.waitBehind(w, first, first.batch.Heads[at].Key)
	case w.isBundle():
		s.checkBehindProposal(w, first, at, gateways)
	default:
		s.onRepeat(w, first, at)
	}
}

// route takes a unit that holds its IDs in the pending set.
func (s *Sequencer) route(w *run, gateways *state.Registry) {
	if w.foundByIngress() {
		s.takeFindings(w, gateways)
		return
	}
	for i := w.from; i < w.to; i++ {
		if w.needsLookup(i, gateways) {
			s.lookUp(w)
			return
		}
	}
	s.gather(w)
}

func (f *forward) needsLookup(i int, gateways *state.Registry) bool {
	key := f.batch.Heads[i].Key
	return !f.isNew[i] || underLimit(key, gateways) || state.MayBeLost(f.lost, key)
}

// waitBehind takes a unit of which one ID is held by an attempt that is not yet proposed.
func (s *Sequencer) waitBehind(w, first *run, key record.Key) {
	if len(s.retries[key]) >= maxRetriesOfID || w.waits >= maxRetriesOfID || first.mayWaitFor(w) || first.aside && !w.setAside() {
		w.refuse(wire.Receipt_LOOKUPS_BUSY)
		return
	}
	w.delay(forEarlierAttempt)
	w.waits++
	first.awaited, s.retries[key] = true, append(s.retries[key], w)
}

// onRepeat takes a write whose ID is that of one in a proposed entry, or a copy of a bundle there.
func (s *Sequencer) onRepeat(w, first *run, at int) {
	same, err := w.sameContent(first.forward, at)
	if err != nil {
		w.refuse(wire.Receipt_NOT_CHECKED)
		return
	}
	w.repeats(ids.Match{Position: first.position + uint64(at-first.from), SamePayload: same, Void: first.batch.Heads[at].Void})
	if first.index <= s.commit {
		w.settle()
		return
	}
	last := s.uncommitted[len(s.uncommitted)-1]
	w.stage, last.deferred = forCommit, append(last.deferred, w)
}

// sameSignature shows, without any payload, that a run's first write is a copy of another, and its bundle a copy of the other's.
func (r *run) sameSignature(other *forward, at int) bool {
	return bytes.Equal(r.batch.Signature(r.from), other.batch.Signature(at)) && r.batch.Place(r.from).Index == other.batch.Place(at).Index
}

func (r *run) sameContent(other *forward, at int) (bool, error) {
	if r.sameSignature(other, at) {
		return true, nil
	}
	ours, ourErr := r.record(r.from)
	theirs, theirErr := other.record(at)
	return ours.SameContent(&theirs), errors.Join(ourErr, theirErr)
}

// gather takes a unit whose IDs have proved to be new.
func (s *Sequencer) gather(w *run) {
	switch {
	case w.isBundle():
		s.gatherBundle(w)
	case api.IsRawHash(w.key().ID):
		s.drop(w, wire.Receipt_NO_UUID)
	case w.loose:
		s.drop(w, wire.Receipt_UNBUNDLE)
	default:
		s.gatherInOrder(w)
	}
}

func (s *Sequencer) gatherInOrder(r *run) {
	if r.chain != nil {
		s.holdForOrder(r)
	} else {
		s.pass(r)
	}
}

// delay notes that a write's check has to wait, and so does the rest of its chain.
func (r *run) delay(until stage) {
	if r.stage = until; r.chain != nil {
		r.chain.delayed = true
	}
}

// drop refuses writes that hold their IDs in the pending set.
func (s *Sequencer) drop(r *run, verdict wire.Receipt_Verdict) {
	r.refuse(verdict)
	s.release(r)
}

// release takes writes that will not be proposed out of the pending set.
func (s *Sequencer) release(r *run) {
	s.pending.remove(r)
	s.recheck(r)
}

// settleCopies gives a write's verdict to the retries behind it that are the very same.
func (s *Sequencer) settleCopies(first *run) {
	if retries, waiting := s.retries[first.key()]; waiting {
		s.retries[first.key()] = slices.DeleteFunc(retries, func(w *run) bool {
			same := w.count() == first.count() && w.sameSignature(first.forward, first.from)
			if same {
				w.position = first.position
				w.refuse(first.verdict)
			}
			return same
		})
	}
}

// recheck gives the retries that waited for a run's IDs their turn.
func (s *Sequencer) recheck(r *run) {
	if !r.awaited {
		return
	}
	for _, h := range r.heads() {
		retries := s.retries[h.Key]
		delete(s.retries, h.Key)
		for _, w := range retries {
			s.check(w)
		}
	}
}
