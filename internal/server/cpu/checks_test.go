package cpu

import (
	"crypto/ed25519"
	"math/rand/v2"
	"sync"
	"sync/atomic"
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

// someClaims returns claims that are genuine at even places. Each starts with the wrong verdict.
func someClaims(count int) (claims []*signature.Claim) {
	for i := range count {
		claims = append(claims, &signature.Claim{Key: (*[32]byte)(key[32:]), Body: []byte{byte(i % 2)}, Signature: signedZero, Genuine: i%2 == 1})
	}
	return claims
}

var (
	key        = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signedZero = ed25519.Sign(key, []byte{0})
)

// run returns the fullness, having made sure that it tells whether the claims were checked.
func run(t *testing.T, c *Checks, count int, hasTurn bool) (fullness float64) {
	claims := someClaims(count)
	fullness = c.Run(claims, hasTurn)
	for i, claim := range claims {
		if checked := claim.Genuine == (i%2 == 0); checked != (fullness < 1) {
			t.Errorf("at a fullness of %v, whether claim %d of %d was checked is %t", fullness, i, count, checked)
			break
		}
	}
	return fullness
}

// A round that nobody asked for would leave some caller waiting for ever.
func TestEachCheckRunsOrItsRequestIsRefused(t *testing.T) {
	c := open(t)
	var callers sync.WaitGroup
	for seed := range uint64(64) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			for range 20 {
				run(t, c, 1+random.IntN(1<<random.IntN(8)), false)
			}
		})
	}
	callers.Wait()
	if small, large := c.small.waiting.Load(), c.large.waiting.Load(); small != 0 || large != 0 {
		t.Errorf("%d and %d passes still count as waiting", small, large)
	}
}

func TestAFullQueueRefusesOnlyItsOwnKind(t *testing.T) {
	c := open(t)
	batch := piece*signature.Together() + 1
	for full, gauge := range []*atomic.Int64{&c.large.waiting, &c.small.waiting} {
		gauge.Store(int64(c.limit * signature.Together()))
		for kind, fullness := range []float64{run(t, c, batch, false), run(t, c, 1, false), run(t, c, batch, true)} {
			if (fullness >= 1) != (kind == full) {
				t.Errorf("with queue %d full, kind %d met a fullness of %v", full, kind, fullness)
			}
		}
		gauge.Store(0)
	}
}

func TestSingleChecksThatWaitShareTheirPasses(t *testing.T) {
	const callers = 24
	c := open(t)
	if err := c.small.turns.free.Acquire(t.Context(), c.small.turns.round); err != nil {
		t.Fatal(err)
	}
	var done sync.WaitGroup
	for range callers {
		done.Go(func() { run(t, c, 1, false) })
	}
	for deadline := time.Now().Add(time.Minute); c.small.waiting.Load() != passes(callers); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Errorf("%d passes wait", c.small.waiting.Load())
			break
		}
	}
	c.small.turns.free.Release(c.small.turns.round)
	done.Wait()
}

func TestChecksStillRunAfterClose(t *testing.T) {
	c := open(t)
	c.Close()
	if fullness := run(t, c, c.limit/8, false); fullness != 0 {
		t.Errorf("an empty queue was %v full", fullness)
	}
}
