package ids

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASharedFilterGetsTheSameBitsAndNeverLosesAKeyMeanwhile(t *testing.T) {
	const keys = 20_000
	random, hashes := rand.New(rand.NewPCG(1, 2)), make([]uint64, keys)
	own, shared := newFilter(keys, leanBits), newFilter(keys, leanBits)
	for i := range hashes {
		hashes[i] = random.Uint64() >> (64 - hashBits)
		own.add(hashes[i])
	}
	for _, hash := range hashes[:keys/2] {
		shared.addShared(hash)
	}
	lost := make(chan bool)
	go func() {
		lost <- slices.ContainsFunc(hashes[:keys/2], func(hash uint64) bool { return !shared.mayHold(hash) })
	}()
	for _, hash := range hashes[keys/2:] {
		shared.addShared(hash)
	}
	if <-lost || !slices.Equal(own, shared) {
		t.Error("the shared filter lacked some bits")
	}
}
