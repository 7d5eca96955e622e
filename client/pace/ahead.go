package pace

import "time"

const (
	// At most mostAhead times as much is in flight as the pace sends while a commit usually takes.
	mostAhead = 1.25
	// That time is the mean over commitMemory commits in a row, in which a stall counts as only mostLate.
	commitMemory = 8
	mostLate     = 60 * time.Millisecond
	// A refusal leaves fitsKept of what was in flight. With each round trip, that grows by
	// fitsGrowth of itself, and by fitsPull of what the pace would have in flight beyond it.
	fitsKept, fitsGrowth, fitsPull = 0.8, 0.005, 0.1
)

// ahead limits the writes that an ordered sender has in flight while it keeps a pace. A refusal wastes all that
// it has sent behind that write, and idles it for a round trip. So it stops by itself when commits are late.
type ahead struct {
	commitTakes float64 // seconds
	// fits is how many the cluster is taken to have room for, since it refused more. Zero is any number.
	fits float64
}

func (a *ahead) full(pace float64, inFlight int) bool {
	most := mostAhead * pace * a.commitTakes
	if a.fits > 0 {
		most = min(most, a.fits)
	}
	return most > 0 && float64(inFlight) > most+1
}

func (a *ahead) committed(pace float64, p Permit, took time.Duration) {
	if a.fits > 0 {
		a.fits += float64(p.Writes) * (fitsGrowth + fitsPull*max(pace*a.commitTakes/a.fits-mostAhead, 0))
	}
	if a.commitTakes == 0 {
		a.commitTakes = took.Seconds()
	}
	a.commitTakes += min(took.Seconds()-a.commitTakes, mostLate.Seconds()) * float64(p.Writes) / float64(commitMemory*p.inFlight)
}

// refused ignores a request that left with little in flight, since others have then taken the room.
func (a *ahead) refused(pace float64, p Permit) {
	if usual := pace * a.commitTakes; usual > 0 && float64(p.inFlight) > usual/2 {
		a.fits = fitsKept * float64(p.inFlight)
	}
}
