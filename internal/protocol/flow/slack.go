package flow

import (
	"maps"
	"slices"
	"time"
)

const (
	// A validator is to be current in catchUpAbsences times its absence. The margin to the promised
	// five is for its restart, and for the ID index, whose writes it puts off while it catches up.
	catchUpAbsences = 4
	// frontMemory is the seconds over which the usual rate is averaged.
	frontMemory = 3.0
	// mostSlack keeps goodput at three quarters. leastSlack keeps slack from ending and beginning again by turns.
	leastSlack, mostSlack = 0.01, 0.22
	// gentleSlack is the most for a voter that has only been restarted, and that the cluster can spare.
	gentleSlack = 0.1
	// longestCatchUp is how soon slack must bring back a voter that the cluster can spare. A longer one would cost a whole rush, and mend nothing in it.
	longestCatchUp = 15 * time.Minute
	// afterCatchUp is how long a validator may need for the work that it put off while it caught up.
	afterCatchUp = 30 * time.Second
)

// Slack follows the validators that are behind, and decides how much the cluster should hold back
// for one. Once begun, it lasts until that one is current, or has shown that it does not gain.
type Slack struct {
	// RestartedAt is when this validator started, if its log had records by then.
	// Only a leader's wish counts, and one that has just restarted is the sign that all have.
	RestartedAt time.Time

	catchUps           []*catchUp
	helped             *catchUp // nil while there is no slack
	leastLag           uint64
	gainedAt, notUntil time.Time
	// usual is the writes a second that the cluster committed before the slack, or since if that is more.
	usual, part float64
	front       step
	// caughtUpAt has those that slack has lately brought back from an absence.
	caughtUpAt map[string]time.Time
}

// Wanted reports whether the cluster should hold back.
func (s *Slack) Wanted() bool { return s.helped != nil }

// Helps reports whether there is slack, and a validator is among those that it is for.
func (s *Slack) Helps(name string) bool { return s.Wanted() && s.catchUpOf(name).needed }

// Part is how much of its usual rate the cluster should give up. It is zero unless slack is Wanted.
func (s *Slack) Part() float64 { return s.part }

// Rates is how many writes a second a validator that is behind takes in, and by how many its lag falls.
func (s *Slack) Rates(now time.Time, name string) (intake, gain float64) {
	return s.catchUpOf(name).rates(now)
}

func (s *Slack) catchUpOf(name string) *catchUp {
	if i := slices.IndexFunc(s.catchUps, func(c *catchUp) bool { return c.Name == name }); i >= 0 {
		return s.catchUps[i]
	}
	return &catchUp{}
}

// NoteFront takes the position of the most advanced validator.
func (s *Slack) NoteFront(now time.Time, position uint64) {
	if elapsed := now.Sub(s.front.at).Seconds(); s.helped == nil && s.front.position > 0 && position >= s.front.position {
		s.usual = toward(s.usual, float64(position-s.front.position)/elapsed, elapsed, frontMemory)
	}
	s.front = step{at: now, position: position}
}

// Observe takes all the validators that are behind, and whether a current voter is to spare.
func (s *Slack) Observe(now time.Time, behind []Laggard, spare bool) {
	if s.caughtUpAt == nil {
		s.caughtUpAt = map[string]time.Time{}
	}
	maps.DeleteFunc(s.caughtUpAt, func(_ string, at time.Time) bool { return now.Sub(at) > afterCatchUp })
	var all, needed []*catchUp
	for _, l := range behind {
		c := s.catchUpOf(l.Name)
		if c.Name != l.Name || c.Run != l.Run {
			c = &catchUp{first: step{at: now, lag: l.Lag}, latest: step{position: l.Position}}
		}
		c.observe(now, l)
		if l.returned() && s.Helps(l.Name) {
			s.caughtUpAt[l.Name] = now
		}
		_, justBack := s.caughtUpAt[l.Name]
		c.needed = c.needed || !spare || l.Exposed && (l.returned() || justBack) // so the last of a region is not left behind
		if all = append(all, c); l.Helpable && (c.needed || s.straggles(now, c)) {
			needed = append(needed, c)
		}
	}
	s.catchUps = all
	s.decide(now, needed)
	s.part = 0
	for _, c := range needed {
		if c == s.helped || s.helped != nil && c.worthSlack(now) {
			s.part = max(s.part, min(s.partFor(now, c), s.mostFor(now, c)))
		}
	}
}

// partFor is the least slack by which a validator is current in time. An error in
// the rates shows in its lag, and is made up for in the time that is left.
func (s *Slack) partFor(now time.Time, c *catchUp) float64 {
	intake, gain := c.rates(now)
	s.usual = max(s.usual, intake-gain, 1)
	// Its first lag is more than it missed, if it had to replay its own log.
	absence := min(c.first.at.Sub(c.CurrentAt).Seconds(), float64(c.first.lag)/s.usual)
	left := catchUpAbsences*absence - now.Sub(c.first.at).Seconds()
	if left <= 0 || c.Stored {
		return mostSlack
	}
	return clamp(1-(intake-float64(c.latest.lag)/left)/s.usual, leastSlack, mostSlack)
}

func (s *Slack) mostFor(now time.Time, c *catchUp) float64 {
	if c.needed || c.wasFar || s.allBack(now) {
		return mostSlack
	}
	return gentleSlack
}

func (s *Slack) allBack(now time.Time) bool { return now.Sub(s.RestartedAt) <= afterRestart }

// straggles reports whether a validator that has been away is worth slack though the cluster can spare it.
// On equal disks that a rush keeps full, it would stay behind for as long as that lasts. One that is being
// helped stays a straggler: in the midst of a long sync it seems to take in nothing, and to be far behind.
func (s *Slack) straggles(now time.Time, c *catchUp) bool {
	intake, gain := c.rates(now)
	lag := float64(c.latest.lag)
	near := c.Stored || lag <= intake*stragglerLag.Seconds()
	c.wasFar = c.wasFar || intake > 0 && !near
	// One that came back alone is first left to catch up by itself, which costs the cluster nothing.
	stuck := now.Sub(c.LinkedAt) > catchUpWindow && lag > gain*unaidedCatchUp.Seconds()
	withinReach := near || lag <= (gain+mostSlack*(intake-gain))*longestCatchUp.Seconds()
	c.straggler = c.returned() && (near && s.allBack(now) || stuck && withinReach) ||
		c.straggler && c == s.helped && (c.returned() || s.allBack(now) || now.Sub(c.LinkedAt) <= afterRestart)
	return c.straggler
}

func (s *Slack) decide(now time.Time, needed []*catchUp) {
	switch c := s.helped; {
	case !slices.Contains(needed, c):
		s.helped = nil
	case c.latest.lag < s.leastLag:
		s.leastLag, s.gainedAt = c.latest.lag, now
	// A catch-up's first syncs are small, and say nothing of how long the next will take.
	case c.latest.at.Sub(s.gainedAt) > catchUpWindow+2*c.span(), now.Sub(c.latest.at) > longestSync+2*c.span():
		s.helped, s.notUntil = nil, now.Add(slackPause)
	}
	if s.helped != nil || now.Before(s.notUntil) {
		return
	}
	for _, c := range needed {
		if c.worthSlack(now) && (s.helped == nil || c.latest.lag < s.leastLag) {
			s.helped, s.leastLag, s.gainedAt = c, c.latest.lag, now
		}
	}
}
