package retention

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/state"
)

// checkLasts is how long a trim may rely on a reading of the archive that has stopped, and how long a request for one stands.
const checkLasts = 10 * time.Second

// check is how far the archive had been read again, when this validator last saw that move.
type check struct {
	position, term uint64
	at             time.Time // zero if it cannot tell
}

// NoteCheck dates the last move of the reading.
func (k *Keeper) NoteCheck(now time.Time, term uint64, replaying bool) {
	switch position := state.Archived(k.State.Cluster()).GetChecked(); {
	case replaying || term != k.check.term: // the cluster may have been down for any time
		k.check = check{position: position, term: term}
	case position != k.check.position:
		k.check = check{position, term, now}
	}
	if now.Sub(k.waitingAt) >= checkLasts {
		k.Waiting = 0
	}
}

// Checked is state.Checked while that is recent, and otherwise the trim point. The bucket may have lost objects since.
func (k *Keeper) Checked(now time.Time) uint64 {
	cluster := k.State.Cluster()
	if cluster.GetArchive() != nil && now.Sub(k.check.at) >= checkLasts {
		return cluster.Trim.GetPosition()
	}
	return state.Checked(cluster)
}

// AskForCheck has the archive read again through a position, unless a trim may already go so far. It must be repeated until then.
func (k *Keeper) AskForCheck(now time.Time, position uint64) (checked uint64) {
	if checked = k.Checked(now); position > checked && position >= k.Waiting {
		k.Waiting, k.waitingAt = position, now
	}
	return checked
}
