package sequencer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// large is a payload that is packed off the loop.
func large(text string) string { return text + strings.Repeat(" ", defaultWorkerBytes) }

// endPacking finishes the running jobs, the latest first.
func (c *script) endPacking() {
	jobs := c.jobs
	c.jobs = nil
	for _, job := range slices.Backward(jobs) {
		job()
		c.turn(time.Millisecond)
	}
}

func TestBatchesKeepTheirOrderWhicheverIsPackedFirst(t *testing.T) {
	c := newScript(t)
	c.send("a", writeOf(1, 1, large("first")))
	c.send("a", writeOf(1, 2, large("second")))
	c.send("b", writeOf(2, 1, "third"), writeOf(1, 1, large("first")))
	c.expectLog()
	c.endPacking()
	c.commitAll()
	c.expectLog(large("first"), large("second"), "third")
	c.expect("a", "#0 committed at 1", "#1 committed at 2")
	c.expect("b", "#1 duplicate at 1", "#0 committed at 3")
	c.expectDrained()
}

func TestAWriteThatIsFencedWhileItIsPackedStaysOutOfTheLog(t *testing.T) {
	c := newScript(t)
	c.forward("a", writeOf(1, 1, large("fenced")))
	c.send("b", writeOf(2, 1, "kept"), writeOf(1, 1, "retried"))
	c.open("a")
	c.endPacking()
	c.wait(0)
	c.commitAll()
	c.expectLog("kept", "retried")
	c.expect("b", "#0 committed at 1", "#1 committed at 2")
	c.expectDrained()
}

func TestAKeyThatIsRevokedDuringPackingSignsNothing(t *testing.T) {
	c := newScript(t)
	c.send("a", writeOf(1, 1, "revoked"), writeOf(2, 1, large("kept")))
	c.command(api.Command{RevokeGateway: &api.Named{Name: "shop-1"}})
	c.endPacking()
	c.endPacking()
	c.commitAll()
	c.expectLog(large("kept"))
	c.expect("a", "#0 retired_key", "#1 committed at 1")
	c.expectDrained()
}

func TestOnlySoManyBatchesArePackedAtOnce(t *testing.T) {
	c := newScript(t)
	for id := range uint64(maxPacking + 3) {
		c.send("a", writeOf(1, id, large("")))
	}
	if len(c.jobs) != maxPacking {
		t.Fatalf("%d jobs are running", len(c.jobs))
	}
	c.endPacking()
	c.endPacking()
	c.commitAll()
	c.expectDrained()
}

func TestDatesRideOutASmallSkewAndAreNeverMadeUp(t *testing.T) {
	c := newScript(t)

	// An earlier leader's clock was a little ahead, and its batch is in a checkpoint only.
	inherited := record.Date{UnixMilli: c.now.Add(30 * time.Second).UnixMilli(), Known: true}
	old := writeOf(1, 0, "old")
	draft, err := record.Pack(record.Level2, [][]byte{old.Append(nil)}, record.Quick)
	c.must(err)
	_, err = c.s.State.Apply(&raftpb.Entry{Index: new(c.s.State.Index() + 1), Data: draft.Place(1, inherited)})
	c.must(err)
	options := c.s.Options
	options.State = &state.State{}
	options.State.Restore(c.s.State.Snapshot())
	c.s = New(c.now, options)
	c.open("a")

	c.send("a", writeOf(1, 1, "behind the last leader"))
	c.clockOffset, c.clocksDisagree = 3*time.Hour, true
	c.send("a", writeOf(1, 2, "no agreed time"))
	c.clockOffset, c.clocksDisagree = 2*time.Hour, false
	c.send("a", writeOf(1, 3, "past the last leader"))
	want := []record.Date{inherited, {UnixMilli: inherited.UnixMilli}, {UnixMilli: c.now.Add(2 * time.Hour).UnixMilli(), Known: true}}
	if !slices.Equal(c.dates, want) {
		t.Errorf("the dates are %+v, want %+v", c.dates, want)
	}
}
