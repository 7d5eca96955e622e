package api

import (
	"math"
	"slices"
)

// MaxRecoveries is how many forced recoveries a log remembers.
const MaxRecoveries = 64

// Recovery is a restore or a forced recovery, with which an epoch began.
type Recovery struct {
	Epoch uint64 `json:"epoch"`
	// FromEpoch is the epoch of the folder or backup that it was made from.
	FromEpoch uint64 `json:"from_epoch"`
	// KeptThrough is the last position that is surely unchanged. Later ones may hold other records.
	KeptThrough uint64 `json:"kept_through"`
}

// KeptSince returns the last position that holds the same record now as it did in
// an earlier epoch, or math.MaxUint64 for the present one. A reader of that epoch
// undoes what it read past this position, and a gateway sends again what was
// acknowledged past it.
//
// If known is false, the position is zero and any record may differ. That is so
// across a recovery made by release 0.1.0, and for an epoch that this log does not
// descend from, as when one backup has been restored twice.
func (i Info) KeptSince(epoch uint64) (position uint64, known bool) {
	at := i.Epoch
	position = math.MaxUint64
	for _, r := range slices.Backward(i.Recoveries) {
		if at == epoch || r.Epoch != at {
			break
		}
		at, position = r.FromEpoch, min(position, r.KeptThrough)
	}
	if at != epoch {
		return 0, false
	}
	return position, true
}
