package sequencer

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestNoWriteThatWasCheckedBeforeADeclarationFollowsIt(t *testing.T) {
	c := newScript(t)
	send := func(version uint64, writes ...record.Record) {
		in := c.ingresses["a"]
		c.s.OnForward(c.now, "a", &wire.Forward{Session: in.session, First: in.next, Records: rowsOf(writes), GatewaysVersion: version})
		in.next += uint64(len(writes))
		c.wait(0)
		c.commitAll()
	}
	before := c.s.State.Gateways.View()
	c.command(api.Command{SetSpelling: &api.SetSpelling{Name: before.Name(1), Spelling: api.CapitalUUIDs.Stated()}})
	send(before.Version(), writeOf(1, 1, "in the former spelling"), writeOf(2, 1, "of another gateway"))
	c.expect("a", "#0 not_checked", "#1 committed at 1")
	send(c.s.State.Gateways.View().Version(), writeOf(1, 2, "in the declared one"))
	c.expect("a", "#2 committed at 2")
}
