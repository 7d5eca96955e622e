package sequencer

import (
	"testing"
	"time"
)

func TestAHungLookupIsAFailureUnlessSyncsAreSlowToo(t *testing.T) {
	c := newScript(t)
	slow := false
	c.s.SyncsAreSlow = func() bool { return slow }
	failing := func() bool { return c.s.LookupsFailing(c.s.now) > failureGap }

	c.send("a", c.oldWrites(1, 1)...)
	if c.wait(longestJob - time.Second); failing() {
		t.Error("a slow lookup counts as failing")
	}
	if c.wait(2 * time.Second); !failing() {
		t.Error("a hung lookup does not count as failing")
	}
	slow = true
	c.wait(time.Second)
	if slow = false; failing() {
		t.Error("it counts although it may have waited for slow syncs")
	}
	c.wait(longestJob + time.Second)
	if c.endLookups(); failing() {
		t.Error("it counts after it has ended")
	}
}
