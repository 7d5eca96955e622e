package sequencer

import (
	"cmp"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/protocol/peers"
)

func (c *script) pause(length time.Duration) {
	c.s.Pauses = cmp.Or(c.s.Pauses, new(peers.Pauses))
	c.s.Pauses.Tick(c.now)
	c.now = c.now.Add(length)
	c.s.Pauses.Tick(c.now)
	c.wait(0)
}

func TestAPauseOfTheLeaderClosesNoSession(t *testing.T) {
	c := newScript(t)
	c.ingresses["a"].silent = true
	c.pause(2 * electionTimeout)
	c.wait(electionTimeout / 2)
	c.expect("a")
	c.wait(electionTimeout)
	c.expect("a", "closed")
}

func TestPauseAfterPauseKeepsNoDeadSession(t *testing.T) {
	c := newScript(t)
	c.ingresses["a"].silent = true
	for end := c.now.Add(2*time.Second + electionTimeout); !c.now.After(end); {
		c.pause(90 * time.Millisecond)
	}
	c.expect("a", "closed")
}
