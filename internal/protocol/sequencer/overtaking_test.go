package sequencer

import (
	"testing"

	"github.com/google/uuid"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestAStalledOpenerHoldsUpOnlyItsOwnIngress(t *testing.T) {
	c := newScript(t)
	var stalled func()
	c.s.Go = func(_ host.Worker, work, done func()) { stalled = func() { work(); done() } }
	c.forward("a", writeOf(1, 1, large("first")))
	c.s.Go = c.start
	c.send("a", writeOf(1, 2, "second"))
	c.send("b", writeOf(2, 1, "other"))
	c.expectLog("other")
	stalled()
	c.finishAll()
	c.expectLog("other", large("first"), "second")
}

func TestAnEntryThatAnIngressHasPackedWaitsForAStalledPackerOnlyToKeepAnOrder(t *testing.T) {
	c, sequence := newScript(t), uuid.UUID{1}
	c.forwardChain("a", 1, 0, writeOf(1, 1, large("first")))
	c.wait(0)
	draft, err := record.Pack(record.NewestLevel, [][]byte{rowsOf([]record.Record{writeOf(1, 2, "second")})}, record.Quick)
	c.must(err)
	c.forwardMessage("a", 1, &wire.Forward{Packed: draft.Bytes(), Chains: []*wire.Chain{{Count: 1, Sequence: sequence[:], Offset: 1}}})
	var want []string
	for id := range uint64(2 * maxPacking) {
		c.forwardPacked("b", writeOf(2, id, "other"))
		want = append(want, "other")
	}
	c.wait(0)
	c.expectLog(want...)
	c.finishAll()
	c.expectLog(append(want, large("first"), "second")...)
}
