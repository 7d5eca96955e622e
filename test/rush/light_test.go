package rush

import (
	"fmt"
	"testing"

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
