package sequencer

import (
	"slices"
	"time"
)

const (
	// Disks have a queue if commits take more than this part of the horizon.
	queuePart = 4
	// With a longer fixed delay, the second sync costs more than placing saves.
	shortSyncs = 60 * time.Millisecond
)

// worthPlacing decides whether the next batch goes to a majority of the disks only.
func (s *Sequencer) worthPlacing() bool {
	if s.Placer == nil || !s.Placer.Able() {
		return false
	}
	f := s.credit.Figures()
	return f.Fixed < shortSyncs && (f.FairRate > 0 || s.credit.Delay() > f.Horizon/queuePart)
}

// store sends a sifted batch to its holders. One that is not placed only waits for its turn.
// From here on flow control counts it as being at the disks.
func (s *Sequencer) store(now time.Time, p *packing) {
	p.proposedAt, p.counted = now, p.recordBytes
	s.credit.OnPropose(now, p.counted)
	s.storing = append(s.storing, p)
}

// proposeStored proposes, first in, first out, the batches that a majority has synced.
func (s *Sequencer) proposeStored(now time.Time) {
	for _, p := range s.storing {
		if p.ready && p.body != nil && p.store == nil {
			p.store = s.Placer.Store(now, p.body)
			p.draft.Name(p.store.ID)
		}
	}
	for len(s.storing) > 0 {
		p := s.storing[0]
		if !p.ready || p.body != nil && (p.store == nil || !p.store.Done()) {
			return
		}
		if s.sift(p) && len(p.writes) > 0 { // a key has changed meanwhile
			p.placed = false
			s.pack(p)
			continue
		}
		s.storing = slices.Delete(s.storing, 0, 1)
		s.place(now, p)
		if p.index == 0 {
			s.credit.OnWithdraw(now, 1, p.counted)
		} else {
			s.credit.OnWithdraw(now, 0, p.counted-p.recordBytes)
		}
	}
}
