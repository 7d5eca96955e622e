package flow

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestCapacityIsThatOfTheSlowestDiskThatACommitNeeds(t *testing.T) {
	disks := func(rates ...float64) (all []Disk) {
		for _, rate := range rates {
			all = append(all, Disk{Rate: rate})
		}
		return all
	}
	for name, c := range map[string]struct {
		disks  []Disk
		needed int
		want   float64
	}{
		"all in reach":             {disks(1, 5, 2, 4, 3), 3, 3},
		"the fastest are away":     {disks(1, 2, 3), 3, 1},
		"too few are in reach":     {disks(1, 2), 3, 1},
		"some report nothing":      {disks(0, 0, 0, 0, 0, 0, 1, 2, 3), 5, 2},
		"only the leader does":     {disks(0, 0, 7), 2, 7},
		"not even the leader does": {disks(0, 0, 0), 2, 0},
	} {
		if got, known := slowestNeeded(c.disks, c.needed, 1); got.Rate != c.want || known != (c.want > 0) {
			t.Errorf("%s: the rate is %v, want %v", name, got.Rate, c.want)
		}
	}
}

func TestACapIsBelievedOnlyIfCommitsCannotAvoidIt(t *testing.T) {
	free, capped := Disk{Rate: 100}, Disk{Rate: 100, Cap: 10}
	for want, disks := range map[float64][]Disk{0: {capped, free, free}, 10: {capped, free, capped}} {
		if got, _ := slowestNeeded(disks, 2, 1); got.Cap != want {
			t.Errorf("the cap of %+v is %v, want %v", disks, got.Cap, want)
		}
	}
}

// A bundle stores a fifth of its records' bytes, and random payloads all of theirs.
func TestCapacityFollowsHowWellTheLoadPacks(t *testing.T) {
	s := newScript(t, 2*ms, 10*mib)
	for _, s.packed = range []float64{1, 0.2, 0.6, 0.2, 1} {
		s.offer(100*mib, 2*second)
		between(s, "the longest wait as it changes", s.longestWait, 0, 450*ms)
		between(s, "the disk's use", s.offer(100*mib, 3*second)*s.packed/s.rate, 0.93, 1.01)
		between(s, "the longest wait", s.longestWait, 0, DefaultTarget)
	}
}

func TestTheStatusSaysHowNearCapacityTheClusterIs(t *testing.T) {
	wantHeadroom := func(s *script, least, most float64, want api.Limit) {
		t.Helper()
		used, limit := s.Headroom()
		between(s, "the part in use", used, least, most)
		between(s, "the limit", limit, want, want)
	}
	s := newScript(t, 2*ms, 100*mib)
	wantHeadroom(s, 0, 0, "")
	s.offer(10*mib, 3*second)
	wantHeadroom(s, 0.1, 0.11, api.LimitDisks)
	s.offer(200*mib, 5*second)
	wantHeadroom(s, 0.97, 1, api.LimitDisks)
	s = shortOfCores(t)
	s.offer(40*mib, 10*second)
	wantHeadroom(s, 0.8, 1, api.LimitCores)
}

func TestADelayThatNoQueueCausesDoesNotWearTheRateDown(t *testing.T) {
	s := inARush(t)
	s.hidden = 100 * ms
	s.offer(20*mib, 10*second)
	between(s, "goodput", s.offer(20*mib, 20*second), 0.75*s.rate, s.rate)
}

func TestAnIngressThatRanOutWhileTheDisksHangGetsNoMoreCredit(t *testing.T) {
	s := inARush(t)
	s.syncEnds = s.now.Add(time.Hour)
	s.offer(20*mib, 2*second)
	s.usage.RoundTrip = 300 * ms
	s.offer(20*mib, second)
	between(s, "the bytes refused", s.starved, s.wanted-1, s.wanted)
}

func TestOnlyTheHeaviestAreRefusedWhileTheApplierLags(t *testing.T) {
	s := newScript(t, 2*ms, 100*mib)
	s.offer(20*mib, 2*second)
	s.unapplied = 0.8
	between(s, "goodput", s.offer(20*mib, 100*ms), 2*mib, 12*mib)
	if credit := s.Credit(&s.usage); credit.Open > 0 || credit.Most <= float64(s.usage.Held) || credit.Cut >= ranks {
		t.Errorf("the credit is %+v", credit)
	}
	s.unapplied = 0.1
	s.offer(20*mib, 5*second)
	between(s, "goodput afterwards", s.offer(20*mib, second), 19*mib, 21*mib)
}
