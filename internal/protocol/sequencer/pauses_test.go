package sequencer

import (
	"testing"
	"time"
)

func (c *script) pause(length time.Duration) {
	c.now = c.now.Add(length)
	c.s.Woke(c.now, length)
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
