//go:build extras

package rush

import (
	"fmt"
	"testing"

	"github.com/weirlog/weir/internal/lab/figure"
)

// A request that is refused in part pauses its sender, whose demand then vanishes.
func TestOverloadShowsThoughOneRequestIsMuchOfTheWindow(t *testing.T) {
	const disk = 5 << 20
	for _, outboxes := range []int{1, 2} {
		for _, bytes := range []int{1000, 2500, 10_000} {
			for _, withheld := range []float64{0, 0.25} {
				t.Run(fmt.Sprint(outboxes, bytes, withheld), func(t *testing.T) {
					t.Parallel()
					rush := phase{length: 4 * second, rate: 20, walletRate: 2.25 * disk / float64(bytes), change: threeRegions}
					// The outboxes fill meanwhile, and then send their largest requests.
					election := rush
					election.length, election.election = second, true
					f := run(t, scenario{
						seed: 7, machine: machine{rate: disk, withheld: withheld}, merchants: 100, rogues: 2, rogueBytes: bytes,
						wallets: wallets{outboxes: outboxes, batch: 1000, ordered: true},
						phases:  []phase{{length: 2 * second, rate: 20, change: threeRegions}, election, rush, rush},
					})
					figure.AtLeast(t, "the disks' use", f[3].byteRate()/disk, 0.85-withheld/2)
				})
			}
		}
	}
}
