package sequencer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func underSecondKey(w record.Record) record.Record {
	w.KeyVersion = 2
	return w
}

func TestARetiredKeyLearnsNothingOfAnyID(t *testing.T) {
	c := newScript(t)
	c.send("b", writeOf(1, 1, "own"))
	c.command(api.Command{RotateGateway: &api.RotateGateway{Name: "shop-1", PublicKey: publicKey(2)}})
	c.send("b", underSecondKey(writeOf(1, 2, "applied")))
	c.applyAll()
	c.send("b", underSecondKey(writeOf(1, 3, "proposed")))

	for i, guess := range []record.Record{
		writeOf(1, 1, "own"), writeOf(1, 2, "applied"), writeOf(1, 2, "wrong"), writeOf(1, 3, "proposed"), voidOf(3), writeOf(1, 4, "unused"),
	} {
		c.send("a", guess)
		c.expect("a", fmt.Sprintf("#%d retired_key", i))
	}
	if len(c.jobs) > 0 {
		t.Errorf("it caused %d lookups", len(c.jobs))
	}

	c.send("a", underSecondKey(writeOf(1, 1, "own")))
	c.endLookups()
	c.expect("a", "#6 duplicate at 1")
	c.commitAll()
	c.expectLog("own", "applied", "proposed")
	c.expectDrained()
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

func TestOnlyALeaderThatIsConfirmedAfterARepeatTellsOfItsRecord(t *testing.T) {
	c := newScript(t)
	c.send("b", writeOf(1, 1, "applied"))
	c.applyAll()
	c.send("b", writeOf(1, 2, "committed"))
	c.commitAll()

	c.cutOff = true
	c.send("a", writeOf(1, 1, "guess"))
	c.endLookups()
	c.send("a", writeOf(1, 2, "committed"))
	c.expect("a")
	for i, step := range []struct {
		leads bool
		told  []string
	}{{true, []string{"#0 conflict at 1"}}, {false, nil}, {true, []string{"#1 duplicate at 2"}}} {
		c.confirmations[i](step.leads)
		c.wait(0)
		c.expect("a", step.told...)
	}
	c.expectDrained()
}

func TestADuplicateIsToldNoLaterThanTheCommitOfTheWriteBehindIt(t *testing.T) {
	c := newScript(t)
	c.send("b", writeOf(1, 1, "first"))
	c.commitAll()
	c.cutOff = true
	c.forwardChain("a", 1, 0, writeOf(1, 1, "first"), writeOf(1, 2, "second"))
	c.wait(0)
	c.expect("a")
	c.commitAll()
	c.expect("a", "#0 duplicate at 1", "#1 committed at 2")
}
