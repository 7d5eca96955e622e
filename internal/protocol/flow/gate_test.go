package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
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
	g.Set(now, Figures{Turnaround: 100 * ms, FairRate: 10 * TypicalWrite, WriteBytes: TypicalWrite}, Credit{Open: mib, Cut: ranks})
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

func verdict(g *Gate, gateway uint32, held float64) Verdict {
	return g.Judge(gateway, 0, TypicalWrite, &Room{Held: held}).Verdict
}

func hint(g *Gate, gateway uint32) time.Duration {
	return time.Duration(g.Refuse(api.OverShare, gateway, TypicalWrite).RetryAfterMS) * ms
}

func TestALongQueueTakesOnlyWritesUnderTheCut(t *testing.T) {
	g, now := limitingGate()
	g.Set(now, g.figures, Credit{Open: 100_000, Most: 400_000, Cut: rankOf(12 * TypicalWrite)})
	for held, wants := range map[float64][4]Verdict{
		99_000:  {Admit, Admit, Admit, OverShare},
		100_000: {Admit, Admit, OverShare, OverShare},
		399_000: {Admit, Admit, OverShare, OverShare},
		400_000: {NoCredit, NoCredit, OverShare, OverShare},
	} {
		for gateway, want := range wants {
			if got := verdict(g, uint32(gateway), held); got != want {
				t.Errorf("with %v bytes held, gateway %d got verdict %d, want %d", held, gateway, got, want)
			}
		}
	}
}

func TestNobodyIsOverItsShareInALull(t *testing.T) {
	g, now := limitingGate()
	figures := g.figures
	figures.Lull = true
	g.Set(now, figures, g.credit)
	if got := verdict(g, flooder, 0); got != Admit || g.Pace(flooder, TypicalWrite) != 10 {
		t.Errorf("the verdict is %d, and the pace %v", got, g.Pace(flooder, TypicalWrite))
	}
}

func TestARaisedWeightAppliesAtOnce(t *testing.T) {
	for _, low := range []float32{0.01, 0.001} {
		g, now := limitingGate()
		g.SetWeight(idle, low)
		for range 20 {
			g.Charge(idle, TypicalWrite/low)
		}
		g.SetWeight(idle, 1)
		if wait := hint(g, idle); wait > 3*second {
			t.Errorf("after 20 writes at a weight of %v, and at a pace of 10, the hint is %v", low, wait)
		}
		g.Advance(now.Add(3 * second))
		if got := verdict(g, idle, 0); got != Admit {
			t.Errorf("three seconds after a weight of %v was raised, the verdict is %d", low, got)
		}
	}
}

func TestWritesInFlightCountAgainstAShare(t *testing.T) {
	g, _ := limitingGate()
	g.Hold(idle, 20*TypicalWrite)
	if got := verdict(g, idle, 0); got != OverShare {
		t.Errorf("while they are held the verdict is %d", got)
	}
	g.Release(idle, 20*TypicalWrite)
	if got := verdict(g, idle, 0); got != Admit {
		t.Errorf("once they are released the verdict is %d", got)
	}
}

func TestAGatewayThatWaitsAsHintedIsAdmitted(t *testing.T) {
	g, now := limitingGate()
	wait := hint(g, flooder)
	if wait > 2*second {
		t.Errorf("the hint is %v", wait)
	}
	g.Advance(now.Add(wait))
	if got := verdict(g, flooder, 0); got != Admit {
		t.Errorf("after %v the verdict is %d", wait, got)
	}
}

// Every ingress charges a gateway for its commits, but a proxy may not have sent it to this one for a while.
func TestADebtThatWasWaitedOutElsewhereIsNotOwedAgain(t *testing.T) {
	here, now := limitingGate()
	there, _ := limitingGate()
	here.Advance(now.Add(hint(there, flooder)))
	here.Charge(flooder, TypicalWrite)
	if got := verdict(here, flooder, 0); got != Admit {
		t.Errorf("its second write after the pause has verdict %d", got)
	}
}

// Whatever time it stayed away beyond that would go to those that ignore hints.
func TestAGatewayIsBackBeforeItsBucketIsEmpty(t *testing.T) {
	const rate = 200 * TypicalWrite
	g, now := limitingGate()
	g.Set(now, Figures{Turnaround: 100 * ms, FairRate: rate, WriteBytes: TypicalWrite}, g.credit)
	g.Charge(flooder, float32(g.depth(g.bucket(flooder))))
	for range 100 {
		if wait, empty := hint(g, flooder), Duration(g.fill(g.bucket(flooder))/rate); wait > empty {
			t.Fatalf("the hint is %v, and the bucket is empty after %v", wait, empty)
		}
	}
}

// Each ingress admits a write before it hears of the others', and idle disks take more still.
func TestAFlooderAtEveryIngressKeepsToALowFairRate(t *testing.T) {
	const pace, length, commitDelay = 3, 100 * second, 100 * ms
	now := time.Unix(1_800_000_000, 0)
	gates := make([]*Gate, 9)
	for i := range gates {
		gates[i] = NewGate(rand.New(rand.NewPCG(1, 2)))
		gates[i].Set(now, Figures{Turnaround: commitDelay, FairRate: pace * TypicalWrite, WriteBytes: TypicalWrite}, Credit{Short: mib, Open: mib, Cut: ranks})
	}
	committed := 0
	for range length / commitDelay {
		now = now.Add(commitDelay)
		taken := 0
		for _, g := range gates {
			g.Advance(now)
			for ahead := 0.0; g.Judge(flooder, ahead, TypicalWrite, &Room{}).Verdict == Admit; ahead += TypicalWrite {
				taken++
			}
		}
		for _, g := range gates {
			for range taken {
				g.Charge(flooder, TypicalWrite)
			}
		}
		committed += taken
	}
	if shares := float64(committed) / length.Seconds() / pace; shares < 1 || shares > 1.5 {
		t.Errorf("it got %.2f shares", shares)
	}
}

func TestBatchesSavedUpForEveryIngressAtOnceAreRepaid(t *testing.T) {
	const pace, length, every = 10, 2000 * second, 30 * second
	g, now := limitingGate()
	committed := 0
	for range length / every {
		now = now.Add(every)
		g.Advance(now)
		taken := 0
		for g.Judge(idle, float64(taken)*TypicalWrite, TypicalWrite, &Room{Batch: true}).Verdict == Admit {
			taken++
		}
		for range 9 * taken {
			g.Charge(idle, TypicalWrite)
		}
		committed += 9 * taken
	}
	if shares := float64(committed) / length.Seconds() / pace; shares > 1.5 {
		t.Errorf("it got %.2f shares", shares)
	}
}

// One large write at a small weight makes the mean charge huge, and that of a great weight makes it tiny.
func TestOtherGatewaysWeightsChangeNobodysBucket(t *testing.T) {
	for _, weight := range []float64{0.004, 100} {
		g, now := limitingGate()
		figures := g.figures
		figures.Weight = weight
		g.Set(now, figures, g.credit)
		g.Charge(light, 3*TypicalWrite)
		if within, over := verdict(g, light, 0), verdict(g, flooder, 0); within != Admit || over != OverShare {
			t.Errorf("beside weights of %v, a light gateway has verdict %d and a flooder %d", weight, within, over)
		}
	}
}

func TestAGatewayWithLargeWritesWaitsOnlyForWhatItTook(t *testing.T) {
	const size, rate = 64 * TypicalWrite, 10 * TypicalWrite
	for _, atOnce := range []int{1, 3, 9} {
		g, now := limitingGate()
		g.Advance(now.Add(time.Minute))
		for range atOnce {
			g.Charge(idle, size)
		}
		wait := hint(g, idle)
		if repaid := Duration(float64(atOnce) * size / rate); wait > repaid {
			t.Errorf("after %d at once the hint is %v, and they are repaid in %v", atOnce, wait, repaid)
		}
		if g.Advance(now.Add(time.Minute + wait)); verdict(g, idle, 0) != Admit {
			t.Errorf("after %d at once and a wait of %v, it is refused", atOnce, wait)
		}
	}
}

func TestALongQueueOfChecksTakesTheLightestGatewaysLongest(t *testing.T) {
	g, _ := limitingGate()
	g.figures.Window = mib
	for _, c := range []struct {
		wait    time.Duration
		genuine float64
		wants   [4]Verdict
	}{
		{25 * ms, 1, [4]Verdict{Admit, Admit, Admit, OverShare}},
		{50 * ms, 1, [4]Verdict{Admit, Admit, OverShare, OverShare}},
		{50 * ms, 0.1, [4]Verdict{Admit, Admit, Admit, OverShare}},
		{80 * ms, 1, [4]Verdict{NoCredit, NoCredit, OverShare, OverShare}},
	} {
		for gateway, want := range c.wants {
			if got := g.Judge(uint32(gateway), 0, TypicalWrite, &Room{Checks: NewCheckQueue(c.wait, c.genuine)}).Verdict; got != want {
				t.Errorf("at %v with %v genuine, gateway %d got verdict %d, want %d", c.wait, c.genuine, gateway, got, want)
			}
		}
	}
}
