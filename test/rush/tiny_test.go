package rush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

// On a disk this slow the whole queue is about a hundred writes, so chance matters.
const tinyDisk = 1 << 19

func TestATinyDiskRefusesNothingUnderCapacity(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := run(t, scenario{
				seed: seed, recordBytes: 500, machine: machine{rate: tinyDisk, sync: 10 * time.Millisecond},
				phases: []phase{{length: 10 * second, rate: 600}, {length: 5 * second, rate: 600, stall: 100 * time.Millisecond}},
			})
			figure.AtMost(t, "refusals", together(f...).refused, 0)
		})
	}
}

func TestIgnoringHintsGainsLittleOnATinyDisk(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			flood := phase{length: 5 * second, rate: 3000, rogueRate: 2000}
			f := run(t, scenario{
				seed: seed, machine: machine{rate: tinyDisk, sync: 4 * time.Millisecond, jitter: 2 * time.Millisecond},
				merchants: 6, even: true, obeysHints: true, rogues: 2, phases: []phase{flood, flood},
			})
			flooder, obedient := float64(f[1].rogueCommitted)/2, float64(f[1].committed-f[1].rogueCommitted)/6
			t.Logf("a flooder gets %.2f shares", flooder/obedient)
			figure.AtMost(t, "a flooder's commits over an obedient gateway's", flooder/obedient, 1.5)
		})
	}
}

func TestOneFlooderCostsTheOthersLittleOnATinyDisk(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := run(t, scenario{
				seed: seed, recordBytes: 500, machine: machine{rate: tinyDisk, sync: 10 * time.Millisecond, jitter: time.Millisecond}, even: true, rogues: 1,
				phases: []phase{{length: 5 * second, rate: 600}, {length: 10 * second, rate: 600, rogueRate: 2000}},
			})
			figure.AtLeast(t, "light first tries", f[1].lightFraction(), 0.99)
		})
	}
}

// The heavy gateways overflow so small a queue at every short stall. The light ones
// write twice a second, which is much more than once, and far less than their share.
func TestLightGatewaysOutlastStallsOnATinyDisk(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rush := phase{length: second, rate: 300, rogueRate: 6500, stall: 60 * time.Millisecond}
			f := run(t, scenario{
				seed: seed, validators: 3, machine: machine{rate: tinyDisk, sync: 4 * time.Millisecond, jitter: 2 * time.Millisecond},
				merchants: 150, even: true, obeysHints: true, rogues: 8, phases: slices.Repeat([]phase{rush}, 12),
			})
			figure.AtLeast(t, "light first tries", together(f[4:]...).lightFraction(), 0.999)
		})
	}
}

func TestGatewaysBehindSharedProxiesKeepTheirShares(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{
		seed: 40, recordBytes: 500, machine: machine{rate: tinyDisk, sync: 10 * time.Millisecond}, even: true, rogues: 1,
		phases: []phase{{length: 10 * second, rate: 600}, {length: 10 * second, rate: 600, rogueRate: 2000}},
	})
	figure.AtMost(t, "refusals before the flood", f[0].refused, 0)
	figure.AtLeast(t, "the merchants' first tries", f[1].lightFraction(), 0.99)
	figure.AtLeast(t, "the flooder's commits", f[1].rogueCommitted, 1)
}
