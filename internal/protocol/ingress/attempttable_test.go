package ingress

import (
	"math/rand/v2"
	"sync"
	"testing"
)

// crowdedKey is one of a few hundred in four lines, so most are spilled.
func crowdedKey(random *rand.Rand) attemptKey {
	return attemptKey(random.Uint64N(4)<<62 | random.Uint64N(8)<<32 | random.Uint64N(8)<<1 | 1)
}

func TestTheTableOfAttemptsAgreesWithAMap(t *testing.T) {
	type held struct{ copies, added int }
	random, table, model, generation := rand.New(rand.NewPCG(7, 81)), newAttemptTable(), map[attemptKey]held{}, 0
	table.generation.Store(1<<stampBits - 100) // so that the stamps wrap
	for step := range 100_000 {
		key := crowdedKey(random)
		h := model[key]
		if generation-h.added >= attemptGenerations {
			h.copies = 0
		}
		if got := table.has(key); got != (h.copies > 0) || got && !table.mayHave(key>>32<<32) {
			t.Fatalf("step %d: the table says %v of a key with %d copies", step, got, h.copies)
		}
		switch draw := random.IntN(100); {
		case draw == 0:
			table.advance()
			generation++
		case draw < 50:
			table.add(key)
			h = held{h.copies + 1, generation}
		case draw < 60:
			table.renew(key, table.now())
			h.added = generation
		default:
			table.remove(key)
			h.copies = max(h.copies-1, 0)
		}
		model[key] = h
	}
}

func TestNoGoroutineRemovesAnothersAttempt(t *testing.T) {
	table := newAttemptTable()
	var all sync.WaitGroup
	for seed := range uint64(4) {
		all.Go(func() {
			random := rand.New(rand.NewPCG(seed, 81))
			for range 20_000 {
				key := crowdedKey(random)
				if table.add(key); !table.has(key) {
					t.Errorf("%x is missing", key)
					return
				}
				table.remove(key)
			}
		})
	}
	all.Wait()
}
