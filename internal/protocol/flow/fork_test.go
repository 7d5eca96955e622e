package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func idleGate() (*Gate, time.Time) {
	g, now := NewGate(rand.New(rand.NewPCG(1, 2))), time.Unix(1_800_000_000, 0)
	g.Set(now, Figures{Window: mib, FairRate: 100 * TypicalWrite, Turnaround: DefaultTarget, WriteBytes: TypicalWrite}, Credit{Open: mib, Rate: 1000 * TypicalWrite})
	return g, now
}

// A goroutine may lose its core for long, between its fork and its judging.
func TestAnOldForkDoesNotMistakeALaterChargeForADebt(t *testing.T) {
	g, now := idleGate()
	var old Fork
	g.Fork(&old)
	g.Advance(now.Add(time.Second))
	g.Charge(1, TypicalWrite)
	NewRepeats(g).Charge(2, TypicalWrite)
	use := g.bucket(1).use
	g.LetGo()
	for gateway, offer := range map[int]func(*Gate) Offer{
		1: func(g *Gate) Offer { return g.Judge(1, 0, TypicalWrite, &Room{}) },
		2: func(g *Gate) Offer { return NewRepeats(g).Judge(2, 0, TypicalWrite, &Room{}) },
	} {
		fork := old.Gate
		if got := offer(&fork); got.Verdict != Admit || !got.withinShare || fork.bucket(1).use != use {
			t.Errorf("gateway %d got %+v, and a use of %v became %v", gateway, got, use, fork.bucket(1).use)
		}
		fork.LetGo()
	}
}

func TestTheTurnsThatForksGiveOutAddUp(t *testing.T) {
	plain, _ := idleGate()
	joined, _ := idleGate()
	var forks [3]Fork
	for i := range forks {
		joined.Fork(&forks[i])
	}
	for gateway := range uint32(30) {
		fork := &forks[gateway%3]
		plain.Refuse(api.OverCapacity, gateway+1, TypicalWrite)
		fork.Refuse(api.OverCapacity, gateway+1, TypicalWrite)
		fork.LetGo()
	}
	for i := range forks {
		joined.Join(&forks[i])
	}
	if got, want := joined.forCredit.length, plain.forCredit.length; got != want || want == 0 {
		t.Errorf("the queue is %v long, and without forks %v", got, want)
	}
}
