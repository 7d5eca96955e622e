package rank

import "time"

const (
	// SlowDisk is a sync delay that no healthy disk under this flow control shows.
	SlowDisk = 500 * time.Millisecond
	// toleratedLag is how far any disk may fall behind, as when it flushes the ID index in a rush.
	toleratedLag = 1500 * time.Millisecond
	sessionsDue  = 2 * time.Second
	repairDue    = 5 * time.Second
)

// Stalled reports whether a disk's delay is a fault of its own, given the median of the voters' delays.
func Stalled(delay, median time.Duration) bool {
	return delay > SlowDisk && delay > min(4*median, median*3/2+time.Second)
}

// Health is what may be wrong with a validator. Each duration says how long its trouble has lasted.
type Health struct {
	// DiskStalled is how long a change waits for its disk, and MedianSyncDelay the middle of that and the voters' delays.
	DiskStalled, MedianSyncDelay time.Duration
	IndexDamaged                 bool
	IndexFull                    time.Duration
	// LogDamaged is set while an entry awaits repair. The peers may have trimmed it, and a follower that lacks it would wait for ever.
	LogDamaged time.Duration
	// Cramped is set if it is short of space, and some voter is not. Deaf is set if it hears no majority.
	Cramped, Deaf bool

	// Only a leader has the rest. Queued is set while its Queue explains DiskStalled.
	Queued bool
	// Lapped is set if one sync of its own has outlasted the others' whole delays by far. That shows a hung disk sooner.
	Lapped bool
	// Unapplied is set while it has committed its first entry, and not applied it.
	Unapplied, CommitsStalled, LookupsFailing time.Duration
}

type fault struct {
	present bool
	// overdue is set once a leader can no longer wait for it to pass.
	overdue bool
	why     string
}

func (h *Health) faults() [6]fault {
	stalled := Stalled(h.DiskStalled, h.MedianSyncDelay) || h.Lapped && !h.Queued
	return [...]fault{
		{stalled, stalled && !h.Queued && (h.DiskStalled > toleratedLag || h.Unapplied > 0 || h.CommitsStalled > SlowDisk), "its disk is stalled"},
		{h.IndexDamaged || h.IndexFull > 0, h.IndexDamaged || h.IndexFull > sessionsDue, "its ID index is damaged or behind"},
		{h.Unapplied > 0, h.Unapplied > sessionsDue && h.DiskStalled <= SlowDisk, "it is too far behind to open sessions"},
		{h.LogDamaged > 0, h.LogDamaged > repairDue, "its log is damaged, and no peer has mended it"},
		// A full or hung disk keeps it from rebuilding a damaged run, and no entry waits to show that.
		{h.LookupsFailing > 0, h.LookupsFailing > sessionsDue, "it cannot look up IDs"},
		// Followers commit without a full disk, and Raft deposes a deaf leader.
		{present: h.Cramped || h.Deaf},
	}
}

// Unfit reports whether the validator has any fault.
func (h *Health) Unfit() bool {
	for _, f := range h.faults() {
		if f.present {
			return true
		}
	}
	return false
}

// Overdue names a fault for which a leader should hand over, if it has one.
func (h *Health) Overdue() (why string) {
	for _, f := range h.faults() {
		if f.overdue {
			return f.why
		}
	}
	return ""
}
