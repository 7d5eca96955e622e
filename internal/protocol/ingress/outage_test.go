package ingress

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestHintsGrowWithAnOutageThatManyWaitFor(t *testing.T) {
	r := newRig(t, 100)
	// hintAfter is the last hint after refusing so many requests a second for a time.
	hintAfter := func(span time.Duration, perSecond int) (hint time.Duration) {
		for range int(span.Seconds() * float64(perSecond)) {
			r.now = r.now.Add(time.Second / time.Duration(perSecond))
			result := r.write(func(w *api.Write) { w.ID = api.ID{1} })
			want(t, result, api.Refused, api.NoLeader)
			hint = time.Duration(result.RetryAfterMS) * time.Millisecond
		}
		return hint
	}
	wantShort := func(when string, hint time.Duration) {
		t.Helper()
		if hint > 300*time.Millisecond {
			t.Errorf("%s, the hint is %v", when, hint)
		}
	}

	r.OnLinkDown("a")
	wantShort("early in an outage", hintAfter(300*time.Millisecond, 10_000))
	if hint := hintAfter(4*time.Second, 10_000); hint < time.Second || hint > 3*time.Second+time.Millisecond {
		t.Errorf("after four seconds the hint is %v", hint)
	}

	r.sent = nil
	r.advance(0)
	r.grant.Session, r.grant.Number = r.sent[0].Open.Session, 0
	r.give()
	r.OnLinkDown("a")
	wantShort("early in the next outage", hintAfter(300*time.Millisecond, 10_000))
	wantShort("when few gateways wait", hintAfter(10*time.Second, 100))
}

func TestARushLeavesTheDisksAloneWhileTheyAreFull(t *testing.T) {
	r := newRig(t, 1000)
	r.grant.FairRate, r.grant.TurnaroundMicros = 1000, 100_000
	if r.give(); !r.View().Limiting {
		t.Fatal("there is no rush")
	}
	r.grant.Stop = string(api.NoSpace)
	if r.give(); r.View().Limiting {
		t.Fatal("the work that would free space waits for the end of a rush that takes no writes")
	}
}
