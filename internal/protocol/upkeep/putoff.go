package upkeep

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/state"
)

// leastPutOff is how much trimmed log must wait for its IDs to count as put off, and not just late.
const leastPutOff = 256 << 20

// sealAtOnceThrough is the position through which IDs may not wait for spare time.
func (u *Upkeep) sealAtOnceThrough(now time.Time, s *Situation) uint64 {
	// Until the disk has been measured, a large backlog may turn out to have been put off before a restart.
	if !u.putsOffSealing(now, s) && (!u.space.measuredAt.IsZero() || u.inspections.unsealedBytes < u.leastPutOff) {
		return trimmedThrough(s) // a peer whose segments end elsewhere may have trimmed this far, and need the IDs
	}
	// The kept files are of no use to a peer that has deleted its own, nor to an archive that starts after them.
	awaited := max(u.index.Refused(), state.Archived(u.options.State.Cluster()).GetAfter())
	return min(awaited, trimmedThrough(s))
}

// putsOffSealing reports whether trimmed files may stay on the disk, and stand for their own IDs, until there is spare time.
// Sealing would take a quarter of a fast log's disk in a rush. It goes only by what is on the disk, so it outlasts a restart.
//
// Reading those files back costs far more than sealing from memory. So it begins only if the disk has room
// for the longest rush, and ends at half of that room. See journal/ids-stay-in-the-log.md.
func (u *Upkeep) putsOffSealing(now time.Time, s *Situation) bool {
	cluster, rate := u.options.State.Cluster(), max(u.indexing.rate.bytes, u.indexing.rate.steadyBytes)
	if !retains(cluster) || state.RememberSeconds(cluster) == 0 || s.ShortOfSpace {
		return false
	}
	waiting, free := u.inspections.unsealedBytes, u.FreeBytes()
	needed := max(rate, fastLogRate) * longestRush.Seconds()
	if waiting >= u.leastPutOff { // then a change of rate must not end it
		return waiting <= free && float64(waiting)+float64(free) >= needed/2
	}
	return !u.calm(now) && rate > fastLogRate && float64(free) >= needed
}
