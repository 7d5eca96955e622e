package record

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestNoEmptySectorIsStored(t *testing.T) {
	for seed := range uint64(50) {
		random, payloads := rand.New(rand.NewPCG(seed, 0)), make([]byte, 200_000)
		for i := range payloads {
			payloads[i] = byte(random.Uint32())
		}
		for _, at := range []int{0, random.IntN(150_000), len(payloads) - 600}[seed%3:] {
			clear(payloads[at:min(at+512+random.IntN(600), len(payloads))])
		}
		stored, flags := new(compressor).compress(Level3, payloads, []uint64{uint64(len(payloads))}, Effort(seed%2))
		if bytes.Contains(stored, emptySector) {
			t.Fatalf("seed %d: the zeros are stored as they are", seed)
		}
		if got, err := expand(nil, stored, flags, len(payloads)); err != nil || !bytes.Equal(got, payloads) {
			t.Fatalf("seed %d: the payloads do not come back: %v", seed, err)
		}
	}
}
