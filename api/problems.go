package api

import (
	"cmp"
	"fmt"
	"strings"
)

// Problem is something for which an operator must act at once.
type Problem struct {
	Title string `json:"title"`
	// Detail says what to do.
	Detail string `json:"detail"`
	// StopsWrites is set if no gateway can commit meanwhile.
	StopsWrites bool `json:"stops_writes,omitempty"`
}

// FindProblems judges a status, for the page and the command alike. The worst comes first.
func (s *Status) FindProblems() []Problem {
	var found []Problem
	if len(s.ForkedFrom) > 0 {
		found = append(found, Problem{Title: "Forked", Detail: "acknowledged writes differ between validators (" + strings.Join(s.ForkedFrom, ", ") +
			"); keep every data folder, since each may hold the only copy of some"})
	}
	switch {
	case !s.Ready: // its figures are old, and Waiting says why
	case s.Flow.Stopped == NoSpace:
		found = append(found, Problem{"Out of disk space", "no majority has disk space; enlarge the disks, or see `weir trim`", true})
	case s.Flow.Stopped != "" && !s.KeysSuspended:
		found = append(found, Problem{"Not taking writes", cmp.Or(s.Waiting, string(s.Flow.Stopped)), true})
	case s.Flow.StalledSeconds > 0:
		found = append(found, Problem{"Nothing commits", fmt.Sprintf("nothing has committed for %.0f s; look for stalled disks among the voters", s.Flow.StalledSeconds), true})
	case s.KeysSuspended:
		found = append(found, Problem{"Keys are suspended", "the gateways' keys are suspended since the epoch began, until `weir gateway confirm`", true})
	}
	if s.Archive != nil && s.Archive.Problem != "" {
		found = append(found, Problem{Title: "The archive has a problem", Detail: "`weir archive status` names it"})
	}
	for _, c := range s.Consumers {
		if c.States[ShardStopped]+c.States[ShardTrimmed] > 0 {
			return append(found, Problem{Title: "A consumer has stopped", Detail: "`weir consumer list` names its shards"})
		}
	}
	return found
}
