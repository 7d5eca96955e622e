//go:build extras

package rush

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

// With so few syncs a second, a write takes about the usual wait even when there is no queue.
// Whether that passes for overload depends on chance, so it takes many runs to show.
func TestRationedSyncsAreNotTakenForAQueue(t *testing.T) {
	const rate = 6 << 20
	for _, syncs := range []float64{20, 23, 25, 28, 33} {
		for seed := uint64(37); seed < 43; seed++ {
			t.Run(fmt.Sprintf("%v syncs a second, seed %d", syncs, seed), func(t *testing.T) {
				t.Parallel()
				// Larger records keep the runs quick.
				rush := phase{length: 8 * second, rate: 12_000}
				f := run(t, scenario{
					seed: seed, machine: machine{rate: rate, syncsPerSecond: syncs}, merchants: 1000, recordBytes: 5 * typicalRecord, obeysHints: true,
					phases: []phase{{length: 2 * second, rate: 1000}, rush, rush, rush},
				})
				figure.AtLeast(t, "bytes a second", min(f[2].byteRate(), f[3].byteRate()), 0.8*rate)
			})
		}
	}
}

// Capacity errs low at normal load, so only quick commits show that the onset is no overload.
func TestTheGapBetweenSyncsIsNotTakenForOverloadAtAnOnset(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := run(t, scenario{
				seed: seed, machine: machine{rate: 200 << 20, syncsPerSecond: 33, jitter: 3 * time.Millisecond},
				merchants: 1000, recordBytes: 5 * typicalRecord, obeysHints: true,
				phases: []phase{{length: 4 * second, rate: 5000}, {length: 3 * second, rate: 18_000}},
			})
			figure.AtLeast(t, "goodput in the onset", f[1].goodput(), 0.95*18_000)
		})
	}
}
