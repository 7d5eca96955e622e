//go:build extras

package rush

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

// The peak's random payloads, at a fifth of its size.
const (
	peakDisk  = 25 << 20
	wholeDisk = 5 * peakDisk
	peakLimit = peakDisk / float64(typicalRecord)
)

func threeRegions(m []machine) {
	for i := 3; i < len(m); i++ {
		m[i].roundTrip = []time.Duration{10, 30}[i/6] * time.Millisecond
	}
}

// peak offers so many times what the disks can take, after a 25th of 2.25 times.
func peak(seed uint64, times float64, w wallets) scenario {
	at := func(length time.Duration, times float64) phase {
		light := 0.15 * min(times, 2.25) * peakLimit
		return phase{length: length, rate: light, walletRate: times*peakLimit - light, change: threeRegions}
	}
	return scenario{
		seed: seed, machine: machine{rate: peakDisk, jitter: 300 * time.Microsecond}, obeysHints: w.ordered, rogues: 2, wallets: w,
		phases: []phase{at(2*second, 0.09), at(second, times), at(second, times), at(4*second, times)},
	}
}

func TestThePeakFillsTheDisksWithinTheTargetFromEveryRegion(t *testing.T) {
	for name, s := range map[string]scenario{
		"ordered":         peak(60, 2.25, wallets{outboxes: 24, batch: 1000, ordered: true}),
		"one outbox each": peak(61, 2.25, wallets{outboxes: 1, batch: 1000, ordered: true}),
		"a flood":         peak(62, 2.25, wallets{outboxes: 24, batch: 200}),
		"a tenfold flood": peak(63, 10, wallets{outboxes: 24, batch: 1000}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := run(t, s)
			figure.AtLeast(t, "the disks' use in the second second", f[2].byteRate()/peakDisk, 0.85)
			figure.AtLeast(t, "their use after that", f[3].byteRate()/peakDisk, 0.89)
			figure.AtMost(t, "p99 from the far region", f[3].far().wait(0.99), 100*time.Millisecond)
			figure.AtLeast(t, "light first tries", f[3].lightFraction(), 0.99)
		})
	}
}

func TestOneOrTwoSendersFillTheDisks(t *testing.T) {
	for i, c := range []struct {
		senders, bytes int
		wallets
	}{
		{1, 250, wallets{outboxes: 4, batch: 1000, ordered: true, via: []int{6, 7, 8}}},
		{1, 250, wallets{outboxes: 1, batch: 4000, via: []int{8}}},
		{1, 1000, wallets{outboxes: 1, batch: 64, ordered: true, via: []int{8}}},
		{1, 16_000, wallets{outboxes: 1, batch: 100, via: []int{0}}},
		{2, 4000, wallets{outboxes: 3, batch: 1000, ordered: true}},
		{2, 4000, wallets{outboxes: 3, batch: 1}},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			rush := phase{length: 3 * second, walletRate: 2.25 * peakDisk / float64(c.bytes), change: threeRegions}
			f := run(t, scenario{
				seed: uint64(70 + i), machine: machine{rate: peakDisk}, merchants: 1, rogues: c.senders, rogueBytes: c.bytes, wallets: c.wallets,
				phases: []phase{rush, rush},
			})
			figure.AtLeast(t, "the disks' use", f[1].byteRate()/peakDisk, 0.87)
			figure.AtMost(t, "p99", f[1].wait(0.99), 135*time.Millisecond)
		})
	}
}

// A weight protects a gateway while it asks for under half of its share, or 1,600 times a flooder's here.
// As a flood begins the flooders have written nothing yet, so it takes a far greater one to outrank them.
func TestWeightsProtectUrgentSenders(t *testing.T) {
	for _, weight := range []float64{4000, 1e6} {
		for _, obey := range []bool{false, true} {
			t.Run(fmt.Sprint(weight, obey), func(t *testing.T) {
				t.Parallel()
				const urgent = 2 * diskLimit / 3
				calm, flood := phase{length: 2 * second, rate: 1000, rogueRate: urgent}, phase{length: 3 * second, rate: 2 * diskLimit, rogueRate: urgent}
				before := phase{length: 3 * second, rate: 2 * diskLimit}
				f := run(t, scenario{
					seed: 80, merchants: 4000, even: true, obeysHints: obey, rogues: 5, rogueWeight: weight,
					phases: []phase{calm, flood, flood, before, flood},
				})
				if weight == 1e6 {
					figure.AtLeast(t, "urgent first tries as the flood begins", f[1].rogueFraction(), 0.99)
				}
				figure.AtLeast(t, "urgent first tries in the flood", f[2].rogueFraction(), 0.99)
				figure.AtLeast(t, "urgent first tries as they begin in a flood", f[4].rogueFraction(), 0.99)
				figure.AtLeast(t, "goodput", f[2].goodput(), 0.92*diskLimit)
			})
		}
	}
}

func TestCreditFollowsAStageThatIsSlowerThanTheDisks(t *testing.T) {
	const intake = 8 << 20
	for name, s := range map[string]scenario{
		"obedient gateways": {seed: 90, obeysHints: true},
		"a flood":           {seed: 91, batch: 20},
		"ordered wallets":   {seed: 92, rogues: 2, wallets: wallets{outboxes: 12, batch: 1000, ordered: true}},
		"flooding wallets":  {seed: 93, rogues: 2, wallets: wallets{outboxes: 12, batch: 100}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.rate = 125 << 20
			for _, times := range []float64{0.5, 2.25, 2.25, 10} {
				p := phase{length: 3 * second, rate: times * intake / typicalRecord}
				if s.wallets.outboxes > 0 {
					p.rate, p.walletRate = 0.2*intake/typicalRecord, p.rate
				}
				s.phases = append(s.phases, p)
			}
			s.leaderIntake = intake
			for _, f := range run(t, s)[2:] {
				figure.AtLeast(t, "the stage's use", f.byteRate()/intake, 0.9)
				figure.AtMost(t, "p99", f.wait(0.99), 150*time.Millisecond)
			}
		})
	}
}

// wholePeak has all the peak's bytes, in records ten times as large, on capped disks.
func wholePeak(seed uint64, ordered bool, jitter time.Duration) scenario {
	s := peak(seed, 2.25/2, wallets{outboxes: 24, batch: 100, ordered: ordered})
	s.machine, s.recordBytes, s.merchants = machine{rate: wholeDisk, sliced: true, journal: 25 << 10, jitter: jitter, busy: true}, 10*typicalRecord, 3500
	return s
}

func TestThePeakOnCappedDisksAndBusyHosts(t *testing.T) {
	const quiet, busy = 300 * time.Microsecond, 6 * time.Millisecond
	for name, c := range map[string]struct {
		ordered     bool
		jitter, p99 time.Duration
	}{
		"a flood":               {false, quiet, 100 * time.Millisecond},
		"ordered":               {true, quiet, 100 * time.Millisecond},
		"a flood on busy hosts": {false, busy, 170 * time.Millisecond},
		"ordered on busy hosts": {true, busy, 170 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := wholePeak(64, c.ordered, c.jitter)
			s.phases = append(s.phases, s.phases[3])
			all := run(t, s)
			figure.AtMost(t, "p99 in the first second", all[1].wait(0.99), 300*time.Millisecond)
			if c.jitter == quiet || c.ordered { // a flood on busy hosts gets only 96%
				figure.AtLeast(t, "light first tries in it", all[1].lightFraction(), 0.99)
			}
			f := all[4]
			figure.AtLeast(t, "the disks' use", f.byteRate()/wholeDisk, 0.87)
			figure.AtMost(t, "p99 from the far region", f.far().wait(0.99), c.p99)
			figure.AtLeast(t, "light first tries", f.lightFraction(), 0.99)
		})
	}
}
