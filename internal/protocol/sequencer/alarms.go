package sequencer

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/record"
)

// The index cannot rule out a few new IDs in 100,000. One such false alarm would have a packed Forward of a thousand
// writes unpacked and packed again, and so would those that follow in its sequence. So a Forward with only a few
// is not taken until they have been looked up, or for a few times as long as its writes would have gathered.
const (
	mostAlarms = 4
	// maxClearing also bounds the workers that a hung disk can hold.
	maxClearing = 3
	// With a patience of 1, a third of a busy leader's lookups were late, and each spoiled about three more Forwards.
	clearingPatience = 3
)

// alarm is a write of a packed Forward that the index has not ruled out.
type alarm struct {
	at      int
	ordered bool
	isFalse bool // belongs to a worker until the Forward is cleared
}

// noteAlarms is for the worker that opens the Forward.
func (f *forward) noteAlarms() {
	for _, r := range f.runs {
		for at := r.from; f.draft != nil && r.isUnit() && at < r.to; at++ {
			if f.isNew[at] {
				continue
			}
			if f.alarms = append(f.alarms, alarm{at: at, ordered: r.chain != nil}); len(f.alarms) > mostAlarms {
				f.alarms = nil
				return
			}
		}
	}
}

// awaitsClearing takes a Forward that has been opened. It begins the lookups, if there is room for them.
func (s *Sequencer) awaitsClearing(now time.Time, f *forward) bool {
	switch {
	case f.alarms == nil:
		return false
	case f.cleared:
		for _, a := range f.alarms {
			f.isNew[a.at] = a.isFalse
		}
		f.alarms, f.err = nil, f.makeRuns()
		return false
	case f.clearingUntil.IsZero():
		f.clearingUntil = now.Add(clearingPatience * flow.GatherEntry(s.credit.Delay()))
	}
	awaits := now.Before(f.clearingUntil)
	if awaits && !f.clearing && s.arrivals.clearing < maxClearing {
		s.clearAlarms(f)
	}
	return awaits
}

func (s *Sequencer) clearAlarms(f *forward) {
	f.clearing = true
	s.arrivals.clearing++
	s.Go(host.Lookups, func() {
		for i := range f.alarms {
			a := &f.alarms[i]
			match, err := s.Index.FindSigned(&record.Record{Key: f.batch.Heads[a.at].Key}, a.ordered)
			a.isFalse = err == nil && match.Position == 0 && match.Forgotten == 0
		}
	}, func() {
		f.cleared = true
		s.arrivals.clearing--
	})
}
