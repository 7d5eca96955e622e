package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/protocol/rank"
)

const (
	// strandedTimeouts is longer than a new link takes to count as steady.
	strandedTimeouts = 8
	linksStall       = time.Second
	// steadyFor is how long a voter must be better, before a leader with no fault gives way to it.
	steadyFor = 3 * time.Second
	// calmFor is the least time between two moves for the sake of distance, and two attempts at a move that is not urgent.
	calmFor = time.Minute
	// verdictAfter is how long a leader takes to show whether it is any quicker than the last.
	verdictAfter = 10 * time.Second
	// longestCrowding is how long a leader that is short of cores takes it that its successor would be too. Only trying can tell.
	longestCrowding = 30 * time.Second
)

// review is a leader's running comparison of itself with the other voters.
type review struct {
	at time.Time
	// outrankedSince is, for each criterion, when some voter began to be better by it.
	outrankedSince [rank.Equal]time.Time
	// excused is a delay that comes from the load, since the last leader gave way for the same.
	excused time.Duration
	// hadCoresAt is when its own cores last did not explain its delay.
	hadCoresAt time.Time
	// calmUntil puts off the moves that are not urgent.
	calmUntil time.Time
}

// dueHandover finds a successor if the leader must go, or another voter has ranked above it for long enough.
func (r *review) dueHandover(v *View) (to *Peer, by rank.Criterion, why string) {
	if to, why := v.forcedHandover(); to != nil {
		return to, rank.Equal, why
	}
	fault, own, elapsed := v.Overdue(), v.standing(), v.Now.Sub(r.at)
	r.at = v.Now
	if v.Length < verdictAfter && v.voters(func(p *Peer) bool { return p.Resting }) > 0 {
		r.excused = max(r.excused, 2*v.Delay)
	}
	if !v.ShortOfCores() || r.hadCoresAt.IsZero() {
		r.hadCoresAt = v.Now
	}
	crowded := v.Now.Sub(r.hadCoresAt) < longestCrowding
	ranking, calm := v.ranking(), v.Now.Before(r.calmUntil)
	steady := steadyFor
	if v.voters(func(p *Peer) bool { return int(p.Links) < v.Links }) > 0 {
		steady += strandedTimeouts * v.Timeout // one that has just come back may soon be the best, and would cause a second move
	}
	for by, rule := range [rank.Equal]struct {
		why      string
		patience time.Duration
		waived   bool
	}{
		rank.Fitness:    {why: fault},
		rank.Reach:      {why: "a voter that it cannot reach is left without a leader", patience: strandedTimeouts * v.Timeout},
		rank.Staying:    {waived: true}, // see canFinishRemoval
		rank.Quickness:  {v.Cause(), steadyFor, calm},
		rank.Preference: {"another region is preferred", steady, calm || v.Moved},
		rank.Nearness:   {"another voter is nearer to a majority", steady, calm || v.Moved || v.HandedOver && v.Length < calmFor},
	} {
		by, since := rank.Criterion(by), &r.outrankedSince[by]
		better := func(p *Peer) bool {
			own, theirs := own, v.standingOf(p)
			if (by == rank.Quickness || by == rank.Nearness) && crowded && v.AsShortOfCores(theirs.Speed) { // waits for a core also pass for distance
				return false
			}
			// A follower's idle links prove nothing, and a long way may cost more than the delay.
			if own.Delay <= r.excused || !theirs.Tried || theirs.Distance > own.Distance+own.Delay {
				own.Delay = 0
			}
			order, decides := ranking.Compare(theirs, own)
			return order < 0 && decides == by
		}
		outranked := !rule.waived && v.best(ranking, better) != nil
		if by == rank.Quickness && !since.IsZero() {
			*since = since.Add(discount(elapsed, outranked, v.Harmful))
		}
		if !outranked {
			if by != rank.Quickness || rule.waived || !since.Before(v.Now) {
				*since = time.Time{}
			}
			continue
		}
		*since = cmp.Or(*since, v.Now)
		to := v.best(ranking, func(p *Peer) bool { return better(p) && (v.caughtUp(p) || by <= rank.Quickness) })
		if to == nil || v.Now.Sub(*since) < rule.patience {
			// A move for a lesser reason would soon be followed by this one. Slowness still adds up, since lossy links also break.
			clear(r.outrankedSince[max(by, rank.Quickness)+1:])
			break
		}
		if by == rank.Quickness {
			to = v.quickest(ranking, to, better)
		}
		if by >= rank.Quickness {
			r.calmUntil = v.Now.Add(calmFor)
		}
		return to, by, rule.why
	}
	return nil, rank.Equal, ""
}

// discount is how much of some time does not count against a slow leader. A noisy delay dips now and then, so a lapse only takes a little back.
func discount(elapsed time.Duration, outranked, harmful bool) time.Duration {
	switch {
	case !outranked:
		return elapsed * 5 / 4
	case !harmful:
		return elapsed
	}
	return 0
}

// caughtUp reports whether a peer is close behind, and no slack is being given for the rest of its region.
func (v *View) caughtUp(p *Peer) bool {
	lags := func(other *Peer) bool {
		return !other.Close && v.Roster.Member(other.Name).GetRegion() == v.Roster.Member(p.Name).GetRegion()
	}
	return p.Close && (v.WantsSlack == 0 || v.voters(lags) == 0)
}

// forcedHandover is for a leader that cannot go on, however well it ranks.
func (v *View) forcedHandover() (to *Peer, why string) {
	if v.Stopping {
		if to := v.lastToStop(); to != nil {
			return to, "it is shutting down"
		}
	}
	for _, duty := range []struct {
		applies bool
		why     string
		fit     func(*Peer) bool
	}{
		{v.leaving(v.Name), "it is being removed", v.canFinishRemoval},
		{v.CommitsStalled > linksStall, "it reaches too few voters", func(p *Peer) bool { return int(p.Links) > v.voters(anyone) }},
	} {
		if duty.applies {
			if to := v.successor(duty.fit); to != nil {
				return to, duty.why
			}
		}
	}
	return nil, ""
}

// lastToStop is, of the best successors, the farthest from this leader in the roster. A rolling restart
// goes by that order, up or down, and would otherwise meet the lead again at each step.
func (v *View) lastToStop() *Peer {
	ranking := v.ranking()
	place := func(name string) int { return slices.Index(v.Roster.Members, v.Roster.Member(name)) }
	steps := func(p *Peer) int { return max(place(p.Name)-place(v.Name), place(v.Name)-place(p.Name)) }
	last := v.best(ranking, anyone)
	for i := range v.Peers {
		if p := &v.Peers[i]; v.able(p) && p.Close && steps(p) > steps(last) {
			if order, _ := ranking.Compare(v.standingOf(p), v.standingOf(last)); order == 0 {
				last = p
			}
		}
	}
	return last
}

// canFinishRemoval reports whether a peer should take over from a leader that is being
// removed. One that strands a voter, and reaches too few to carry out the removal,
// would only hand back.
func (v *View) canFinishRemoval(successor *Peer) bool {
	// Its link to this leader stands for its own vote.
	healthy := int(successor.Links) - v.voters(func(p *Peer) bool { return !v.healthy(p) })
	return v.healthy(successor) && !v.leaving(successor.Name) && (int(successor.Links) >= v.Links || v.majorityOfTheRest(v.Cluster.Roster.Member(v.Name), healthy))
}

// standing counts only the faults that are overdue. A leader that was elected while it rested need not go for that.
func (v *View) standing() rank.Standing {
	return rank.Standing{Name: v.Name, Unfit: v.Overdue() != "", Links: v.Links, Speed: rank.Speed{Distance: v.Distance, Delay: v.Delay}}
}

// standingOf has a whole region rest with a voter whose links out of it are slow, or the lead would go round that region.
func (v *View) standingOf(p *Peer) rank.Standing {
	standing, region := rank.Of(p.Name, p.Pulse), v.Roster.Member(p.Name).GetRegion()
	restsThere := func(other *Peer) bool {
		return other.RegionSlow && other.Resting && v.Roster.Member(other.Name).GetRegion() == region
	}
	standing.Resting = standing.Resting || v.RegionSlow && v.Roster.Member(v.Name).GetRegion() == region || v.voters(restsThere) > 0
	return standing
}

// able reports whether a peer could take over now.
func (v *View) able(p *Peer) bool {
	// One that does not hear this leader on both lanes would ignore it, at every attempt. Raft ignores a handover
	// to a voter whose promotion this leader has yet to apply. Only a disk that has passed a stalled one is surely better.
	return p.Voter && p.Trusts && p.CanLead && !p.Unfit && p.Current && slices.Contains(v.Cluster.Conf.Voters, p.RaftId) &&
		(p.Match > v.Durable || p.Match == v.Last || !rank.Stalled(v.DiskStalled, v.MedianSyncDelay))
}

func (v *View) ranking() *rank.Ranking {
	field := []rank.Standing{v.standing()}
	for i := range v.Peers {
		if p := &v.Peers[i]; v.able(p) {
			field = append(field, v.standingOf(p))
		}
	}
	return rank.New(v.Roster, field)
}

// successor is the best of the voters that pass a test, if there is one.
func (v *View) successor(fit func(*Peer) bool) *Peer { return v.best(v.ranking(), fit) }

// quickest is the best voter that passes a test, unless another is clearly quicker. A busy host's delay dips now and then.
func (v *View) quickest(ranking *rank.Ranking, best *Peer, fit func(*Peer) bool) *Peer {
	const noise = time.Millisecond
	quicker := v.best(ranking, func(p *Peer) bool { return fit(p) && 2*v.standingOf(p).Delay+noise < v.standingOf(best).Delay })
	return cmp.Or(quicker, best)
}

// best takes the longest log among equals.
func (v *View) best(ranking *rank.Ranking, fit func(*Peer) bool) (best *Peer) {
	for i := range v.Peers {
		if p := &v.Peers[i]; v.able(p) && fit(p) {
			if best = cmp.Or(best, p); p != best {
				if order, _ := ranking.Compare(v.standingOf(p), v.standingOf(best)); cmp.Or(order, cmp.Compare(best.Match, p.Match)) < 0 {
					best = p
				}
			}
		}
	}
	return best
}
