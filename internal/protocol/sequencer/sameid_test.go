package sequencer

import (
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func (c *script) expectCounts(name string, want map[string]int) {
	c.t.Helper()
	told := strings.Join(c.news(name), "\n")
	for verdict, count := range want {
		if got := strings.Count(told, verdict); got != count {
			c.t.Errorf("%s was told %q %d times, want %d", name, verdict, got, count)
		}
	}
}

func TestOneLookupSettlesAFloodOfOneCommittedWrite(t *testing.T) {
	c, paid := newScript(t), writeOf(1, 1, "paid")
	c.send("a", paid)
	c.applyAll()
	c.send("b", slices.Repeat([]record.Record{paid}, 1000)...)
	c.endLookups()
	c.expectDrained()
	c.expectCounts("b", map[string]int{"duplicate at 1": 1 + maxRetriesOfID, "lookups_busy": 999 - maxRetriesOfID})
}

func TestARetryWithAnotherPayloadGetsItsOwnVerdict(t *testing.T) {
	c := newScript(t)
	c.send("a", writeOf(1, 1, "paid"))
	c.applyAll()
	c.send("b", writeOf(1, 1, "other"), writeOf(1, 1, "paid"), writeOf(1, 1, "other"))
	c.endLookups()
	c.expect("b", "#0 conflict at 1", "#2 conflict at 1")
	c.endLookups()
	c.expect("b", "#1 duplicate at 1")
}

func TestARevokedGatewaysRepeatsHoldNoCreditForLong(t *testing.T) {
	c := newScript(t)
	c.command(api.Command{RevokeGateway: &api.Named{Name: "shop-1"}})
	c.send("a", slices.Repeat([]record.Record{writeOf(1, 1, "too late")}, 256)...)
	c.expectDrained()
	c.expectCounts("a", map[string]int{"retired_key": 256})
}

func TestTheWaitForALimitOnIDsEnds(t *testing.T) {
	c, old := newScript(t), datedWrite(1, 500, "old")
	c.s.Index, c.s.Propose = forgetful{datedWrite(1, 1000, "").ID}, func([]byte) (uint64, bool) { return 1, true }
	c.send("a", old, old)
	c.endLookups()
	c.wait(longestJob)
	c.expect("a", "#0 lookups_busy", "#1 lookups_busy")
	c.expectDrained()
}
