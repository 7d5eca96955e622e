package pace

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"

	"github.com/weirlog/weir/api"
)

const (
	ms     = time.Millisecond
	outbox = 1_000_000
)

func refusal(retryAfterMS int64, pace float64) *api.Result {
	return &api.Result{Outcome: api.Refused, RetryAfterMS: retryAfterMS, Pace: pace}
}

func commit(pace float64) *api.Result { return &api.Result{Outcome: api.Committed, Pace: pace} }

// refused returns a gateway whose only write was refused at time zero.
func refused(retryAfterMS int64, pace float64) *Pacer {
	var p Pacer
	p.Take(0, 1, 0.5)
	p.Answer(0, refusal(retryAfterMS, pace), 0.5)
	return &p
}

func wantTake(t *testing.T, p *Pacer, now time.Duration, want int) {
	t.Helper()
	if got := p.Take(now, outbox, 0.5); got != want {
		t.Fatalf("at %v it sends %d writes, want %d", now, got, want)
	}
}

func TestAMillionFit(t *testing.T) {
	if size := unsafe.Sizeof(Pacer{}); size > 40 {
		t.Errorf("a Pacer takes %d bytes", size)
	}
}

func TestAPaceOnAnAcknowledgementDoesNotSlowAFreeGateway(t *testing.T) {
	var p Pacer
	p.Take(0, 1, 0.5)
	p.Answer(ms, commit(2), 0.5)
	wantTake(t, &p, ms, outbox)
}

func TestTheLeadersVerdictOnAnIDEndsAProbeAndRenewsThePace(t *testing.T) {
	for _, reason := range []api.Reason{api.Conflict, api.TooOld} {
		p := refused(100, 10)
		wantTake(t, p, 100*ms, 1)
		if p.Answer(101*ms, &api.Result{Outcome: api.Invalid, Reason: reason, Pace: 20}, 0.5); p.Pace() != 20 {
			t.Fatalf("after %s the pace is %v", reason, p.Pace())
		}
		wantTake(t, p, time.Second, 1)
		p.Answer(time.Second, &api.Result{Outcome: api.Invalid, Reason: reason}, 0.5)
		wantTake(t, p, time.Second, 3)
	}
}

func TestConcurrentRefusalsDoNotAddUp(t *testing.T) {
	var p Pacer
	for range p.Take(0, 50, 0.5) {
		p.Answer(0, refusal(100, 10), 0.5)
	}
	wantTake(t, &p, 99*ms, 0)
	wantTake(t, &p, 100*ms, 1)
	wantTake(t, &p, 100*ms, 0)
}

func TestItKeepsThePaceWithLateTimersAndNoAnswers(t *testing.T) {
	for _, pace := range []float64{4, 300, 1001, 50_000} {
		random := rand.New(rand.NewPCG(1, 2))
		p := refused(1, pace)
		sent, now := 0, ms
		for range 5000 {
			n := p.Take(now, outbox, random.Float64())
			if most := int(math.Ceil(pace / 125)); n < 1 || n > most {
				t.Fatalf("pace %v: a group of %d, want 1 to %d", pace, n, most)
			}
			sent += n
			if next := p.Next(); next > now {
				now = next + ms
			}
		}
		if rate := float64(sent) / now.Seconds(); math.Abs(rate/pace-1) > 0.02 {
			t.Errorf("pace %v: sent %.1f a second", pace, rate)
		}
	}
}

func TestANewPaceChangesTheWaitUnderWay(t *testing.T) {
	for pace, want := range map[float64]time.Duration{0.5: 2010 * ms, 8: 135 * ms, 0: 10 * ms} {
		p := refused(10, 1)
		wantTake(t, p, 10*ms, 1)
		p.Answer(20*ms, commit(pace), 0.5)
		if got := p.Next(); got != want {
			t.Errorf("after pace %v the next write is due at %v, want %v", pace, got, want)
		}
	}
}

func TestWithoutAPaceAnOutboxRampsUp(t *testing.T) {
	p := refused(10, 0)
	previous := 0
	for round := range 60 {
		now := time.Duration(round+1) * 10 * ms
		n := p.Take(now, outbox, 0.5)
		if n <= previous || n > max(2*previous, 1) {
			t.Fatalf("round %d sends %d writes after %d", round, n, previous)
		}
		wantTake(t, p, now, 0)
		for range n {
			p.Answer(now, commit(0), 0.5)
		}
		previous = n
	}
	if previous < 1000 {
		t.Errorf("after 60 round trips only %d are in flight", previous)
	}
}

func TestARampResumesFromPartOfWhatWasInFlight(t *testing.T) {
	var p Pacer
	for range p.Take(0, 1000, 0.5) {
		p.Answer(0, refusal(10, 0), 0.5)
	}
	wantTake(t, &p, 10*ms, 1)
	wantTake(t, &p, 10*ms, 0)
	p.Answer(15*ms, commit(0), 0.5)
	wantTake(t, &p, 15*ms, 750)
}

func TestAnOutboxCanRampUpFromTheStart(t *testing.T) {
	var p Pacer
	p.Ramp(160)
	wantTake(t, &p, 0, 160)
	wantTake(t, &p, 0, 0)
	for range 32 {
		p.Answer(ms, commit(0), 0.5)
	}
	wantTake(t, &p, ms, 48)
}

func TestALostProbeDoesNotStopTheGateway(t *testing.T) {
	p := refused(10, 0)
	wantTake(t, p, 10*ms, 1)
	wantTake(t, p, 10*ms+patience, 1)
}

func TestAnInvalidProbeIsFollowedByAnother(t *testing.T) {
	p := refused(10, 0)
	wantTake(t, p, 10*ms, 1)
	p.Answer(11*ms, &api.Result{Outcome: api.Invalid}, 0.5)
	wantTake(t, p, 11*ms, 1)
}

func TestUnknownOutcomesBackOffBriefly(t *testing.T) {
	var p Pacer
	var now time.Duration
	fail := func() time.Duration {
		p.Take(now, 1, 0.5)
		p.Answer(now, &api.Result{Outcome: api.Unknown}, 0)
		wait := p.Next() - now
		now += wait
		return wait
	}
	for _, want := range []time.Duration{25 * ms, 50 * ms, 100 * ms, 200 * ms, 400 * ms, 400 * ms} {
		if got := fail(); got != want {
			t.Fatalf("paused for %v, want %v", got, want)
		}
	}
	p.Take(now, 1, 0.5)
	p.Answer(now, commit(0), 0.5)
	if got := fail(); got != 25*ms {
		t.Errorf("after a commit it paused for %v, want 25ms", got)
	}
}

func TestProbesThatTimeOutBackOffLonger(t *testing.T) {
	var p Pacer
	var now time.Duration
	for _, want := range []time.Duration{25 * ms, 500 * ms, 1000 * ms, 2000 * ms, 2000 * ms} {
		p.Take(now, 1, 0.5)
		now += 500 * ms
		p.Answer(now, &api.Result{Outcome: api.Unknown}, 0)
		if got := p.Next() - now; got != want {
			t.Fatalf("paused for %v, want %v", got, want)
		}
		now = p.Next()
	}
}

func TestAPaceIsDroppedOnceAProbeGoesUnanswered(t *testing.T) {
	p := refused(1, 500)
	wantTake(t, p, ms, 1)
	p.Answer(time.Second, &api.Result{Outcome: api.Unknown}, 0)
	now := p.Next()
	wantTake(t, p, now, 1)
	wantTake(t, p, now+patience/2, 0)
}

func TestIdleEndsPacingButNotAPause(t *testing.T) {
	p := refused(100, 1)
	p.Idle(50 * ms)
	wantTake(t, p, 50*ms, 0)
	wantTake(t, p, 100*ms, 1)
	p.Idle(100 * ms)
	wantTake(t, p, 100*ms, outbox)
}

func TestAbsurdHintsAreHeldToLimits(t *testing.T) {
	p := refused(math.MaxInt64, 1e-300)
	wantTake(t, p, longestPause, 1)
	wantTake(t, p, longestPause+101*time.Second, 1)
}

func TestNoPaceSilencesAGatewayForLong(t *testing.T) {
	p := refused(10, 0.003)
	wantTake(t, p, 10*ms, 1)
	p.Answer(20*ms, commit(0.003), 0.5)
	wantTake(t, p, 9*time.Second, 0)
	wantTake(t, p, 11*time.Second, 1)
}

func TestALargeWritesPaceIsNotChargedForItsWholeGroup(t *testing.T) {
	p := refused(10, 25_000)
	wantTake(t, p, 10*ms, 1)
	p.Answer(20*ms, commit(25_000), 0.5)
	wantTake(t, p, 20*ms, 200)
	for range 199 {
		p.Answer(30*ms, commit(25_000), 0.5)
	}
	p.Answer(30*ms, commit(10), 0.5)
	wantTake(t, p, 110*ms, 0)
	wantTake(t, p, 220*ms, 1)
}
