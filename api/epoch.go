package api

import (
	"math"
	"slices"
)

// FirstEpoch is the one in which a log is founded. A write or a position that names no epoch
// means this one, but see IsBare. EpochPrecedes orders it and the others.
const FirstEpoch = 1

// IsBare reports whether a read's positions depend on an epoch that it does not name. Once the log has left the first,
// they may come from a restore that was given up, of which the log knows nothing. Position 1 follows no record.
func IsBare(from, minPosition, epoch uint64) bool { return epoch == 0 && max(from, minPosition) > 1 }

// ErrBare refuses such a read in a later epoch.
func ErrBare(present uint64) *Error {
	return FieldErrorf(Malformed, ParamEpoch, "is needed with a position, since the log has had more than one; "+
		"resume from a cursor, or name the position's epoch, which is 1 for the first and %d for the present one", present)
}

// AwaitsGrowth is the PeerStatus.Why of a newcomer whose vote is withheld.
const AwaitsGrowth = "it votes only once `weir validator grow` has begun an epoch"

// AwaitsEpochToLeave ends the PeerStatus.Why of a validator whose removal is withheld.
const AwaitsEpochToLeave = "its removal waits for `weir validator grow`"

// MaxRecoveries is how many of its ancestors an epoch remembers. An older one counts as unrelated.
const MaxRecoveries = 1024

// Recovery is how an epoch began: with a restore, a forced recovery, a growth, a move of most folders, or by going on without a voter.
type Recovery struct {
	Epoch uint64 `json:"epoch"`
	// FromEpoch is its parent.
	FromEpoch uint64 `json:"from_epoch"`
	// KeptThrough is the last position that is surely unchanged. Later ones may hold other records.
	KeptThrough uint64 `json:"kept_through"`
	// Cut says that the log ended at KeptThrough. Otherwise it may have kept later records too, as a salvage does.
	Cut bool `json:"cut,omitempty"`
	// LastTerm and LastPosition, unless zero, are the end of the Raft log that it kept whole. A log holds
	// all that had committed by its last term, as far as it reaches, even if it has not heard so.
	LastTerm     uint64 `json:"last_term,omitempty"`
	LastPosition uint64 `json:"last_position,omitempty"`
	// InLog says that the running cluster began it, to go on without a voter, after a move, or to grow.
	InLog bool `json:"in_log,omitempty"`
	// Lossless says that it was begun for a growth, and undid nothing.
	Lossless bool `json:"lossless,omitempty"`
	// Moved says that it was begun for a move of most folders.
	Moved bool `json:"moved,omitempty"`
}

// kept is the last position that is unchanged for one who read only what had committed by a term.
func (r Recovery) kept(term uint64) uint64 {
	if term != 0 && term <= r.LastTerm {
		return max(r.KeptThrough, r.LastPosition)
	}
	return r.KeptThrough
}

// KeptSince returns the last position that holds the same record now as it did in
// another epoch, or math.MaxUint64 for the present one. A gateway sends again what
// was acknowledged past it.
//
// If the log does not descend from that epoch, as when one backup has been restored
// twice, the position is zero and any record may differ.
func (i Info) KeptSince(epoch uint64) (position uint64, descends bool) {
	return i.since(epoch, 0)
}

// LosslessSince reports whether an epoch is the present one, or only growths have followed it.
func (i Info) LosslessSince(epoch uint64) bool {
	at := i.Epoch
	for _, r := range slices.Backward(i.Recoveries) {
		if at == epoch || !r.Lossless {
			break
		}
		at = r.FromEpoch
	}
	return at == epoch
}

// GrownSince reports whether a growth has followed an epoch. Snapshots from before it may then have acknowledged
// writes in that epoch which the log lacks, whatever KeptSince says.
func (i Info) GrownSince(epoch uint64) bool {
	for _, r := range slices.Backward(i.Recoveries) {
		if r.Epoch == epoch {
			break
		} else if r.Lossless {
			return true
		}
	}
	return false
}

// Keeps reports whether no change of epoch has undone a record at or before a cursor.
func (i Info) Keeps(c Cursor) bool { return c.Log == i.LogID && i.Rewind(c).Position == c.Position }

// Rewind moves a cursor of this log into the present epoch, and back to the last record that is surely unchanged.
func (i Info) Rewind(c Cursor) Cursor {
	return Cursor{Log: i.LogID, Epoch: i.Epoch, Position: min(c.Position, i.keptFor(c)), Tag: c.Tag}
}

func (i Info) since(epoch, term uint64) (position uint64, descends bool) {
	at := i.Epoch
	position = math.MaxUint64
	for _, r := range slices.Backward(i.Recoveries) {
		if at == epoch || r.Epoch != at {
			break
		}
		at, position = r.FromEpoch, min(position, r.kept(term))
	}
	if at != epoch {
		return 0, false
	}
	return position, true
}
