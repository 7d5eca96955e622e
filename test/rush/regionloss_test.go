//go:build extras

package rush

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

// The limit leaves 30 of the 150 ms to the gateways of the lost region, which must go far too.
func TestThePeakStaysQuickWhenEveryCommitNeedsTheFarRegion(t *testing.T) {
	for name, s := range map[string]scenario{
		"ordered": peak(65, 2.25, wallets{outboxes: 24, batch: 1000, ordered: true}),
		"a flood": peak(66, 2.25, wallets{outboxes: 24, batch: 200}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for i := range s.phases {
				s.phases[i].change = func(m []machine) {
					for i := 3; i < len(m); i++ {
						m[i].roundTrip = 30 * time.Millisecond
					}
				}
			}
			f := run(t, s)[3]
			figure.AtLeast(t, "the disks' use", f.byteRate()/peakDisk, 0.85)
			figure.AtMost(t, "p99 from the far region", f.far().wait(0.99), 120*time.Millisecond)
		})
	}
}

func TestTheNextLeaderNeedNotMeetTheCapAgain(t *testing.T) {
	for name, ordered := range map[string]bool{"ordered": true, "a flood": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := wholePeak(67, ordered, 2*time.Millisecond)
			rush := s.phases[3]
			rush.length, rush.change = 5*second/2, func(m []machine) {
				for i := 3; i < len(m); i++ {
					m[i].roundTrip, m[i].jitter = 30*time.Millisecond, 6*time.Millisecond
				}
			}
			election := rush
			election.length, election.election = second/2, true
			s.phases = append(s.phases, election, rush, rush)
			f := run(t, s)
			figure.AtLeast(t, "goodput from 3 s on", f[6].goodput(), 0.9*f[3].goodput())
			figure.AtMost(t, "p99 from 3 s on", f[6].wait(0.99), 150*time.Millisecond)
		})
	}
}
