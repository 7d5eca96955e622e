package rush

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

func TestEqualWeightsGiveEqualSharesWhateverTheirSize(t *testing.T) {
	for _, weight := range []float64{0.001, 0.01, 1500, 1e6} {
		t.Run(fmt.Sprint(weight), func(t *testing.T) {
			t.Parallel()
			const merchants, rogues = 40, 4
			flood := phase{length: 6 * second, rate: 8000, rogueRate: 8000}
			s := scenario{
				seed: 41, validators: 3, machine: machine{rate: 1 << 20}, weight: weight,
				merchants: merchants, even: true, obeysHints: true, rogues: rogues, phases: []phase{flood, flood},
			}
			f := run(t, s)[1]
			figure.AtMost(t, "a flooder's shares", float64(f.rogueCommitted)/rogues/(float64(f.committed-f.rogueCommitted)/merchants), 1.5)
			figure.AtLeast(t, "bytes a second", f.byteRate(), 0.9*s.rate)

			s.merchants, s.even = 2000, false
			figure.AtLeast(t, "light first tries", run(t, s)[1].lightFraction(), 0.98)
		})
	}
}

func TestLightGatewaysMaySendBatches(t *testing.T) {
	for _, batch := range []int{20, 64} {
		t.Run(fmt.Sprint(batch), func(t *testing.T) {
			t.Parallel()
			rush := func(length time.Duration) phase { return phase{length: length, rate: 120, rogueRate: 3000} }
			f := run(t, scenario{
				seed: 42, validators: 3, machine: machine{rate: tinyDisk}, merchants: 60, even: true, batch: batch,
				rogues: 60, roguesObey: true, phases: []phase{rush(10 * second), rush(60 * second)},
			})
			figure.AtLeast(t, "light first tries", f[1].lightFraction(), 0.98)
		})
	}
}

func TestAFlooderGainsLittleFromLargeWrites(t *testing.T) {
	for _, size := range []int{450, 900, 1500, 4000, 16_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			const merchants = 40
			f := run(t, scenario{
				seed: 43, machine: machine{rate: 1 << 20}, merchants: merchants, even: true, obeysHints: true, rogues: 1, rogueBytes: size,
				phases: []phase{{length: 5 * second, rate: 6000, rogueRate: 2000}, {length: 20 * second, rate: 6000, rogueRate: 2000}},
			})[1]
			obedient := float64(f.committed-f.rogueCommitted) * typicalRecord / merchants
			figure.AtMost(t, "its shares", float64(f.rogueCommitted*size)/obedient, 1.5)
		})
	}
}

func TestLightGatewaysAreServedBesideGreatWeights(t *testing.T) {
	for _, batch := range []int{1, 16} {
		t.Run(fmt.Sprint(batch), func(t *testing.T) {
			t.Parallel()
			rush := func(length time.Duration) phase { return phase{length: length, rate: 8, rogueRate: 1500} }
			f := run(t, scenario{
				seed: 46, validators: 3, machine: machine{rate: 1 << 20}, merchants: 16, even: true, batch: batch, recordBytes: 1000,
				rogues: 2, rogueWeight: 100, roguesObey: true, phases: []phase{rush(40 * second), rush(100 * second)},
			})
			figure.AtLeast(t, "light first tries", f[1].lightFraction(), 0.98)
		})
	}
}
