package sequencer

import (
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func newBundleScript(t *testing.T) *script {
	c := newScript(t)
	c.command(api.Command{SetBundles: &api.SetBundles{Name: "shop-1", Allowed: true}})
	return c
}

// bundled encodes one bundle.
func bundled(writes ...record.Record) (rows []byte) {
	signature := sha512.Sum512(rowsOf(writes))
	for i, w := range writes {
		w.Signature, w.Bundle = signature[:], api.BundlePlace{Index: uint16(i), Bundle: api.Bundle{Count: uint16(len(writes))}}
		rows = w.Append(rows)
	}
	return rows
}

// forwardRows is forward for encoded writes, which are an ordered request unless the sequence is zero.
func (c *script) forwardRows(name string, sequence byte, rows ...[]byte) {
	in, id := c.ingresses[name], uuid.UUID{sequence}
	f := &wire.Forward{Session: in.session, First: in.next, Records: slices.Concat(rows...)}
	batch, err := record.OpenRows(f.Records)
	if c.must(err); sequence != 0 {
		f.Chains = []*wire.Chain{{Count: batch.Count, Sequence: id[:]}}
	}
	in.next += uint64(batch.Count)
	c.s.OnForward(c.now, name, f)
}

func (c *script) finishAll() {
	for range 3 {
		c.wait(0)
		c.endLookups()
		c.commitAll()
	}
	c.expectDrained()
}

func TestAFalseAlarmOfTheIndexLeavesABundleWhole(t *testing.T) {
	c := newBundleScript(t)
	c.maybeKnown = true
	c.forwardRows("a", 0, bundled(charge, refund, fee))
	c.finishAll()
	c.expect("a", "#0 committed at 1", "#1 committed at 2", "#2 committed at 3")
}

func TestOneTakenIDKeepsAWholeBundleOut(t *testing.T) {
	for name, settle := range map[string]func(*script){"proposed": func(*script) {}, "indexed": (*script).applyAll} {
		t.Run(name, func(t *testing.T) {
			c := newBundleScript(t)
			c.send("b", refund, writeOf(1, 4, "tip"))
			settle(c)
			c.forwardRows("a", 0, bundled(charge, refund, fee, writeOf(1, 4, "another tip")))
			c.finishAll()
			c.expectAll("#0 unbundle", "#1 duplicate at 1", "#2 unbundle", "#3 conflict at 2")
			c.forwardRows("a", 0, bundled(charge, fee))
			c.finishAll()
			c.expectLog("refund", "tip", "charge", "fee")
		})
	}
}

func TestACopyOfABundleWaitsForItAndTakesItsPlaceIfItFails(t *testing.T) {
	c := newBundleScript(t)
	c.forwardRows("b", 0, bundled(charge, refund))
	c.forwardRows("a", 0, bundled(charge, refund))
	c.forwardRows("a", 0, bundled(charge, refund))
	c.s.OnLinkDown("b")
	c.finishAll()
	c.expectAll("#0 committed at 1", "#1 committed at 2", "#2 duplicate at 1", "#3 duplicate at 2")
	c.expectLog("charge", "refund")
}

func TestAPaymentAndItsVoidAreNotEqualForSharingASignature(t *testing.T) {
	c, void := newBundleScript(t), writeOf(1, 1, "")
	void.Void = true
	c.forwardRows("a", 0, bundled(charge, void))
	c.finishAll()
	c.expectAll("#0 twice_in_bundle", "#1 twice_in_bundle")

	c.send("b", charge)
	c.forwardRows("a", 0, bundled(charge, void))
	c.finishAll()
	c.expectAll("#2 duplicate at 1", "#3 conflict at 1")
}

func TestARawHashKeepsItsBundleOut(t *testing.T) {
	c, raw := newBundleScript(t), charge
	raw.ID = api.ID(slices.Repeat([]byte{0xff}, 16))
	c.forwardRows("a", 0, bundled(refund, raw))
	c.finishAll()
	c.expectAll("#0 unbundle", "#1 no_uuid")
	c.expectLog()
}

func TestTheLeaderOrdersNoBundleThatIsNotAllowed(t *testing.T) {
	c := newBundleScript(t)
	c.forwardRows("a", 0, rowsOf([]record.Record{fee}), bundled(charge, refund))
	c.command(api.Command{SetBundles: &api.SetBundles{Name: "shop-1"}})
	c.finishAll()
	c.expectAll("#0 committed at 1", "#1 not_checked", "#2 not_checked")
}

// The bundle holds no ID while it waits, so the later request takes one of them, and then waits for the first's.
func TestOrderedRequestsDoNotWaitForEachOtherThroughABundle(t *testing.T) {
	c := newBundleScript(t)
	c.open("c")
	c.forward("c", charge)
	c.forwardRows("a", 1, bundled(charge, refund), rowsOf([]record.Record{fee}))
	c.forwardRows("b", 2, rowsOf([]record.Record{fee, refund}))
	c.s.OnLinkDown("c")
	c.finishAll()
	c.expectAll("#0 lookups_busy", "#1 lookups_busy", "#2 out_of_order")
	c.expectLog("fee", "refund")
}

func TestAChainThatEndsInsideABundleEndsItsSession(t *testing.T) {
	c := newBundleScript(t)
	chain := &wire.Chain{Count: 1, Sequence: make([]byte, 16)}
	c.s.OnForward(c.now, "a", &wire.Forward{Session: c.ingresses["a"].session, Records: bundled(charge, refund), Chains: []*wire.Chain{chain}})
	c.expect("a", "closed")
}

func TestAFirstLegAloneIsNoRepeatOfAProposedTransfer(t *testing.T) {
	c, leg := newBundleScript(t), fee
	leg.ID = api.LegID(charge.ID, 1, 2)
	c.forwardRows("a", 0, bundled(charge, leg))
	c.wait(0)
	c.send("b", charge)
	c.finishAll()
	c.expect("b", "#0 conflict at 1")
}
