package api

import "slices"

// An epoch is dated: its number is the Unix microsecond at which it began, unless that would not put it after
// an epoch that its maker knows of. Stored data also holds two earlier kinds, which precede every dated one.
// Numbers below LeastDatedEpoch rose with time. Those from LeastDrawnEpoch on came next, and are random.
const (
	LeastDatedEpoch = 1_700_000_000_000_000
	LeastDrawnEpoch = 1 << 52
	// lastDate leaves room for thousands of steps. A clock that is past it is taken to be wrong.
	lastDate = LeastDrawnEpoch - 1<<48

	// An epoch that cannot take its date lies one to two steps after the last, at random,
	// since two restores of one backup must never share a number or Kafka's offsets.
	epochStep = 1 << 32
)

// EpochIsDated is false of the first epoch, and of the earlier kinds.
func EpochIsDated(epoch uint64) bool { return LeastDatedEpoch <= epoch && epoch < LeastDrawnEpoch }

// EpochIsPossible is false of a number that no epoch has, or that leaves no room for later ones.
func EpochIsPossible(epoch uint64) bool {
	return epoch != 0 && epoch <= lastDate || epoch/LeastDrawnEpoch == 1
}

// EpochPrecedes reports whether the numbers alone show that an epoch began before another.
// Of two random ones, neither precedes. Zero precedes every epoch.
func EpochPrecedes(epoch, other uint64) bool {
	switch {
	case epoch >= LeastDrawnEpoch:
		return EpochIsDated(other)
	case other >= LeastDrawnEpoch:
		return !EpochIsDated(epoch)
	}
	return epoch < other
}

// Follows reports whether the log's epoch is known to be later than another, by descent or by number.
// A writer moves to no other epoch than such a one, and only if that is not EpochUnconfirmed.
func (i Info) Follows(epoch uint64) bool {
	_, descends := i.KeptSince(epoch)
	return i.Epoch != epoch && (descends || EpochPrecedes(epoch, i.lastChosen()))
}

// lastChosen is the last epoch that was neither a growth's nor a move's. An old cluster can begin one of those unaided
// when it comes back, so its date does not show that a restore has been given up.
func (i Info) lastChosen() uint64 {
	at := i.Epoch
	for _, r := range slices.Backward(i.Recoveries) {
		if r.Epoch != at || !r.Lossless && !r.Moved {
			break
		}
		at = r.FromEpoch
	}
	return at
}

// NextEpoch returns a new epoch that all the known ones precede, whatever the clock says.
func NextEpoch(unixMicro int64, random uint64, known ...uint64) uint64 {
	last := slices.Max(append(slices.DeleteFunc(slices.Clone(known), func(e uint64) bool { return !EpochIsDated(e) }), LeastDatedEpoch))
	if now := uint64(unixMicro); last < now && now <= lastDate {
		return now
	}
	return last + epochStep + random%epochStep
}
