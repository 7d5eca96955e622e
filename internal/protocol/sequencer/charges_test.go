package sequencer

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestAnIngressThatIsBehindIsToldWhoCommittedThroughTheOthers(t *testing.T) {
	c := newScript(t)
	c.send("a", writeOf(1, 1, "pay"), writeOf(1, 2, "pay"), writeOf(2, 3, "pay"))
	c.send("b", writeOf(2, 4, "pay"))
	c.wait(busyGrant)
	c.s.OnForward(c.now, "b", &wire.Forward{Session: c.ingresses["b"].session, First: 1, Behind: true})
	c.s.Advance(c.now.Add(idleGrant), Situation{Commit: uint64(len(c.log)), Timeout: electionTimeout})

	size := uint64(c.log[0][0].Size())
	want := &wire.Charges{Gateways: []uint32{1, 2}, Writes: []uint32{2, 1}, Bytes: []uint64{2 * size, size}}
	if current, behind := c.ingresses["a"].grant.Charges, c.ingresses["b"].grant.Charges; current != nil || !proto.Equal(behind, want) {
		t.Errorf("the current one is told %v, and the one behind %v", current, behind)
	}
}

func TestAnIngressThatIsBehindIsToldOfABundleAsOneWrite(t *testing.T) {
	c := newScript(t)
	c.command(api.Command{SetBundles: &api.SetBundles{Name: "shop-1", Allowed: true}})
	var rows []byte
	for i, place := range []api.BundlePlace{{}, {Bundle: api.Bundle{Count: 2}}, {Index: 1, Bundle: api.Bundle{Count: 2}}, {}, {}} {
		w := writeOf(1, 1, "pay")
		w.ID[15], w.Bundle = byte(i), place
		rows = w.Append(rows)
	}
	c.s.OnForward(c.now, "a", &wire.Forward{Session: c.ingresses["a"].session, Records: rows})
	c.ingresses["a"].next = 5
	c.wait(busyGrant)
	c.s.OnForward(c.now, "b", &wire.Forward{Session: c.ingresses["b"].session, Behind: true})
	c.s.Advance(c.now.Add(idleGrant), Situation{Commit: uint64(len(c.log)), Timeout: electionTimeout})

	size := uint64(c.log[len(c.log)-1][0].Size())
	want := &wire.Charges{Gateways: []uint32{1, 1, 1}, Writes: []uint32{1, 1, 2}, Bytes: []uint64{size, 2 * size, 2 * size}}
	if got := c.ingresses["b"].grant.Charges; !proto.Equal(got, want) {
		t.Errorf("it is told %v", got)
	}
}
