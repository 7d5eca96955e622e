package sequencer

import (
	"bytes"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// maxTwins is how many attempts may wait behind the one that holds their ID. If that one stays
// out of the log, they take its place one by one, so their number is what bounds their wait.
const maxTwins = 4

// check routes a write by its ID. The pending set comes first, and is entered
// before any lookup, so two attempts at one ID can never both be new.
func (s *Sequencer) check(w *write) {
	g := s.State.Gateways.OnLoop(w.key.Gateway)
	if g != nil && w.keyVersion <= g.Retired { // which its ingress has yet to learn
		w.refuse(wire.Receipt_RETIRED_KEY)
		return
	}
	switch first := s.pending.add(w); {
	case first == nil:
		if s.Index.IsNew(w.key) && !s.underLimit(w.key) {
			s.gather(w)
		} else {
			s.lookUp(w)
		}
	case first.index == 0 && len(s.retries[w.key]) >= maxTwins, first.aside && !w.setAside():
		w.refuse(wire.Receipt_LOOKUPS_BUSY)
	case first.index == 0:
		w.delay(forTwin)
		s.retries[w.key] = append(s.retries[w.key], w)
	default:
		w.repeats(ids.Match{Position: first.position, SamePayload: w.void == first.void && bytes.Equal(w.payload(), first.payload()), Void: first.void})
		if first.index <= s.commit {
			w.settle()
			return
		}
		last := s.uncommitted[len(s.uncommitted)-1]
		w.stage, last.deferred = forCommit, append(last.deferred, w)
	}
}

// gather takes a write whose ID has proved to be new.
func (s *Sequencer) gather(w *write) {
	switch {
	case w.void && s.State.Level() < record.Level4: // its ingress has applied more than the leader
		s.drop(w, wire.Receipt_NOT_CHECKED)
	case api.IsRawHash(w.key.ID) && s.State.Level() >= record.Level4:
		s.drop(w, wire.Receipt_NO_UUID)
	case w.chain != nil:
		s.holdForOrder(w)
	default:
		s.pass(w)
	}
}

// delay notes that a write's check has to wait, and so does the rest of its chain.
func (w *write) delay(until stage) {
	if w.stage = until; w.chain != nil {
		w.chain.delayed = true
	}
}

// drop refuses a write that holds its ID in the pending set.
func (s *Sequencer) drop(w *write, verdict wire.Receipt_Verdict) {
	w.refuse(verdict)
	s.release(w)
}

// release takes a write that will not be proposed out of the pending set.
func (s *Sequencer) release(w *write) {
	s.pending.remove(w)
	s.recheck(w.key)
}

// settleCopies gives a write's verdict to the retries behind it that have the very same bytes.
func (s *Sequencer) settleCopies(first *write) {
	if retries, waiting := s.retries[first.key]; waiting {
		s.retries[first.key] = slices.DeleteFunc(retries, func(w *write) bool {
			same := bytes.Equal(w.encoded, first.encoded)
			if same {
				w.position = first.position
				w.refuse(first.verdict)
			}
			return same
		})
	}
}

// recheck gives the retries that waited for an ID their turn.
func (s *Sequencer) recheck(key record.Key) {
	if len(s.retries) == 0 {
		return
	}
	retries := s.retries[key]
	delete(s.retries, key)
	for _, w := range retries {
		s.check(w)
	}
}
