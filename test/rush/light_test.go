package rush

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

func TestLightGatewaysAreServedAsARushResumesAfterALongLull(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rush := phase{length: second, rate: 60, walletRate: 5000}
			f := run(t, scenario{
				seed: seed, validators: 3, machine: machine{rate: 1 << 20}, merchants: 60, even: true, recordBytes: 1000,
				rogues: 70, wallets: wallets{outboxes: 1, batch: 10},
				phases: []phase{rush, rush, rush, {length: 12 * second, rate: 60}, rush, rush},
			})
			figure.AtLeast(t, "light first tries", together(f[4:]...).lightFraction(), 0.95)
		})
	}
}

func TestLightGatewaysAreServedBesideWritesThatEachFillTheQueue(t *testing.T) {
	t.Parallel()
	rush := phase{length: 30 * second, rate: 20, rogueRate: 100}
	f := run(t, scenario{
		seed: 5, validators: 3, machine: machine{rate: 4 << 20}, merchants: 20, even: true, rogues: 40, rogueBytes: 220_000, roguesObey: true,
		phases: []phase{rush, rush},
	})
	figure.AtLeast(t, "light first tries", f[1].lightFraction(), 0.98)
}

func TestSmallWritesAreServedInAFloodOfWritesLargerThanTheWindow(t *testing.T) {
	for name, weight := range map[string]float64{"light": 1, "urgent": 1e6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flood := func(length time.Duration) phase { return phase{length: length, rate: 100, rogueRate: 40} }
			f := run(t, scenario{
				seed: 6, validators: 3, machine: machine{rate: 2 << 20, sync: 4 * time.Millisecond}, merchants: 100, even: true, weight: weight,
				rogues: 200, rogueWeight: 1, rogueBytes: 220_000, phases: []phase{{length: 4 * second, rate: 100}, flood(5 * second), flood(30 * second)},
			})[2]
			figure.AtLeast(t, "small writes a second", float64(f.committed-f.rogueCommitted)/f.seconds, 95)
		})
	}
}
