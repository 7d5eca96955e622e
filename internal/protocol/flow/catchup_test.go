package flow

import (
	"math"
	"testing"
	"time"
)

const sampleEvery = 100 * time.Millisecond

// race plays a rush of 1,000 writes a second, less any slack, and
// a validator that starts 50,000 behind and syncs once in a period.
type race struct {
	Slack
	laggard         Laggard
	now             time.Time
	front, position float64
	changes         int // of the slack
}

func runRace(span, period time.Duration, intake func(elapsed time.Duration) float64) *race {
	r := &race{now: time.Unix(1e9, 0), front: 50_000}
	var synced float64
	for elapsed := sampleEvery; elapsed <= span && r.position < r.front; elapsed += sampleEvery {
		slackened, rate := r.Wanted(), 1000*(1-r.Part())
		r.now, r.front = r.now.Add(sampleEvery), r.front+rate*sampleEvery.Seconds()
		if r.position += intake(elapsed) * sampleEvery.Seconds(); elapsed%period == 0 {
			synced = min(r.position, r.front)
		}
		r.laggard = Laggard{Name: "v2", Position: uint64(synced), Lag: uint64(r.front - synced), Helpable: true}
		if r.Observe(r.now, []Laggard{r.laggard}, false); r.Wanted() != slackened {
			r.changes++
		}
	}
	return r
}

// wantedAfterRestart reports whether there would be slack now, with a voter to spare.
func (r *race) wantedAfterRestart(age time.Duration) bool {
	r.RestartedAt, r.laggard.LinkedAt, r.catchUps[0].needed = r.now.Add(-age), r.now, false // too new to count as stuck
	r.Observe(r.now, []Laggard{r.laggard}, true)
	return r.Wanted()
}

func steady(rate float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return rate }
}

func TestSlackHoldsHoweverRarelyTheValidatorSyncs(t *testing.T) {
	for _, period := range []time.Duration{sampleEvery, 3 * time.Second, 13 * time.Second, 40 * time.Second} {
		r := runRace(200*time.Second, period, steady(1000))
		if intake, gain := r.Rates(r.now, "v2"); r.changes != 1 || math.Abs(intake-1000) > 10 || math.Abs(gain-1000*mostSlack) > 10 {
			t.Errorf("with a sync each %v, slack changed %d times, and it takes in %.0f a second and gains %.0f", period, r.changes, intake, gain)
		}
	}
}

func TestSlackIsTheLeastThatBringsAValidatorBackInTime(t *testing.T) {
	const absence = 50 * time.Second
	for intake, mostGivenUp := range map[float64]float64{1000: 0.22, 1100: 0.15, 1200: 0.05, 1500: 0.01} {
		r := runRace(5*absence, sampleEvery, steady(intake))
		took := r.now.Sub(time.Unix(1e9, 0))
		if givenUp := 1 - (r.front-50_000)/1000/took.Seconds(); r.position < r.front || givenUp > mostGivenUp {
			t.Errorf("at %v a second it is %.0f behind after %v, and the cluster has given up %.2f", intake, r.front-r.position, took, givenUp)
		}
	}
}

func TestOnlyAVoterThatHasBeenAwayGetsSlackWhileOneIsToSpare(t *testing.T) {
	for linkedFor, want := range map[time.Duration]bool{-8 * time.Second: true, 20 * time.Second: false} {
		var s Slack
		now := time.Unix(1e9, 0)
		l := Laggard{Name: "v2", CurrentAt: now, LinkedAt: now.Add(-linkedFor), Lag: 5000, Helpable: true, Exposed: true}
		for range 12 {
			now, l.Position = now.Add(time.Second), l.Position+1000
			s.Observe(now, []Laggard{l}, true)
		}
		if s.Wanted() != want {
			t.Errorf("for one that was last current %v after its link was made, slack is %v", linkedFor, s.Wanted())
		}
	}
}

func TestAVoterThatFallsBehindJustAfterItsCatchUpGetsSlackAgain(t *testing.T) {
	var s Slack
	now := time.Unix(1e9, 0)
	l := Laggard{Name: "v2", LinkedAt: now, Lag: 2000, Helpable: true, Exposed: true}
	// Once it has fallen behind for long enough, it is merely slow.
	for spell, want := range []bool{true, true, false} {
		for range 4 {
			now, l.Position = now.Add(time.Second), l.Position+1000
			s.Observe(now, []Laggard{l}, true)
		}
		if s.Wanted() != want {
			t.Errorf("in spell %d behind, slack is %v", spell, s.Wanted())
		}
		for ; l.Lag > 0; l.Lag -= 25 {
			now, l.Position = now.Add(time.Second), l.Position+1000
			s.Observe(now, []Laggard{l}, true)
		}
		now = now.Add(5 * time.Second)
		s.Observe(now, nil, true)
		l.CurrentAt, l.Lag = now, 2000
	}
}

func TestTheLastOfARegionKeepsItsSlack(t *testing.T) {
	r := runRace(10*time.Second, sampleEvery, steady(1000))
	if r.Observe(r.now, []Laggard{r.laggard}, true); !r.Wanted() {
		t.Error("slack ended once the others were back")
	}
}

func TestSlackOutlastsALongSyncAfterShortOnes(t *testing.T) {
	r := runRace(40*time.Second, time.Second, func(elapsed time.Duration) float64 {
		switch {
		case elapsed > 4*time.Second && elapsed < 20*time.Second:
			return 0
		case elapsed == 20*time.Second:
			return 160_000 // all that the long sync held, in one sample
		}
		return 1000
	})
	if r.changes != 1 {
		t.Errorf("slack changed %d times", r.changes)
	}
}

func TestThereIsNoSlackForAValidatorThatWouldNotGain(t *testing.T) {
	for _, rate := range []float64{0, 500, 800} {
		if r := runRace(time.Minute, time.Second, steady(rate)); r.changes != 0 {
			t.Errorf("it was given to one that takes in %v a second", rate)
		}
	}
}

func TestSlackEndsWhenTheValidatorStopsGaining(t *testing.T) {
	for _, laterRate := range []float64{0, 750} {
		r := runRace(3*time.Minute, time.Second, func(elapsed time.Duration) float64 {
			if elapsed < 20*time.Second {
				return 1000
			}
			return laterRate
		})
		if r.changes != 2 {
			t.Errorf("after a fall to %v a second, slack changed %d times", laterRate, r.changes)
		}
	}
}

func TestOnlyANearValidatorJustAfterARestartIsAStraggler(t *testing.T) {
	near, far := runRace(48*time.Second, time.Second, steady(1800)), runRace(10*time.Second, time.Second, steady(1000))
	for _, c := range []struct {
		name string
		race *race
		age  time.Duration
		want bool
	}{{"near", near, 10 * time.Second, true}, {"near, but later", runRace(48*time.Second, time.Second, steady(1800)), 2 * time.Minute, false}, {"far", far, 10 * time.Second, false}} {
		if got := c.race.wantedAfterRestart(c.age); got != c.want {
			t.Errorf("%s, at a lag of %d: slack is %v", c.name, c.race.laggard.Lag, got)
		}
	}
}

func TestAVoterThatCameBackAloneGetsSlackOnlyIfItNeedsIt(t *testing.T) {
	for name, c := range map[string]struct {
		intake, lag uint64
		// It came back so long ago, and was last current so long after that.
		back, current time.Duration
		want          float64
	}{
		"it was restarted, and does not gain": {1000, 5000, 10 * time.Second, -time.Second, gentleSlack},
		"it gains":                            {1400, 5000, 10 * time.Second, -time.Second, 0},
		"it has been current since":           {1000, 5000, 2 * time.Minute, time.Minute, 0},
		"it was wiped":                        {1000, 100_000, 2 * time.Minute, -time.Second, mostSlack},
		"it would need hours even so":         {1000, 2_000_000, 2 * time.Minute, -time.Second, 0},
	} {
		var s Slack
		now := time.Unix(1e9, 0)
		l := Laggard{Name: "v2", LinkedAt: now.Add(8*time.Second - c.back), Lag: c.lag, Helpable: true}
		l.CurrentAt = l.LinkedAt.Add(c.current)
		for range 8 {
			now, l.Position, l.Lag = now.Add(time.Second), l.Position+c.intake, l.Lag+1000-c.intake
			s.Observe(now, []Laggard{l}, true)
		}
		if s.Part() != c.want {
			t.Errorf("where %s, the slack is %v", name, s.Part())
		}
	}
}

func TestAStragglerKeepsItsSlackThroughALongSync(t *testing.T) {
	r := runRace(48*time.Second, time.Second, steady(1800))
	for _, age := range []time.Duration{10 * time.Second, 35 * time.Second} {
		if !r.wantedAfterRestart(age) {
			t.Errorf("%v after the restart it has none", age)
		}
		r.now = r.now.Add(25 * time.Second)
	}
}

func TestAValidatorWhoseLogIsCurrentGetsSlackHoweverSlowlyItApplies(t *testing.T) {
	r := runRace(10*time.Second, time.Second, steady(500))
	if r.laggard.Stored = true; !r.wantedAfterRestart(10 * time.Second) {
		t.Errorf("it has none, at a lag of %d", r.laggard.Lag)
	}
}

// A region's return makes the rate dip, and its validators come back at different times.
func TestSlackSuitsTheUsualRateAndTheLastOfARegion(t *testing.T) {
	var s Slack
	now, front := time.Unix(1e9, 0), uint64(0)
	for range 200 {
		now, front = now.Add(sampleEvery), front+100
		s.NoteFront(now, front)
	}
	region := []Laggard{{Name: "v2", Position: front - 8000}, {Name: "v3", Position: front - 9000}}
	for lostAt := now.Add(-8 * time.Second); !s.Wanted(); s.Observe(now, region, false) {
		now, front = now.Add(sampleEvery), front+90
		s.NoteFront(now, front)
		for i := range region {
			l := &region[i]
			l.Position += 110
			l.Lag, l.CurrentAt, l.Helpable = front-l.Position, lostAt, true
		}
	}
	left := catchUpAbsences*8 - leastSpan.Seconds()
	if gain := 1100 - s.usual*(1-s.Part()); s.usual < 940 || gain*left < 0.99*float64(region[1].Lag) || !s.Helps("v3") {
		t.Errorf("with %.2f of %.0f a second given up, the last would need %.0f s", s.Part(), s.usual, float64(region[1].Lag)/gain)
	}
}
