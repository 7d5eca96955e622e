package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// The clients of release 0.2.0 put no other limit on that wait.
func TestTheHintForLookupsCanBeDoubledSixTimes(t *testing.T) {
	if longest := 64 * time.Duration(Refusal(api.LookupsBusy).RetryAfterMS) * time.Millisecond; longest > 8*time.Second {
		t.Errorf("a write may wait for %v", longest)
	}
}

// A small bound refuses a lone sender after every few round trips, while the disks are idle.
func TestOnlyACrowdIsSpreadOutWhileTheClusterHasRoom(t *testing.T) {
	g, now := NewGate(rand.New(rand.NewPCG(1, 2))), time.Now()
	g.Set(now, Figures{Turnaround: 300 * time.Millisecond, WriteBytes: 250}, Credit{Rate: 10e6})
	longest := func(refusals int, apart time.Duration) (ms int64) {
		for i := range refusals {
			now = now.Add(apart)
			g.Advance(now)
			ms = max(ms, g.Refuse(api.OverCapacity, uint32(i), 250).RetryAfterMS)
		}
		return ms
	}
	if alone, crowd := longest(100, 20*time.Millisecond), longest(1000, 0); alone > 10 || crowd < 200 {
		t.Errorf("a lone sender waits up to %d ms, and a crowd up to %d", alone, crowd)
	}
}

// The rate is back within a few turnarounds, and flooders would have it to themselves.
func TestADipInTheRateDoesNotSendLargeGatewaysAwayForLong(t *testing.T) {
	const write, turnaround = 250, 60 * time.Millisecond
	g, now := NewGate(rand.New(rand.NewPCG(1, 2))), time.Now()
	hintAfter := func(length time.Duration, perSecond float64) int64 {
		for end := now.Add(length); now.Before(end); now = now.Add(turnaround) {
			g.Set(now, Figures{FairRate: perSecond * write, Window: 100 * write, Turnaround: turnaround, WriteBytes: write}, Credit{})
		}
		for range 20 {
			g.Charge(0, write)
		}
		return g.Refuse(api.OverShare, 0, write).RetryAfterMS
	}
	hintAfter(10*time.Second, 150)
	if dip, lasting := hintAfter(2*turnaround, 25), hintAfter(10*time.Second, 25); dip > 300 || lasting < 500 {
		t.Errorf("the hint is %d ms in a dip, and %d once the rate has stayed low", dip, lasting)
	}
}

func TestGatewaysThatAGreatWeightCrowdsOutTryAgainSoonUnlessTheyAreMany(t *testing.T) {
	const write, known, commitsPerSecond = 1000, 100_000, 2000
	// Gateway 0 is refused after the others, which are refused so many times each.
	answer := func(others uint32, attempts int) api.Result {
		g, now := NewGate(rand.New(rand.NewPCG(1, 2))), time.Unix(1_800_000_000, 0)
		g.Set(now, Figures{FairRate: 3, Window: commitsPerSecond * write / 10, Turnaround: 100 * ms, WriteBytes: write}, Credit{Rate: commitsPerSecond * write})
		now = now.Add(time.Minute)
		g.Advance(now)
		for gateway := range uint32(known) {
			g.SetWeight(gateway, 1)
			g.Charge(gateway, 10*write)
		}
		for range attempts {
			now = now.Add(10 * time.Microsecond)
			g.Advance(now)
			for gateway := range others {
				g.Refuse(api.OverShare, 1+gateway, write)
			}
		}
		return g.Refuse(api.OverShare, 0, write)
	}
	for name, r := range map[string]api.Result{"a few": answer(5, 1), "a few that flood": answer(5, known)} {
		if r.RetryAfterMS > 5100 || r.Pace < 1/5.1 {
			t.Errorf("beside %s, a gateway is told %+v", name, r)
		}
	}
	// The clients would keep no slower pace, so the hint must do it.
	if r := answer(known-1, 1); r.RetryAfterMS < 37_000 || r.Pace != 0.1 {
		t.Errorf("beside many, a gateway is told %+v", r)
	}
}

// The urgent gateway writes elsewhere, so this ingress's credit has next to no rate.
func TestAQuietIngressCountsOnItsEvenPartOfTheClusterForThoseCrowdedOut(t *testing.T) {
	const write, commitsPerSecond, ingresses = 1000, 2000, 3
	for crowd, want := range map[uint32]float64{3000: 5, 8000: 12} {
		g, now := NewGate(rand.New(rand.NewPCG(1, 2))), time.Unix(1_800_000_000, 0)
		g.Set(now, Figures{FairRate: 3, Window: commitsPerSecond * write / 10, Turnaround: 100 * ms, WriteBytes: write}, Credit{Rate: write})
		g.SetIngresses(ingresses)
		g.Advance(now.Add(time.Minute))
		var longest float64
		for gateway := range crowd {
			longest = max(longest, float64(g.Refuse(api.OverShare, gateway, write).RetryAfterMS)/1000)
		}
		if longest < 0.9*want || longest > 1.02*want {
			t.Errorf("%d gateways are told to wait up to %.1f s, want %v", crowd, longest, want)
		}
	}
}

func TestNoFavourMakesAPaceSlowerThanTheClientsKeep(t *testing.T) {
	if none, slow, usual := Favoured(0, -0.25), Favoured(0.11, -0.25), Favoured(8, -0.25); none != 0 || slow != 0.1 || usual != 6 {
		t.Errorf("the paces are %v, %v and %v", none, slow, usual)
	}
}
