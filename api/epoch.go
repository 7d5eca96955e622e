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
	// Cut says that the log ended at KeptThrough. Otherwise it may have kept later records too, as a salvage does.
	Cut bool `json:"cut,omitempty"`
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
	position, known, _ = i.since(epoch)
	return position, known
}

// KeptAlways is KeptSince for a position whose epoch is not known. It returns the last position that has held
// one record in every epoch that the log knows of, and an epoch in which the next may have held another.
func (i Info) KeptAlways() (position, epoch uint64) {
	epoch = 1
	position, _ = i.KeptSince(epoch)
	for _, r := range i.Recoveries {
		if r.KeptThrough < position { // so the log does not descend from it
			position, epoch = r.KeptThrough, r.Epoch
		}
	}
	return position, epoch
}

// CutSince reports that the log has kept no record of an earlier epoch past the position that KeptSince gives.
func (i Info) CutSince(epoch uint64) bool {
	_, _, cut := i.since(epoch)
	return cut
}

func (i Info) since(epoch uint64) (position uint64, known, cut bool) {
	at := i.Epoch
	position, cut = math.MaxUint64, true
	for _, r := range slices.Backward(i.Recoveries) {
		if at == epoch || r.Epoch != at {
			break
		}
		at, position, cut = r.FromEpoch, min(position, r.KeptThrough), cut && r.Cut
	}
	if at != epoch {
		return 0, false, false
	}
	return position, true, cut
}
