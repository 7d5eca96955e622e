package sequencer

import (
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

// windowsOf is large writes of a gateway, enough for so many windows.
func (c *script) windowsOf(gateway uint32, windows float64) (writes []record.Record) {
	for bytes := 0; float64(bytes) < windows*c.s.credit.Figures().Window; bytes += writes[0].Size() {
		writes = append(writes, writeOf(gateway, uint64(100+len(writes)), strings.Repeat("x", 20_000)))
	}
	return writes
}

func (c *script) expectAtMostAWindowProposed(window float64) {
	c.t.Helper()
	bytes := 0
	for _, r := range slices.Concat(c.log[c.commit:]...) {
		bytes += r.Size()
	}
	if bytes == 0 || float64(bytes) > window {
		c.t.Fatalf("%d bytes are at the disks, want some, and at most the window of %.0f", bytes, window)
	}
}

func (c *script) work() {
	for range 20 {
		c.endLookups()
	}
}

func TestWritesThatWaitedForALateRequestNeedCreditAgain(t *testing.T) {
	c := newScript(t)
	window, early := c.s.credit.Figures().Window, c.windowsOf(1, 2.5)
	c.forwardChain("b", 1, 1, early...)
	c.wait(stalledSequence / 2)
	c.forwardChain("a", 1, 0, charge)
	c.work()
	c.expectAtMostAWindowProposed(window)

	c.send("a", writeOf(2, 1, "other"))
	if last := c.log[len(c.log)-1]; string(last[len(last)-1].Payload) != "other" {
		t.Fatal("another gateway's write waits behind those that have no credit")
	}
	for range 10 {
		c.commitAll()
		c.work()
	}
	c.expectDrained()
	committed := slices.DeleteFunc(slices.Concat(c.log...), func(r record.Record) bool { return r.Gateway != 1 })[1:]
	if len(committed) < len(early)/3 || len(committed) == len(early) {
		t.Fatalf("%d of %d committed, want about one window's worth", len(committed), len(early))
	}
	for i, r := range committed {
		if r.ID != early[i].ID {
			t.Fatalf("write %d is out of order", i)
		}
	}
	if told := c.news("b"); len(told) != len(early) {
		t.Fatalf("%d of %d writes got a receipt", len(told), len(early))
	}
}

func TestWritesThatWereLookedUpNeedCreditAgain(t *testing.T) {
	c := newScript(t)
	c.maybeKnown = true
	window := c.s.credit.Figures().Window
	for gateway := range uint32(gatewayCount) {
		c.forward("a", c.windowsOf(gateway+1, 0.9)...)
	}
	c.work()
	c.expectAtMostAWindowProposed(window)

	c.wait(longestWait + 2*sweepEvery) // nothing commits, so the rest are refused
	c.commitAll()
	c.expectDrained()
	if told := c.news("a"); !slices.ContainsFunc(told, func(s string) bool { return strings.HasSuffix(s, "lookups_busy") }) {
		t.Fatalf("nothing was refused: %q", told)
	}
}

func TestAnEarlyRequestThatCannotBeSetAsideIsRefusedAtOnce(t *testing.T) {
	c := newScript(t)
	early := make([]record.Record, c.ingresses["b"].grant.Ceiling.Writes/4+1)
	for i := range early {
		early[i] = writeOf(1, uint64(100+i), "x")
	}
	c.forwardChain("b", 1, 1, early...)
	c.wait(0)
	c.expectDrained()
}

func TestTheFirstWriteOfASequenceIsNeverOutOfOrder(t *testing.T) {
	c := newScript(t)
	c.send("b", c.windowsOf(2, 1.5)...)
	c.work()
	c.maybeKnown = true
	c.forwardChain("a", 1, 0, charge, refund)
	c.work()
	c.wait(longestWait + 2*sweepEvery)
	c.expectAll("#0 lookups_busy", "#1 out_of_order")

	c.commitAll()
	c.maybeKnown = false
	c.forwardChain("a", 1, 0, charge) // as from a proxy that sends a request twice
	c.wait(0)
	c.commitAll()
	if told := c.news("a"); len(told) != 1 || strings.Contains(told[0], "out_of_order") {
		t.Fatalf("it was told %q", told)
	}
}

func TestARequestDoesNotOvertakeOneThatWaitsForCredit(t *testing.T) {
	c := newScript(t)
	c.send("b", c.windowsOf(2, 1.5)...)
	c.maybeKnown = true
	c.forwardChain("a", 1, 0, charge)
	c.work()
	c.maybeKnown = false
	c.forwardChain("a", 1, 1, refund)
	c.work()
	c.commitAll()
	if all := slices.Concat(c.log...); all[len(all)-2].ID != charge.ID || all[len(all)-1].ID != refund.ID {
		t.Fatal("the log does not end with the charge and then its refund")
	}
}
