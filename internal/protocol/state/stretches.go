package state

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// maxElectedStretches is how many the state remembers. A growth takes the cursor of an older stretch for one from snapshots.
const maxElectedStretches = 256

// seedOf takes the starts of a unanimous election, which are random.
func seedOf(starts []*wire.Start) (seed uint64) {
	for _, start := range starts {
		seed += start.Id
	}
	return seed
}

// beginStretch follows a unanimous election. It also follows the rise to level 6, since no election before that was noted.
func (s *State) beginStretch(seed uint64) {
	if s.Level() < record.Level6 {
		return
	}
	draft := s.draft()
	stretch := &wire.Stretch{Id: stretchID(seed + s.term), Epoch: draft.Epoch, Term: s.term}
	draft.ElectedStretches = append(draft.ElectedStretches[max(0, len(draft.ElectedStretches)+1-maxElectedStretches):], stretch)
	s.cluster.Store(draft)
}

func stretchID(seed uint64) uint32 {
	return crc32.ChecksumIEEE(binary.BigEndian.AppendUint64(nil, seed))%api.MaxStretchID + 1
}

// LastElected is the last stretch that an election or the rise to level 6 has begun, or nil.
func LastElected(c *wire.Cluster) *wire.Stretch {
	if elected := c.GetElectedStretches(); len(elected) > 0 {
		return elected[len(elected)-1]
	}
	return nil
}

// LacksStretch reports whether a state that has come to a term is past that of another's LastElected, and never had it. The two logs
// have then forked. Nothing else shows that once a trim has passed the fork, since their terms and indexes may be the same.
func LacksStretch(c *wire.Cluster, term uint64, other *wire.Stretch) bool {
	elected := c.GetElectedStretches()
	if other == nil || term <= other.Term || len(elected) == maxElectedStretches && other.Term < elected[0].Term {
		return false
	}
	for _, own := range slices.Backward(elected) {
		if own.Id == other.Id && own.Term == other.Term {
			return false
		}
	}
	return true
}

// MayHaveForked reports whether a state is too old to show that it shares its history with another that has grown since.
func MayHaveForked(own, theirs *wire.Cluster) bool {
	return own != nil && own.Level() < record.Level6 && slices.ContainsFunc(theirs.Recoveries, (*wire.Recovery).GetLossless)
}

// stretchesOf lists a log's stretches, oldest first, and so ends with the present one. The state holds only those
// that elections began, since each epoch's first follows from its Recovery.
func stretchesOf(c *wire.Cluster) (stretches []api.Stretch) {
	elected, skipped := c.ElectedStretches, 0
	add := func(first api.Stretch) {
		stretches = append(stretches, first)
		for i, r := range elected {
			if r.Epoch != first.Epoch {
				continue
			} else if i == 0 && len(elected) == maxElectedStretches { // some before it may be missing
				skipped = len(stretches)
			}
			stretches = append(stretches, api.Stretch{ID: r.Id, Epoch: r.Epoch, Term: r.Term})
		}
	}
	oldest := c.Epoch
	if len(c.Recoveries) > 0 {
		oldest = c.Recoveries[0].FromEpoch
	}
	add(api.Stretch{ID: stretchID(oldest), Epoch: oldest})
	for _, r := range c.Recoveries {
		first := api.Stretch{ID: stretchID(r.Epoch), Epoch: r.Epoch, Term: cmp.Or(r.Entry.GetTerm(), r.LastTerm)}
		if r.Lossless {
			first.ID = stretches[len(stretches)-1].ID
		}
		add(first)
	}
	return stretches[skipped:]
}

// endedStretches leaves out those of the present epoch.
func endedStretches(c *wire.Cluster) (ended []api.Stretch) {
	for _, stretch := range stretchesOf(c) {
		if stretch.Epoch != c.Epoch {
			ended = append(ended, stretch)
		}
	}
	return ended
}

// CursorAt returns the cursor of a position that had committed by a term. Both must be
// read before the call, so that the epoch and the stretch are no older. Any goroutine may call it.
func (s *State) CursorAt(position, term uint64) api.Cursor {
	d := s.describe()
	cursor := api.Cursor{Log: d.info.LogID, Epoch: d.info.Epoch, Term: term, Position: position}
	if d.info.Level < uint32(record.Level6) { // the release before may have to judge it, and no election is noted
		return cursor
	}
	past := d.info.Recoveries
	return d.stretch.Stamp(cursor, len(past) > 0 && past[len(past)-1].Lossless)
}
