package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

func (c *script) forwardMessage(name string, count uint64, f *wire.Forward) {
	in := c.ingresses[name]
	f.Session, f.First, in.next = in.session, in.next, in.next+count
	c.s.OnForward(c.now, name, f)
}

func TestAResendThatItsIngressHasFoundNeedsNoLookup(t *testing.T) {
	c := newBundleScript(t)
	c.send("b", charge, refund)
	c.applyAll()
	rows := slices.Concat(rowsOf([]record.Record{charge}), bundled(fee, refund))
	c.forwardMessage("a", 3, &wire.Forward{Records: rows, FoundAt: []uint64{1, 0, 2}})
	c.wait(0)
	c.expectAll("#0 duplicate at 1", "#1 unbundle", "#2 duplicate at 2")
	c.expectDrained()

	c.command(api.Command{RevokeGateway: &api.Named{Name: "shop-1"}})
	c.forwardMessage("a", 1, &wire.Forward{Records: rowsOf([]record.Record{charge}), FoundAt: []uint64{1}})
	c.wait(0)
	c.expect("a", "#3 retired_key")

	c.forwardMessage("a", 1, &wire.Forward{Records: rowsOf([]record.Record{charge}), FoundAt: []uint64{1, 2}})
	c.expect("a", "closed")
}

// forwardPacked sends writes as the ingress would have packed them.
func (c *script) forwardPacked(name string, writes ...record.Record) {
	draft, err := record.Pack(record.NewestLevel, [][]byte{rowsOf(writes)}, record.Quick)
	c.must(err)
	c.forwardMessage(name, uint64(len(writes)), &wire.Forward{Packed: draft.Bytes()})
}

func TestAnIngressStopsPackingOnlyIfItsForwardsKeepBeingSpoiled(t *testing.T) {
	c := newScript(t)
	c.send("b", charge)
	c.applyAll()
	began := c.now
	for id := uint64(10); c.ingresses["a"].grant.Pack; id++ {
		if c.now.Sub(began) > 2*spoiledFor {
			t.Fatal("it still packs")
		}
		c.forwardPacked("a", charge, writeOf(1, id, "new"))
		c.wait(0)
		c.endLookups()
		c.commitAll()
	}
	if took := c.now.Sub(began); took < spoiledFor {
		t.Errorf("it stopped after %v", took)
	}
}

func TestAFalseAlarmLeavesAPackedForwardAsItIs(t *testing.T) {
	c := newScript(t)
	c.maybeKnown = true
	c.forwardPacked("a", charge, writeOf(1, 2, large("refund")))
	c.endLookups() // and any packing would need another job
	c.expectLog("charge", large("refund"))
	if len(c.jobs) > 0 {
		t.Errorf("%d more jobs were begun", len(c.jobs))
	}
}

func TestAnAlarmThatIsTrueOrIsNotLookedUpInTimeGoesTheUsualWay(t *testing.T) {
	c := newScript(t)
	c.send("b", charge)
	c.applyAll()
	c.forwardPacked("a", charge, refund)
	c.endLookups()
	c.finishAll()
	c.expectAll("#0 duplicate at 1", "#1 committed at 2")

	for id := range uint64(2 * maxClearing) {
		c.forwardPacked("a", charge, writeOf(2, id, "new"))
	}
	c.wait(20 * time.Millisecond)
	c.expectLog(append([]string{"charge", "refund"}, slices.Repeat([]string{"new"}, 2*maxClearing)...)...)
	c.finishAll()
}

func TestFalseAlarmsLeaveForwardsAsTheyAreThoughTheirLookupsAreLate(t *testing.T) {
	c := newScript(t)
	c.doubted = 2
	var want []string
	for id := range uint64(maxClearing + 1) {
		c.forwardPacked("a", writeOf(2, id, "charge"), writeOf(1, id, large("refund")))
		want = append(want, "charge", large("refund"))
	}
	gather := flow.GatherEntry(c.s.credit.Delay())
	c.turn(gather + gather/2)
	for range 2 { // the last has to wait for a worker
		jobs := c.jobs
		c.jobs = nil
		for _, job := range jobs {
			job()
		}
		c.turn(gather / 4)
	}
	if len(c.jobs) > 0 || c.s.sessionOf("a").spoiled > 0 {
		t.Errorf("%d Forwards were taken apart, and %d more jobs begun", c.s.sessionOf("a").spoiled, len(c.jobs))
	}
	c.expectLog(want...)
}
