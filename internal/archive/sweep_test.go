//go:build extras

package archive_test

import (
	"flag"
	"testing"
)

var seeds = flag.Uint64("seeds", 1, "how many stories each fault is tried in, at every request")

func TestNoFaultAtAnyRequestLosesARecord(t *testing.T) {
	for i, fault := range []fault{refuses, losesAnswer, hangs, landsLate, denies, garbles, kills} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			var s *story
			var seed uint64
			defer func() { t.Logf("the last story had seed %d, and its fault at request %d", seed, s.atRequest) }()
			for n := range *seeds {
				seed = n + uint64(i)
				for at := 1; at == 1 || s.count >= at; at++ {
					s = &story{world: newWorld(t, seed), fault: fault, atRequest: at}
					s.play()
				}
			}
		})
	}
}
