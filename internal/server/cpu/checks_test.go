package cpu

import (
	"crypto/ed25519"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/signature"
)

func open(t *testing.T) *Checks {
	c, err := NewChecks()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// someVerifications returns verifications that are genuine at even places. Each starts with the wrong verdict.
func someVerifications(count int) (verifications []*signature.Verification) {
	for i := range count {
		verifications = append(verifications, &signature.Verification{Key: (*[32]byte)(key[32:]), Body: []byte{byte(i % 2)}, Signature: signedZero, Genuine: i%2 == 1})
	}
	return verifications
}

var (
	key        = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signedZero = ed25519.Sign(key, []byte{0})
)

func run(t *testing.T, c *Checks, count int) {
	verifications := someVerifications(count)
	c.Run(verifications, false)
	for i, verification := range verifications {
		if verification.Genuine != (i%2 == 0) {
			t.Errorf("claim %d of %d was not checked", i, count)
			break
		}
	}
}

// A round that nobody asked for would leave some caller waiting for ever.
func TestEachCheckRuns(t *testing.T) {
	c := open(t)
	var callers sync.WaitGroup
	for seed := range uint64(64) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			for range 20 {
				run(t, c, 1+random.IntN(1<<random.IntN(8)))
			}
		})
	}
	callers.Wait()
	if small, large := c.small.waiting, c.large.waiting; small != 0 || large != 0 {
		t.Errorf("%d and %d verifications still count as waiting", small, large)
	}
}

func TestBatchesDoNotLengthenTheWaitOfSingleWrites(t *testing.T) {
	c := open(t)
	c.large.join(time.Now().Add(-time.Second), 1000)
	if single, batch := c.Wait(1), c.Wait(1000); single != 0 || batch < 100*time.Millisecond {
		t.Errorf("a single write would wait %v, and a batch %v", single, batch)
	}
}

func TestTheForecastFollowsTheRateOfTheChecks(t *testing.T) {
	var g gauge
	now := time.Unix(1_800_000_000, 0)
	g.join(now, 2000)
	for _, perMillisecond := range []int{100, 10, 400} {
		for range 400 {
			g.join(now, perMillisecond)
			now = now.Add(time.Millisecond)
			g.leave(now, perMillisecond)
		}
		if got, want := g.wait(now), 2*time.Second/time.Duration(perMillisecond); (got - want).Abs() > want/20 {
			t.Errorf("at %d checks a millisecond the forecast is %v, want %v", perMillisecond, got, want)
		}
	}
}

// takeAllTurns keeps a queue from moving.
func takeAllTurns(t *testing.T, q *queue) (giveBack func()) {
	if err := q.turns.free.Acquire(t.Context(), q.turns.round); err != nil {
		t.Fatal(err)
	}
	return func() { q.turns.free.Release(q.turns.round) }
}

func TestSingleChecksThatWaitShareTheirPasses(t *testing.T) {
	if signature.Together() == 1 {
		t.Skip("this processor checks one signature in a pass")
	}
	const callers = 24
	c := open(t)
	var done sync.WaitGroup
	defer done.Wait()
	defer takeAllTurns(t, &c.small)()
	sizes := map[*sharedPass]int{}
	waiting := func() (verifications int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.open != nil {
			sizes[c.open] = len(c.open.verifications)
		}
		for _, size := range sizes {
			verifications += size
		}
		return verifications
	}
	for i := range callers {
		done.Go(func() { run(t, c, 1) })
		for deadline := time.Now().Add(time.Minute); waiting() <= i; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("only %d verifications have joined a pass", i)
			}
		}
	}
	if int64(len(sizes)) != passes(callers) {
		t.Errorf("%d passes wait", len(sizes))
	}
}

func TestACallerWithATurnWaitsInNoQueue(t *testing.T) {
	c := open(t)
	defer takeAllTurns(t, &c.small)()
	defer takeAllTurns(t, &c.large)()
	for _, count := range []int{1, piece*signature.Together() + 1} {
		verifications := someVerifications(count)
		if c.Run(verifications, true); !verifications[0].Genuine {
			t.Errorf("%d verifications were not checked", count)
		}
	}
}

func TestChecksStillRunAfterClose(t *testing.T) {
	c := open(t)
	c.Close()
	run(t, c, 1000)
}
