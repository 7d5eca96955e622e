package sequencer

import (
	"testing"
)

func TestTheLeaderOrdersNoWriteWhileTheKeysAreSuspended(t *testing.T) {
	c := newScript(t)
	c.s.State.Cluster().KeysSuspended = true
	c.send("b", writeOf(1, 1, "through an old validator"))
	c.s.State.Cluster().KeysSuspended = false
	c.send("b", writeOf(1, 2, "confirmed"))
	c.commitAll()
	c.expectLog("confirmed")
}
