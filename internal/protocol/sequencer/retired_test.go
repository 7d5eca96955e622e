package sequencer

import (
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func underSecondKey(w record.Record) record.Record {
	w.KeyVersion = 2
	return w
}

func TestARetiredKeyLearnsNothingOfALaterKeysRecords(t *testing.T) {
	c := newScript(t)
	c.send("b", writeOf(1, 1, "early"))
	c.applyAll()
	c.command(api.Command{RotateGateway: &api.RotateGateway{Name: "shop-1", PublicKey: publicKey(2)}})
	c.send("b", underSecondKey(writeOf(1, 2, "applied")))
	c.applyAll()
	c.send("b", underSecondKey(writeOf(1, 3, "proposed")))

	for _, guess := range []record.Record{writeOf(1, 2, "applied"), writeOf(1, 2, "wrong"), writeOf(1, 3, "proposed"), writeOf(1, 3, "wrong")} {
		c.send("a", guess)
		c.endLookups()
	}
	c.commitAll()
	c.expect("a", "#0 retired_key", "#1 retired_key", "#2 retired_key", "#3 retired_key")

	// Once it is retired too, the second key still gets answers for its own records and the first's.
	c.applyAll()
	c.command(api.Command{RevokeGateway: &api.Named{Name: "shop-1"}})
	for _, retry := range []record.Record{underSecondKey(writeOf(1, 1, "early")), underSecondKey(writeOf(1, 2, "other")), writeOf(1, 2, "applied")} {
		c.send("a", retry)
		c.endLookups()
	}
	c.commitAll()
	c.expect("a", "#4 duplicate at 1", "#5 conflict at 2", "#6 retired_key")
	c.expectLog("early", "applied", "proposed")
	c.expectDrained()
}

func TestARetiredKeyStillGetsThePositionOfATrimmedRecord(t *testing.T) {
	c := newScript(t)
	c.oldWrites(1, 1)
	c.command(api.Command{RevokeGateway: &api.Named{Name: "shop-1"}})
	for _, payload := range []string{"old", "wrong"} {
		c.send("a", writeOf(1, 1, payload))
		c.endLookups()
	}
	c.expect("a", "#0 duplicate at 1", "#1 conflict at 1")
}

func TestAnOrderTreatsAHiddenIDAsAnUnusedOne(t *testing.T) {
	answers := func(id uint64) []string {
		c := newScript(t)
		c.send("b", writeOf(1, 1, "own"))
		c.applyAll()
		c.command(api.Command{RotateGateway: &api.RotateGateway{Name: "shop-1", PublicKey: publicKey(2)}})
		c.send("b", underSecondKey(writeOf(1, 2, "later")))
		c.applyAll()
		for sequence, chain := range [][]record.Record{{writeOf(1, 1, "other"), writeOf(1, id, "guess")}, {writeOf(1, id, "guess"), writeOf(1, 9, "new")}} {
			c.forwardChain("a", byte(sequence+1), 0, chain...)
			c.wait(0)
			c.endLookups()
			c.commitAll()
		}
		c.expectLog("own", "later")
		return slices.Sorted(slices.Values(c.news("a")))
	}
	if hidden, unused := answers(2), answers(3); len(hidden) != 4 || !slices.Equal(hidden, unused) {
		t.Errorf("a later key's ID got %q, and an unused one %q", hidden, unused)
	}
}
