package sequencer

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/protocol/flow"
)

// Credit counts records' own bytes, so writes that compress well earn far more of it than the disks could store of others.
func TestABurstThatNoLongerCompressesIsRefusedBeyondAShortQueue(t *testing.T) {
	const size, burst = 64 << 10, 100
	random := rand.NewChaCha8([32]byte{})
	noise := func() string {
		payload := make([]byte, size)
		_, _ = random.Read(payload) // it cannot fail
		return string(payload)
	}
	zeros := func() string { return string(make([]byte, size)) }
	for name, c := range map[string]struct {
		before, after func() string
		least, most   int // entries that are refused
	}{
		"zeros, then noise": {zeros, noise, burst * 3 / 4, burst - 1},
		"only zeros":        {zeros, zeros, 0, 0},
		"only noise":        {noise, noise, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, id := newScript(t), uint64(0)
			send := func(payload string) {
				id++
				s.forward("a", writeOf(1, id, payload))
				s.turn(0)
				s.turn(flow.GatherEntry(time.Hour))
				s.endLookups() // and the packing
			}
			for range 20 {
				for range 4 {
					send(c.before())
				}
				s.commit = uint64(len(s.log))
				s.turn(time.Millisecond)
			}
			s.commitAll()
			s.news("a")
			for range burst {
				send(c.after())
			}
			if refused := strings.Count(strings.Join(s.news("a"), " "), "no_room"); refused < c.least || refused > c.most {
				t.Errorf("%d of %d were refused", refused, burst)
			}
			s.commitAll()
			s.expectDrained()
		})
	}
}
