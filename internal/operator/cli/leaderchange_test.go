package cli

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
)

func TestTheStatusOutlastsAChangeOfLeaderAndHidesNoOutage(t *testing.T) {
	follower, gone := api.PeerStatus{Voter: true, Reachable: true, Phase: api.PhaseFollower}, api.PeerStatus{Voter: true}
	unproved := api.PeerStatus{Voter: true, Reachable: true, Phase: api.PhaseUnproved}
	for name, c := range map[string]struct {
		validators       []api.PeerStatus
		readyAfter, took time.Duration
	}{
		"a leader":                  {[]api.PeerStatus{follower, follower, gone}, 0, 0},
		"a change of leader":        {[]api.PeerStatus{follower, follower, gone, {Replica: true}}, time.Second, time.Second},
		"an election with no end":   {[]api.PeerStatus{follower, follower, follower}, time.Hour, leaderChangeLimit},
		"too few voters":            {[]api.PeerStatus{follower, gone, gone}, time.Hour, 0},
		"too few that may vote":     {[]api.PeerStatus{follower, unproved, unproved}, time.Hour, 0},
		"a log that is not founded": {nil, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			overview, err := AfterLeaderChange(t.Context(), func() (*Overview, error) {
				return &Overview{Status: api.Status{Ready: time.Since(began) >= c.readyAfter, Validators: c.validators}}, nil
			})
			if took := time.Since(began); err != nil || took != c.took || overview.Ready != (took >= c.readyAfter) {
				t.Errorf("with %s it took %v, and gave ready %t and %v", name, took, overview.Ready, err)
			}
		})
	}
}

func TestTheStatusWaitsForAHandoverAndNotForSpace(t *testing.T) {
	for stopped, want := range map[api.Reason]bool{"": false, api.NoLeader: true, api.NoSpace: false} {
		o := Overview{Status: api.Status{Ready: true, Flow: api.FlowStatus{Stopped: stopped}}}
		if o.betweenLeaders() != want {
			t.Errorf("with credit stopped for %q, it waits: %t", stopped, !want)
		}
	}
}

func TestAMoveIsAskedForAgainOnceItsHandoverIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, o := time.Now(), Overview{Status: api.Status{Ready: true, Leader: "v1"}}
		var askedAfter []time.Duration
		moved := Moved("v1", "v2", func() error {
			if askedAfter = append(askedAfter, time.Since(began)); len(askedAfter) == 1 {
				return api.Errorf(api.Rejected, "no such voter is current and healthy")
			}
			o.Leader = "v2"
			return nil
		})
		for ; time.Since(began) < time.Minute; time.Sleep(pollEvery) {
			if o.Flow.Stopped = ""; time.Since(began) < 5*time.Second { // as on slow disks
				o.Flow.Stopped = api.NoLeader
			}
			if err := moved(&o); err == nil {
				break
			} else if !WorthWaitingFor(err) {
				t.Fatal(err)
			}
		}
		if want := []time.Duration{5 * time.Second, 8 * time.Second}; !slices.Equal(askedAfter, want) {
			t.Errorf("it asked again after %v, want %v", askedAfter, want)
		}
	})
}
