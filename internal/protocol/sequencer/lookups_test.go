package sequencer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/record"
)

// oldWrites are in the index, at positions that equal their IDs.
func (c *script) oldWrites(gateway uint32, count int) (writes []record.Record) {
	for range count {
		position := uint64(len(c.indexed) + 1)
		w := writeOf(gateway, position, "old")
		c.indexed[w.Key], writes = stored{position: position, payload: "old"}, append(writes, w)
	}
	return writes
}

// slowLookups teaches the leader that a lookup takes 50 ms.
func (c *script) slowLookups() {
	for range 8 * host.LookupWorkers {
		c.send("a", c.oldWrites(1, 1)...)
		c.turn(49 * time.Millisecond)
		c.endLookups()
	}
	c.news("a")
}

func countOf(verdict string, told []string) int {
	return strings.Count(strings.Join(told, "\n"), verdict)
}

func TestAWriteThatWaitsForALookupHoldsNoCredit(t *testing.T) {
	c := newScript(t)
	retry := c.oldWrites(1, 1)[0]
	c.send("a", retry, retry)
	if grant := c.ingresses["a"].grant; grant.LookupBytes != 2*int64(retry.Size()) || grant.Backlog.Writes != 2 {
		t.Fatalf("two attempts wait for a lookup, and the grant is %v", grant)
	}
	c.endLookups()
	c.endLookups()
	c.expect("a", "#0 duplicate at 1", "#1 duplicate at 1")
	if left := c.ingresses["a"].grant.LookupBytes; left != 0 {
		t.Fatalf("%d bytes are still set aside", left)
	}
}

func TestSlowLookupsAreRefusedAtOnceAndSharedFairly(t *testing.T) {
	c := newScript(t)
	c.slowLookups()
	c.send("a", c.oldWrites(1, 1000)...)
	admitted := 1000 - countOf("lookups_busy", c.news("a"))
	if most := int(expectedWait/(50*time.Millisecond)+1) * host.LookupWorkers; admitted < most/2 || admitted > most {
		t.Fatalf("%d of a flood were admitted, want about %d", admitted, most)
	}

	c.send("b", c.oldWrites(2, 1)[0], writeOf(1, 1<<40, "new"))
	c.commitAll()
	c.expect("b", "#1 committed at 1")
	c.endLookups()
	c.endLookups()
	if told := c.news("b"); countOf("duplicate", told) != 1 {
		t.Fatalf("another gateway's retry waits behind the flood; it was told %q", told)
	}
}

func TestAPauseDoesNotPassForSlowLookups(t *testing.T) {
	c := newScript(t)
	for range host.LookupWorkers {
		c.send("a", c.oldWrites(1, 1)...)
	}
	c.turn(400 * time.Millisecond)
	c.endLookups()
	c.send("a", c.oldWrites(1, 200)...)
	if refused := countOf("lookups_busy", c.news("a")); refused > 0 {
		t.Fatalf("after one pause, %d of 200 were refused a lookup", refused)
	}
}

func TestQuickLookupsAreNotRationed(t *testing.T) {
	c := newScript(t)
	c.maybeKnown = true
	var writes []record.Record
	for id := range uint64(api.MaxRequestWrites) {
		writes = append(writes, writeOf(1, id, "new"))
	}
	for c.send("a", writes...); len(c.jobs) > 0; {
		c.endLookups()
	}
	c.wait(0)
	c.commitAll()
	if committed := countOf("committed", c.news("a")); committed != len(writes) {
		t.Fatalf("%d of %d writes committed", committed, len(writes))
	}
}

func TestLookupsLeaveHalfOfACeilingToNewWrites(t *testing.T) {
	c := newScript(t)
	c.command(api.Command{SetBound: &api.Bound{MaxBacklog: 120, MaxBacklogBytes: c.s.State.Cluster().MaxBacklogBytes}})
	c.wait(time.Second)
	for gateway := range uint32(gatewayCount) {
		c.forward("a", c.oldWrites(gateway+1, 13)...)
	}
	c.wait(0)
	if admitted := 39 - countOf("lookups_busy", c.news("a")); admitted != 20 {
		t.Fatalf("%d were admitted under a ceiling of 40", admitted)
	}
}

func TestTheBacklogDrainsThoughLookupsHang(t *testing.T) {
	c := newScript(t)
	c.maybeKnown = true
	for id := range uint64(500) {
		c.forward("a", writeOf(1, id, "hung"), writeOf(1, id, "hung"))
	}
	c.wait(longestJob + 2*sweepEvery)
	if refused := countOf("lookups_busy", c.news("a")); refused != 1000 {
		t.Fatalf("%d of 1000 were refused", refused)
	}
	c.endLookups()
	c.expectLog()
	c.expectDrained()
}

func TestLookupsOfAClosedSessionAreDropped(t *testing.T) {
	c := newScript(t)
	for range host.LookupWorkers {
		c.send("b", c.oldWrites(2, 1)...)
	}
	retries := c.oldWrites(1, 20)
	c.send("a", retries...)
	c.send("b", retries[0])
	c.open("a")
	c.wait(2 * sweepEvery)
	if carried := c.ingresses["a"].grant.Carried.GetWrites(); carried != 0 {
		t.Fatalf("the new session carries %d writes", carried)
	}
	c.endLookups()
	c.endLookups()
	if told := c.news("b"); countOf("duplicate", told) != host.LookupWorkers+1 {
		t.Fatalf("b was told %q", told)
	}
}

func TestOneFailedLookupIsNoLastingFault(t *testing.T) {
	c := newScript(t)
	c.lookupErr = errors.New("unreadable")
	failOne := func() {
		c.send("a", c.oldWrites(1, 1)...)
		c.endLookups()
	}
	for range 2 {
		failOne()
		c.wait(5 * time.Second)
		if failing := c.s.LookupsFailing(c.now); failing != 0 {
			t.Fatalf("lookups are said to have failed for %v", failing)
		}
	}
	c.expect("a", "#0 not_checked", "#1 not_checked")

	for range 5 {
		c.wait(time.Second)
		failOne()
	}
	if failing := c.s.LookupsFailing(c.now); failing < 4*time.Second {
		t.Fatalf("lookups have failed for 4 s, and are said to have for %v", failing)
	}
	c.lookupErr = nil
	if failOne(); c.s.LookupsFailing(c.now) != 0 {
		t.Fatal("lookups are said to fail after a success")
	}
}
