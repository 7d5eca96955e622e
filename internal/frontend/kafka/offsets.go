package kafka

import (
	"slices"

	"github.com/weirlog/weir/api"
)

const (
	// oldestOffset stands for the oldest record, whichever that is. As it is below every other,
	// no client finds its offset out of range, and resets it unasked. Its first fetch gives it a real one.
	oldestOffset = 0

	// The offsets of an epoch with no date lie at least leastGap above its parent's, which is more records than
	// one can undo. The rest of the gap comes from its random number, and keeps two restores of one backup apart.
	leastGap, gapSpread = 1 << 46, 1 << 48

	// A dated epoch's offsets rise with its date, faster than a log grows, so they lie above those of a restore that it replaced.
	// They begin above those of a dozen undated epochs, and stay exact as doubles until the year 2059.
	leastDatedOffset, offsetsPerMicrosecond = 1 << 52, 4
)

// beforeOldest is the position that a client at oldestOffset has read through.
func (s *Server) beforeOldest() (uint64, error) {
	oldest, err := s.svc.OldestServed()
	return oldest - 1, err
}

// numbering maps positions to offsets, none of which is ever used for two records. It lists the log's
// epochs, oldest first. A record keeps its offset, which in the first epoch is its position.
type numbering []numberedEpoch

// numberedEpoch has the positions from first on, unless a later one has them.
type numberedEpoch struct {
	epoch, first, base uint64
}

func numberingOf(info api.Info) numbering {
	n := numbering{{epoch: info.Epoch}}
	dated := uint64(leastDatedOffset)
	byDate := func(epoch uint64) uint64 { return dated + (epoch-api.LeastDatedEpoch)*offsetsPerMicrosecond }
	if len(info.Recoveries) > 0 && api.EpochIsDated(info.Recoveries[0].FromEpoch) { // the log has forgotten its earliest epochs
		n[0].base = byDate(info.Recoveries[0].FromEpoch)
	}
	for i, r := range info.Recoveries {
		base := n[i].base + leastGap + r.Epoch%gapSpread
		if api.EpochIsDated(r.Epoch) {
			base = byDate(r.Epoch)
		} else {
			dated = max(dated, base+leastGap)
		}
		n[i].epoch = r.FromEpoch
		n = append(n, numberedEpoch{r.Epoch, r.KeptThrough + 1, base})
	}
	return n
}

func (n numbering) epoch() uint64 { return n[len(n)-1].epoch }

func (n numbering) epochOf(position uint64) numberedEpoch {
	for _, e := range slices.Backward(n[1:]) {
		if position >= e.first {
			return e
		}
	}
	return n[0]
}

func (n numbering) offset(position uint64) int64 { return int64(n.epochOf(position).base + position) }

// after is the offset from which a client goes on once it has read through a position.
func (n numbering) after(position uint64) int64 { return n.offset(position) + 1 }

// readThrough is the inverse of after, and also takes a record's own offset. It fails for an
// offset that follows an undone record, or one beyond the log's last position.
func (n numbering) readThrough(offset int64, last uint64) (position uint64, ok bool) {
	for i, e := range n {
		position = uint64(offset) - 1 - e.base
		// An epoch's first offset follows no record of that epoch, so it holds even if a later one has taken its position.
		begins := position+1 == e.first && !slices.ContainsFunc(n[i:], func(later numberedEpoch) bool { return later.first < e.first })
		if position <= last && (n.after(position) == offset || begins) {
			return position, true
		}
	}
	return 0, false
}
