package sequencer

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/record"
)

// Packing a batch takes longer than all else that the leader does for its writes. So a large Forward comes
// packed, and becomes an entry as it is. The leader packs the rest off the loop, several batches at a time.
// The writes have no positions meanwhile, and are judged only afterwards, when they are proposed.
const (
	// maxPacking is how many entries workers may have at once, and maxCut how many may be cut and not proposed.
	maxPacking, maxCut = 16, 128
	// An ingress is told to stop packing for packingPause once so many of its entries in a row had to be taken apart.
	// Those that were not whole must also span spoiledFor. One slow lookup spoils several, and a
	// leader that then packed all of that ingress's writes would only get slower at its lookups.
	spoiledInARow = 4
	spoiledFor    = 250 * time.Millisecond
	packingPause  = time.Second
	// A run may overshoot what flow control allows by one part in so many of the window. A longer one is split.
	overshootPart = 16
)

// packing is an entry that has been cut from the gathered writes, and not proposed.
type packing struct {
	*entry
	// level is fixed at the cut, so that no batch in rows follows a packed one.
	level record.Level
	// dropped left the entry after it was cut. They hold their IDs until it is proposed.
	dropped []*run

	ready, byIngress bool
	draft            record.Draft
	err              error
}

func (s *Sequencer) overshoot() int { return int(s.credit.Figures().Window / overshootPart) }

func (s *Sequencer) mayCut() bool { return s.atWorkers() < maxPacking && len(s.packing) < maxCut }

func (s *Sequencer) atWorkers() (count int) {
	for _, p := range s.packing {
		if !p.ready {
			count++
		}
	}
	return count
}

// cut takes one entry from the first so many gathered runs, and begins to pack it.
func (s *Sequencer) cut(now time.Time, among int) {
	most := min(fullEntry-record.RowsHeaderBytes, s.room())
	count, bytes := 0, 0
	for ; count < among && bytes < most; count++ {
		if r := s.gathered[count]; !r.isUnit() && bytes+r.sizes.bytes > most+min(s.overshoot(), fullEntry) {
			parts := r.split()
			s.gathered, among = slices.Replace(s.gathered, count, count+1, parts...), among+len(parts)-1
		}
		bytes += s.gathered[count].sizes.bytes
	}
	s.cutAt = now
	s.pack(s.cutRuns(0, count, bytes))
}

func (s *Sequencer) cutRuns(from, to, bytes int) *packing {
	p := &packing{entry: &entry{runs: slices.Clone(s.gathered[from:to]), recordBytes: bytes}, level: s.State.Level()}
	s.gathered, s.gatheredBytes = slices.Delete(s.gathered, from, to), s.gatheredBytes-bytes
	s.packing = append(s.packing, p)
	return p
}

// firstPacked finds the first gathered runs that are the whole of a packed Forward. If there are none, both results are the end.
func (s *Sequencer) firstPacked() (from, to int) {
	for from := 0; s.gatheredDrafts && from < len(s.gathered); from++ {
		f := s.gathered[from].forward
		if f.draft == nil {
			continue
		}
		next, to := 0, from
		for ; to < len(s.gathered) && s.gathered[to].forward == f && s.gathered[to].from == next; to++ {
			next = s.gathered[to].to
		}
		whole := next == len(f.batch.Heads)
		if whole && f.batch.RecordBytes-s.overshoot() <= s.room() {
			return from, to
		}
		f.draft = nil
		f.session.noteSpoiled(s.now, whole)
	}
	s.gatheredDrafts = false
	return len(s.gathered), len(s.gathered)
}

func (s *session) noteSpoiled(now time.Time, whole bool) {
	if s.spoiled++; s.spoiled == 1 {
		s.spoiledSince = now
	}
	if s.spoiled >= spoiledInARow && (whole || now.Sub(s.spoiledSince) >= spoiledFor) {
		s.packsAgainAt = now.Add(packingPause)
	}
}

// cutPacked takes the runs that firstPacked has found.
func (s *Sequencer) cutPacked(from, to int) {
	f := s.gathered[from].forward
	p := s.cutRuns(from, to, f.batch.RecordBytes)
	p.draft, p.ready, p.byIngress, f.session.spoiled = *f.draft, true, true, 0
}

func (s *Sequencer) pack(p *packing) {
	runs, effort := p.runs, record.EffortFor(p.recordBytes, max(s.atWorkers()-1, 0), s.credit.Delay())
	s.work(host.Packers, p.recordBytes, func() { p.draft, p.err = packRuns(p.level, runs, effort) }, &p.ready)
}

// packRuns reads only what never changes in a run.
func packRuns(level record.Level, runs []*run, effort record.Effort) (record.Draft, error) {
	packer := record.NewPacker(level)
	for _, r := range runs {
		for i := r.from; i < r.to; i++ {
			next, err := r.record(i)
			if err != nil {
				return record.Draft{}, err
			}
			packer.Add(&next)
		}
	}
	return packer.Finish(effort)
}
