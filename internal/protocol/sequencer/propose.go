package sequencer

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/base/oldids"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	fullEntry = 256 << 10

	// Each entry costs some 32 messages and a frame on every disk, so while the
	// disks are busy the leader gathers writes for the next.
	entryCost            = 250 * time.Microsecond
	minGather, maxGather = 500 * time.Microsecond, 8 * time.Millisecond
	// Where syncs are long, this many entries in a commit's time keep every one of them full.
	gatherParts = 8
)

// entry is a proposed entry that has not been applied.
type entry struct {
	index      uint64
	proposedAt time.Time
	// recordBytes is what credit and shares count. What the entry takes on disk depends
	// on other gateways' payloads, so storedBytes only keeps the queue from overflowing.
	recordBytes, storedBytes int
	writes                   []*write
	// deferred holds writes that have no place in it, but whose receipts wait for its commit.
	deferred []*write
}

// propose turns what has gathered into entries, if it is time.
func (s *Sequencer) propose(now time.Time) (next time.Time) {
	for s.proposePacked(now); len(s.gathered) > 0 && len(s.packing) < maxPacking && s.room() > 0; s.proposePacked(now) {
		busy := len(s.uncommitted)+len(s.packing) > 0
		if due := s.gatherUntil(); busy && s.gatheredBytes < fullEntry && now.Before(due) {
			return due
		}
		s.cut(now)
	}
	if len(s.packing) == 0 && s.credit.WantsEmptyEntry() {
		s.append(now, nil, &entry{}) // if Raft drops it, the next call tries again
	}
	return time.Time{}
}

// room is how many more bytes flow control lets at the disks just now.
func (s *Sequencer) room() int {
	room := s.credit.Room()
	for _, p := range s.packing {
		room -= p.recordBytes
	}
	return room
}

func (s *Sequencer) gatherUntil() time.Time {
	delay := s.credit.Delay()
	return s.cutAt.Add(min(max(flow.Gather(entryCost, delay), delay/gatherParts, minGather), maxGather))
}

// proposePacked proposes the entries that are ready, in the order of their cutting.
func (s *Sequencer) proposePacked(now time.Time) {
	for len(s.packing) > 0 && s.packing[0].ready {
		p := s.packing[0]
		if s.sift(p) && len(p.writes) > 0 {
			s.pack(p) // again, without those that were dropped
			continue
		}
		s.packing = slices.Delete(s.packing, 0, 1)
		s.place(now, p)
	}
}

// sift judges an entry's writes, and reports whether it has dropped any.
func (s *Sequencer) sift(p *packing) bool {
	before := len(p.writes)
	p.writes = slices.DeleteFunc(p.writes, func(w *write) bool {
		if w.verdict = w.keepOrder(s.judge(w)); !w.keptOutOfLog() {
			return false
		}
		w.settle()
		p.dropped, p.recordBytes = append(p.dropped, w), p.recordBytes-len(w.encoded)
		return true
	})
	return len(p.writes) < before
}

// place gives a sifted entry its positions and its date, and proposes it.
func (s *Sequencer) place(now time.Time, p *packing) {
	e := p.entry
	var data []byte
	refusal, fits := wire.Receipt_NOT_PROPOSED, p.err == nil
	if s.credit.Overflowing() {
		refusal, fits = wire.Receipt_NO_ROOM, false
	}
	if len(e.writes) > 0 && fits {
		timeOfDay, agreed := s.TimeOfDay(now)
		s.date = s.date.Next(s.State.Level(), timeOfDay, agreed)
		data = p.draft.Place(s.LastPosition+1, s.date)
	}
	if len(e.writes) > 0 && (!fits || !s.append(now, data, e)) {
		for _, w := range e.writes {
			w.refuse(w.keepOrder(refusal))
		}
		p.dropped, e.writes = append(p.dropped, e.writes...), nil
	}
	for _, w := range e.writes {
		s.LastPosition++
		w.stage, w.position, w.index = forCommit, s.LastPosition, e.index
		s.recheck(w.key)
	}
	for _, w := range p.dropped {
		s.release(w)
	}
}

// judge decides whether a write with a new ID may take the next place in the log.
// If it may, the verdict is the one that it will have earned once its entry commits.
func (s *Sequencer) judge(w *write) wire.Receipt_Verdict {
	gateway := s.State.Gateways.OnLoop(w.key.Gateway)
	switch {
	case !w.session.open():
		return wire.Receipt_NOT_PROPOSED
	case gateway == nil || gateway.Key(w.keyVersion) == nil || s.keyChanges[gateway.Name] != 0:
		return wire.Receipt_NOT_CHECKED
	case w.acceptedAt < record.Level4 && s.level >= record.Level4 && oldids.Marked(w.key.ID):
		return wire.Receipt_NOT_CHECKED // it may be from an outbox of release 0.4.0, of which nothing may follow that level's entry
	case w.keyVersion <= gateway.Retired:
		return wire.Receipt_RETIRED_KEY
	}
	w.weight = float32(gateway.Weight)
	return wire.Receipt_COMMITTED
}

func (s *Sequencer) append(now time.Time, data []byte, e *entry) bool {
	index, ok := s.Propose(data)
	if ok {
		e.index, e.proposedAt, e.storedBytes = index, now, len(data)
		s.credit.OnPropose(now, e.recordBytes, e.storedBytes)
		s.uncommitted = append(s.uncommitted, e)
	}
	return ok
}
