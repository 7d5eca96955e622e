// Package rank says how well each voter would lead. Elections take their turns in its order,
// and a leader hands over to a voter that it puts first.
package rank

import (
	"cmp"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// leastGain is the smallest saving in distance that is worth the pause of a handover.
	leastGain = 10 * time.Millisecond
	// leastDelay is more than a calm host's pauses add, and slowerBy more than voters differ by chance.
	leastDelay = 10 * time.Millisecond
	slowerBy   = 3
)

// Standing is what is known of one voter as a leader.
type Standing struct {
	Name string
	// Unfit is set if it has a Fault.
	Unfit bool
	// Links counts the voters that it reaches.
	Links int
	Speed
}

// Of reads a standing from a pulse.
func Of(name string, p *wire.Pulse) Standing {
	return Standing{Name: name, Unfit: p.Unfit, Links: int(p.Links), Speed: Speed{
		Distance: time.Duration(p.DistanceMicros) * time.Microsecond, Delay: time.Duration(p.DelayMicros) * time.Microsecond,
		CoreWait: time.Duration(p.CoreWaitMicros) * time.Microsecond, Tried: p.Tried, Resting: p.Resting, RegionSlow: p.RegionSlow,
	}}
}

// Criterion is one respect in which voters differ. The most important come first.
type Criterion int

// The criteria.
const (
	Fitness    Criterion = iota
	Reach                // it has links to more voters
	Staying              // it is not being removed
	Quickness            // its links and cores add no more delay than is usual
	Preference           // of the operator, for its region
	Nearness             // to a majority
	Equal
)

// Ranking orders a set of voters. Measurements count only by the class that they fall in, so noise changes nothing.
type Ranking struct {
	roster     *wire.Roster
	usualDelay time.Duration
	// nearest is the least distance of any sound voter, by preference.
	nearest map[int]time.Duration
}

// New ranks voters that could lead.
func New(roster *wire.Roster, voters []Standing) *Ranking {
	r := &Ranking{roster: roster, nearest: map[int]time.Duration{}}
	byDelay := slices.SortedFunc(slices.Values(voters), func(a, b Standing) int { return cmp.Compare(a.Delay, b.Delay) })
	r.usualDelay = byDelay[(len(voters)-1)/2].Delay
	for _, s := range voters {
		if preference := r.preference(s); !s.Unfit && !r.Slow(s) && s.Distance > 0 {
			r.nearest[preference] = min(cmp.Or(r.nearest[preference], s.Distance), s.Distance)
		}
	}
	return r
}

// Compare is negative if a would lead better than b, and names the criterion that decides.
func (r *Ranking) Compare(a, b Standing) (order int, by Criterion) {
	demeritsA, demeritsB := r.demerits(a), r.demerits(b)
	for by := range Equal {
		if order := cmp.Compare(demeritsA[by], demeritsB[by]); order != 0 {
			return order, by
		}
	}
	return 0, Equal
}

func (r *Ranking) demerits(s Standing) [Equal]int {
	preference := r.preference(s)
	nearest := r.nearest[preference]
	return [Equal]int{
		Fitness:    count(s.Unfit),
		Reach:      -s.Links,
		Staying:    count(r.roster.Member(s.Name).GetLeaving()),
		Quickness:  count(r.Slow(s)),
		Preference: preference,
		Nearness:   count(s.Distance > nearest+max(leastGain, nearest/2)),
	}
}

// Slow reports whether a voter rests, or adds far more delay than is usual.
func (r *Ranking) Slow(s Standing) bool {
	return s.Resting || s.Delay > max(leastDelay, slowerBy*r.usualDelay)
}

func (r *Ranking) preference(s Standing) int {
	preferred := r.roster.GetPreferred()
	if i := slices.Index(preferred, r.roster.Member(s.Name).GetRegion()); i >= 0 {
		return i
	}
	return len(preferred)
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
