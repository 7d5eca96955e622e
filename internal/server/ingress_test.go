package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/internal/protocol/peers"
)

// turnGaps measures the longest gap between its turns.
type turnGaps struct {
	last    time.Time
	longest time.Duration
}

func (g *turnGaps) AdvanceIngress() (next time.Time) {
	g.last, g.longest = time.Now(), max(g.longest, time.Since(g.last))
	return time.Time{}
}

func (*turnGaps) CloseIngress() {}

// The ingress would otherwise take the stall for a pause of the process, and keep writes waiting on a dead session.
func TestTheIngressHasItsTurnsWhileTheLoopStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gaps, runner := &turnGaps{last: time.Now()}, ingressRunner{wakeUp: make(chan struct{}, 1)}
		stop := runner.start(gaps)
		time.Sleep(12 * time.Second)
		if stop(); gaps.longest > peers.LongestTick/2 {
			t.Errorf("the ingress went %v without a turn", gaps.longest)
		}
	})
}
