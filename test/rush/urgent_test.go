//go:build extras

package rush

import (
	"testing"

	"github.com/weirlog/weir/internal/lab/figure"
)

// Two scheduled senders take whatever they are given. The urgent one asks for a third of the disks.
func TestAHeavyUrgentSenderKeepsItsFirstTriesBesideHeavierOnes(t *testing.T) {
	const bytes = 2000
	const limit = peakDisk / float64(bytes)
	for name, ordered := range map[string]bool{"ordered": true, "a flood": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			calm, rush := phase{length: 2 * second, rate: limit / 3, change: threeRegions}, phase{length: 3 * second, rate: limit / 3, walletRate: 2 * limit}
			f := run(t, scenario{
				seed: 81, machine: machine{rate: peakDisk}, merchants: 1, weight: 1e6, recordBytes: bytes,
				rogues: 2, rogueWeight: 1, wallets: wallets{outboxes: 12, batch: 50, ordered: ordered}, phases: []phase{calm, rush, rush},
			})
			firstTries := func(f *figures) float64 { return float64(f.firstTry[0]) / float64(f.arose[0]) }
			figure.AtLeast(t, "urgent first tries as the rush begins", firstTries(f[1]), 0.99)
			figure.AtLeast(t, "urgent first tries in it", firstTries(f[2]), 0.99)
			figure.AtLeast(t, "the disks' use", f[2].byteRate()/peakDisk, 0.85)
		})
	}
}
