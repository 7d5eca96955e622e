package node

import (
	"slices"
	"time"
)

const (
	// worthSlack is the part of the cluster's full rate that a lagging validator
	// must manage, to gain on it once the cluster holds back.
	worthSlack = 0.85
	// Slack is given up if the validator has advanced without gaining for slackPatience, or
	// has not advanced for longestSync, and for two of its spans more. A catch-up's first
	// syncs are small, and say nothing of the next. It is not tried again for slackPause.
	slackPatience = 5 * time.Second
	longestSync   = 30 * time.Second
	slackPause    = time.Minute

	// For afterRestart, slack is also given to a validator that is at most stragglerLag behind, or whose log is current.
	afterRestart = time.Minute
	stragglerLag = 8 * time.Second
)

// slack decides whether the cluster should hold back for a validator. Once begun,
// it lasts until that one is current, or has shown that it does not gain.
type slack struct {
	helped   *catchUp // nil while there is no slack
	leastLag uint64
	gainedAt time.Time
	notUntil time.Time
}

// stragglers picks the validators that are worth slack though the cluster can spare them.
// After a power cut they come back seconds apart, and on equal disks that a rush keeps
// full, the last would stay behind for as long as it lasts.
func stragglers(now, restartedAt time.Time, behind []*catchUp) []*catchUp {
	return slices.DeleteFunc(behind, func(c *catchUp) bool {
		intake, _ := c.rates(now)
		return now.Sub(restartedAt) > afterRestart || !c.stored && float64(c.latest.lag) > intake*stragglerLag.Seconds()
	})
}

// decide takes the catch-ups of the validators that the cluster needs, if it needs any.
func (s *slack) decide(now time.Time, needed []*catchUp) {
	switch c := s.helped; {
	case !slices.Contains(needed, c):
		s.helped = nil
	case c.latest.lag < s.leastLag:
		s.leastLag, s.gainedAt = c.latest.lag, now
	case c.latest.at.Sub(s.gainedAt) > slackPatience+2*c.span(), now.Sub(c.latest.at) > longestSync+2*c.span():
		s.helped, s.notUntil = nil, now.Add(slackPause)
	}
	if s.helped != nil || now.Before(s.notUntil) {
		return
	}
	for _, c := range needed {
		intake, gain := c.rates(now)
		if intake > 0 && (c.stored || intake > worthSlack*(intake-gain)) && (s.helped == nil || c.latest.lag < s.leastLag) {
			s.helped, s.leastLag, s.gainedAt = c, c.latest.lag, now
		}
	}
}
