package sequencer

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// A sender of legs never takes its bundle apart, so it would be refused in the same way for ever.
func TestARepeatedBundleIsLookedUpWholeThoughItIsOverAGatewaysRoomForLookups(t *testing.T) {
	c := newBundleScript(t)
	c.command(api.Command{SetBound: &api.Bound{MaxBacklog: 120, MaxBacklogBytes: c.s.State.Cluster().MaxBacklogBytes}})
	c.wait(time.Second)
	c.forwardRows("a", 0, bundled(c.oldWrites(1, 15)...))
	for range 15 {
		c.wait(0)
		c.endLookups()
	}
	if news := c.news("a"); countOf("duplicate", news) != 15 {
		t.Fatalf("under a ceiling of 40, the answers are %q", news)
	}
}
