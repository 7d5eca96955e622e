package sequencer

import (
	"errors"
	"slices"
	"testing"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// forwardChain is forward for the writes of an ordered request.
func (c *script) forwardChain(name string, sequence byte, offset uint64, writes ...record.Record) {
	in, id := c.ingresses[name], uuid.UUID{sequence}
	f := &wire.Forward{Session: in.session, First: in.next, Chains: []*wire.Chain{{Count: uint32(len(writes)), Sequence: id[:], Offset: offset}}}
	f.Records = rowsOf(writes)
	in.next += uint64(len(writes))
	c.s.OnForward(c.now, name, f)
}

// expectAll is expect for receipts to the ingress "a" that may come in any order.
func (c *script) expectAll(want ...string) {
	c.t.Helper()
	slices.Sort(c.ingresses["a"].told)
	c.expect("a", want...)
}

var charge, refund, fee = writeOf(1, 1, "charge"), writeOf(1, 2, "refund"), writeOf(1, 3, "fee")

func TestARequestThatOvertakesWaitsWithoutCredit(t *testing.T) {
	c := newScript(t)
	c.forwardChain("b", 1, 2, fee)
	c.wait(stalledSequence / 2)
	if c.expectLog(); c.ingresses["b"].grant.LookupBytes != int64(fee.Size()) {
		t.Fatalf("%d bytes are set aside, want %d", c.ingresses["b"].grant.LookupBytes, fee.Size())
	}
	c.forwardChain("a", 1, 0, charge, refund)
	c.wait(0)
	c.commitAll()
	c.expectLog("charge", "refund", "fee")
	c.expect("b", "#0 committed at 3")
	c.expectDrained()
}

func TestARequestWhoseTurnNeverComesIsRefusedAndForgotten(t *testing.T) {
	c := newScript(t)
	c.forwardChain("b", 1, 1, refund)
	c.forwardChain("a", 2, 0, charge)               // another sequence
	c.forwardChain("a", 1, 0, writeOf(2, 1, "two")) // another gateway
	c.wait(stalledSequence + sweepEvery)
	c.commitAll()
	c.expect("b", "#0 out_of_order")
	c.expectLog("charge", "two")
	c.expectDrained()
	if c.wait(sequenceMemory + 3*sweepEvery); len(c.s.chains.byKey)+len(c.s.chains.sequences) > 0 {
		t.Fatalf("it still knows %d sequences", len(c.s.chains.byKey))
	}
}

func TestASequenceOutlastsASlowCommit(t *testing.T) {
	c := newScript(t)
	c.forwardChain("a", 1, 0, charge)
	c.wait(4 * sequenceMemory)
	c.forwardChain("a", 1, 1, refund)
	c.wait(0)
	c.commitAll()
	c.expectLog("charge", "refund")
}

func TestASlowLookupHoldsBackOnlyItsOwnOrder(t *testing.T) {
	c := newScript(t)
	c.maybeKnown = true
	c.forwardChain("a", 1, 0, charge)
	c.maybeKnown = false
	c.forwardChain("a", 1, 1, refund)
	c.send("b", writeOf(1, 9, "other"))
	c.expectLog("other")
	c.endLookups()
	c.commitAll()
	c.expectLog("other", "charge", "refund")
}

func TestNothingFollowsAFailedLookup(t *testing.T) {
	c := newScript(t)
	c.indexed[refund.Key], c.lookupErr = stored{7, "refund", false}, errors.New("unreadable")
	c.forwardChain("a", 1, 0, charge, refund, fee)
	c.wait(0)
	c.endLookups()
	c.commitAll()
	c.expectLog("charge")
	c.expectAll("#0 committed at 1", "#1 not_checked", "#2 out_of_order")
	c.expectDrained()
}

func TestAnOrderGoesOnAfterADuplicateAndEndsAtAConflict(t *testing.T) {
	c := newScript(t)
	c.send("b", charge, writeOf(1, 3, "another fee"))
	c.forwardChain("a", 1, 0, charge, refund, refund, fee, writeOf(1, 4, "late"))
	c.wait(0)
	c.commitAll()
	c.expectLog("charge", "another fee", "refund")
	c.expectAll("#0 duplicate at 1", "#1 committed at 3", "#2 duplicate at 3", "#3 conflict at 2", "#4 out_of_order")
	c.expectDrained()
}

func TestNothingFollowsAWriteThatIsDroppedAtTheLastMoment(t *testing.T) {
	t.Run("its session ends", func(t *testing.T) {
		c := newScript(t)
		c.forwardChain("a", 1, 0, charge)
		c.forwardChain("b", 1, 1, refund)
		c.s.OnLinkDown("a")
		c.wait(0)
		c.expectLog()
		c.expect("b", "#0 out_of_order")
	})
	t.Run("Raft drops its entry", func(t *testing.T) {
		c := newScript(t)
		c.dropProposals = true
		c.forwardChain("a", 1, 0, charge)
		c.wait(0)
		c.dropProposals = false
		c.forwardChain("b", 1, 1, refund)
		c.wait(0)
		c.expectLog()
		c.expect("b", "#0 out_of_order")
	})
	t.Run("its key is retired", func(t *testing.T) {
		c := newScript(t)
		c.command(api.Command{RotateGateway: &api.RotateGateway{Name: "shop-1", PublicKey: publicKey(2)}})
		before, after := charge, fee
		before.KeyVersion, after.KeyVersion = 2, 2
		c.forwardChain("a", 1, 0, before, refund, after)
		c.wait(0)
		c.commitAll()
		c.expectLog("charge")
		c.expectAll("#0 committed at 1", "#1 retired_key", "#2 out_of_order")
	})
}

func TestOrdersThatCrossDoNotWaitForEachOther(t *testing.T) {
	c := newScript(t)
	c.maybeKnown = true
	c.forwardChain("a", 1, 0, charge, refund)
	c.forwardChain("b", 2, 0, refund, charge, fee)
	for range 3 {
		c.wait(0)
		c.endLookups()
		c.commitAll()
	}
	c.expectLog("charge", "refund", "fee")
	c.expectDrained()
}
