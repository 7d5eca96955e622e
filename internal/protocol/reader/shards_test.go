package reader

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

func TestEachShardPassesOthersUpToItsOwnNextRecord(t *testing.T) {
	s, random := newScript(t), rand.New(rand.NewPCG(1, 2))
	s.addShops()
	var log []uint32
	for range 30 {
		gateways := make([]uint32, 1+random.IntN(8))
		for i := range gateways {
			gateways[i] = 1 + random.Uint32N(20)/19 + random.Uint32N(4)/3
		}
		s.commitAt(record.Level4, record.Date{}, 20, gateways...)
		log = append(log, gateways...)
	}
	for range 200 {
		positions, want, stopped := make([]uint64, 4), make([]uint64, 4), make([]bool, 4)
		for i := range positions {
			positions[i] = random.Uint64N(uint64(len(log)) + 1)
			for want[i] = positions[i]; want[i] < uint64(len(log)) && log[want[i]] != uint32(i+1); {
				want[i]++
			}
		}
		for s.PassOthers(positions, stopped) {
		}
		if !slices.Equal(positions, want) {
			t.Fatalf("the shards came to %v, and not %v", positions, want)
		}
	}
}
