package sequencer

import (
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

func voidOf(id uint64) record.Record {
	r := writeOf(1, id, "")
	r.Void = true
	return r
}

// The payload is empty, so that nothing but the mark tells the two apart.
func TestTheFirstOfAWriteAndItsVoidWinsAndTheOtherLearnsWhich(t *testing.T) {
	for name, before := range map[string]func(*script){"proposed": func(*script) {}, "committed": (*script).commitAll, "applied": (*script).applyAll} {
		t.Run(name, func(t *testing.T) {
			c := newScript(t)
			c.send("a", voidOf(1), writeOf(1, 2, ""))
			before(c)
			for _, w := range []record.Record{writeOf(1, 1, ""), voidOf(2), voidOf(1), writeOf(1, 2, "")} {
				c.send("b", w)
				c.endLookups()
			}
			c.commitAll()
			c.expect("a", "#0 committed at 1", "#1 committed at 2")
			c.expect("b", "#0 voided at 1", "#1 conflict at 2", "#2 duplicate at 1", "#3 duplicate at 2")
			c.expectDrained()
		})
	}
}

func TestAWriteIsNotCalledVoidedBeforeItsVoidCommits(t *testing.T) {
	c := newScript(t)
	c.forward("a", voidOf(1))
	c.send("b", writeOf(1, 1, "pay"))
	c.expect("b")
	c.commitAll()
	c.expect("b", "#0 voided at 1")
}

func TestAVoidedWriteEndsAnOrderedRequest(t *testing.T) {
	c := newScript(t)
	c.send("b", voidOf(2))
	c.commitAll()
	c.forwardChain("a", 1, 0, writeOf(1, 1, "first"), writeOf(1, 2, "second"), writeOf(1, 3, "third"))
	c.wait(0)
	c.commitAll()
	c.expect("a", "#1 voided at 1", "#2 out_of_order", "#0 committed at 2")
	c.expectLog("", "first")
}
