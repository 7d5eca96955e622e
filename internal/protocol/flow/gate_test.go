package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The gateways of limitingGate, by what they have written in the last moments.
const (
	idle = iota
	light
	paced
	flooder
)

// limitingGate has a fair rate of ten writes a second.
func limitingGate() (*Gate, time.Time) {
	g, now := NewGate(rand.New(rand.NewPCG(1, 2))), time.Unix(1_800_000_000, 0)
	g.Set(now, Figures{Horizon: 100 * ms, FairRate: 10 * TypicalWrite, WriteBytes: TypicalWrite})
	for i := range 100 {
		now = now.Add(100 * ms)
		g.Advance(now)
		if i%5 == 0 {
			g.Charge(light, TypicalWrite)
		}
		g.Charge(paced, TypicalWrite)
		g.Charge(flooder, 3*TypicalWrite)
	}
	return g, now
}

func TestTheFullerTheQueueTheLighterAGatewayMustBe(t *testing.T) {
	g, _ := limitingGate()
	credit := Credit{Open: 100_000, Graded: 120_000, Light: 400_000, LightUse: 12 * TypicalWrite}
	for _, step := range []struct {
		held float64
		want [4]Verdict
	}{
		{0, [4]Verdict{Admit, Admit, Admit, OverShare}},
		{105_000, [4]Verdict{Admit, Admit, Admit, OverShare}},
		{119_000, [4]Verdict{Admit, Admit, NoCredit, OverShare}},
		{300_000, [4]Verdict{Admit, Admit, NoCredit, OverShare}},
		{399_000, [4]Verdict{Admit, NoCredit, NoCredit, OverShare}},
		{400_000, [4]Verdict{NoCredit, NoCredit, NoCredit, OverShare}},
	} {
		for gateway, want := range step.want {
			if got := g.Judge(uint32(gateway), 0, TypicalWrite, Room{Credit: credit, Held: step.held}); got != want {
				t.Errorf("with %v bytes held, gateway %d got verdict %d, want %d", step.held, gateway, got, want)
			}
		}
	}
}

func TestWritesInFlightCountAgainstAShare(t *testing.T) {
	g, _ := limitingGate()
	room := Room{Credit: Credit{Open: mib}}
	g.Hold(idle, 20*TypicalWrite)
	if got := g.Judge(idle, 0, TypicalWrite, room); got != OverShare {
		t.Errorf("while they are held the verdict is %d", got)
	}
	g.Release(idle, 20*TypicalWrite)
	if got := g.Judge(idle, 0, TypicalWrite, room); got != Admit {
		t.Errorf("once they are released the verdict is %d", got)
	}
}

func TestAGatewayThatWaitsAsHintedIsAdmitted(t *testing.T) {
	g, now := limitingGate()
	wait := g.Wait(flooder)
	if wait > 2*second {
		t.Errorf("the hint is %v", wait)
	}
	g.Advance(now.Add(wait))
	if got := g.Judge(flooder, 0, TypicalWrite, Room{Credit: Credit{Open: mib}}); got != Admit {
		t.Errorf("after %v the verdict is %d", wait, got)
	}
}

// Every ingress charges a gateway for its commits, but a proxy may not have sent it to this one for a while.
func TestADebtThatWasWaitedOutElsewhereIsNotOwedAgain(t *testing.T) {
	here, now := limitingGate()
	there, _ := limitingGate()
	now = now.Add(there.Wait(flooder))
	here.Advance(now)
	here.Charge(flooder, TypicalWrite)
	if got := here.Judge(flooder, 0, TypicalWrite, Room{Credit: Credit{Open: mib}}); got != Admit {
		t.Errorf("its second write after the pause has verdict %d", got)
	}
}

func TestInAQueueOfFewWritesAGatewayIsBackBeforeItsBucketIsEmpty(t *testing.T) {
	const rate = 200 * TypicalWrite
	g, now := limitingGate()
	g.Set(now, Figures{Window: 200 * TypicalWrite, Horizon: 100 * ms, FairRate: rate, WriteBytes: TypicalWrite})
	g.Charge(flooder, float32(g.depth()))
	for range 100 {
		if wait, empty := g.Wait(flooder), duration(g.level(flooder)/rate); wait > empty {
			t.Fatalf("the hint is %v, and the bucket is empty after %v", wait, empty)
		}
	}
}
