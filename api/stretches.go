package api

import "slices"

// Stretch is a part of a log's history that cannot fork. Old disks can go on only by a unanimous election or by an epoch
// that may lose writes, so each of those begins a stretch with a new ID. A growth begins one with its parent's.
// A Cursor names its stretch, which tells apart histories that share an epoch, and relates those that do not.
type Stretch struct {
	// ID is from 1 to MaxStretchID, and as good as random.
	ID    uint32 `json:"id"`
	Epoch uint64 `json:"epoch"`
	// Term is no later than its first Raft term.
	Term uint64 `json:"term"`
}

// MaxStretchID is all that a cursor's text has room for.
const MaxStretchID = 1<<stretchBits - 1

// lateInStretch stands for every term that is too far into its stretch for a cursor's text.
const lateInStretch = 1<<stretchTermBits - 1

// Stamp names the stretch in a cursor of its epoch, which grown says to be a growth's.
func (r Stretch) Stamp(c Cursor, grown bool) Cursor {
	c.Stretch, c.Grown, c.Term = r.ID, grown, min(max(c.Term, r.Term)-r.Term+1, lateInStretch)
	return c
}

// termOf is the Raft term of one of the stretch's cursors, or zero if that is unknown.
func (r Stretch) termOf(c Cursor) uint64 {
	if c.Term == 0 || c.Term == lateInStretch {
		return 0
	}
	return r.Term + c.Term - 1
}

// keptFor is the last position that surely holds the same record now as in a cursor's history.
func (i Info) keptFor(c Cursor) uint64 {
	kept, descends := i.since(c.Epoch, 0)
	switch {
	case c.Stretch == 0:
		kept, _ = i.since(c.Epoch, c.Term)
	case descends:
		kept = i.keptOfAncestor(c, kept)
	case c.Grown:
		kept = i.keptOfUnknownGrowth(c)
	}
	return kept
}

// keptOfAncestor is for a cursor of this epoch, or of one that it descends from. In any term, the epochs since have kept surely.
func (i Info) keptOfAncestor(c Cursor, surely uint64) uint64 {
	// Should two stretches share an ID, the later term is the safe one.
	for _, stretch := range slices.Backward(i.Stretches) {
		if stretch.Epoch == c.Epoch && stretch.ID == c.Stretch {
			kept, _ := i.since(c.Epoch, stretch.termOf(c))
			return kept
		}
	}
	// A restore has not heard of the stretches after its backup. But a growth has kept all of its
	// parent's, so any other comes from snapshots, which may have parted from this log anywhere.
	if i.grewBeforeAnyRestore(c.Epoch) {
		return 0
	}
	return surely
}

// grewBeforeAnyRestore reports whether the running cluster went from an epoch to a growth, through any others that it began.
func (i Info) grewBeforeAnyRestore(epoch uint64) bool {
	for _, r := range i.Recoveries {
		switch {
		case r.FromEpoch != epoch:
		case r.Lossless:
			return true
		case r.InLog:
			epoch = r.Epoch
		}
	}
	return false
}

// keptOfUnknownGrowth is for a cursor of a growth that this log has not heard of. If one of this log's epochs ended in the
// cursor's stretch, the growth holds all of that epoch. One that went on in a later stretch may be what snapshots made of it.
func (i Info) keptOfUnknownGrowth(c Cursor) (kept uint64) {
	for at, stretch := range i.Stretches {
		if stretch.ID == c.Stretch && (at+1 == len(i.Stretches) || i.Stretches[at+1].Epoch != stretch.Epoch) {
			kept, _ = i.since(stretch.Epoch, 0)
		}
	}
	return kept
}
