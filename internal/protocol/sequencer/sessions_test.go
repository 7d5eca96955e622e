package sequencer

import (
	"testing"

	"github.com/weirlog/weir/internal/network/wire"
)

func TestReceiptsWaitForTheCommit(t *testing.T) {
	c := newScript(t)
	c.send("a", writeOf(1, 1, "first"), writeOf(1, 2, "second"))
	c.send("b", writeOf(2, 1, "third"))
	c.expect("a")
	c.commitAll()
	c.expect("a", "#0 committed at 1", "#1 committed at 2")
	c.expect("b", "#0 committed at 3")
	c.expectLog("first", "second", "third")
	c.expectDrained()
}

func TestANewSessionDropsWhatTheLastLeftUnproposed(t *testing.T) {
	c := newScript(t)
	c.send("a", writeOf(1, 1, "proposed"))
	c.forward("a", writeOf(1, 2, "gathered"))
	c.open("a")
	if carried := c.ingresses["a"].grant.Carried.Writes; carried != 1 {
		t.Fatalf("the new session carries %d writes, want the one that was proposed", carried)
	}
	c.commitAll()
	c.expect("a")
	c.expectLog("proposed")
	c.expectDrained()
}

func TestAMissingForwardClosesTheSession(t *testing.T) {
	c := newScript(t)
	c.ingresses["a"].next++
	c.send("a", writeOf(1, 1, "after a gap"))
	c.expect("a", "closed")
	c.expectLog()
}

func TestAMalformedForwardClosesTheSession(t *testing.T) {
	c := newScript(t)
	w := writeOf(1, 1, "whole")
	c.s.OnForward(c.now, "a", &wire.Forward{Session: c.ingresses["a"].session, Records: append(w.Append(nil), 1)})
	c.wait(0)
	c.expect("a", "closed")
	c.expectLog()
}

func TestARepeatedForwardIsIgnored(t *testing.T) {
	c := newScript(t)
	c.forward("a", writeOf(1, 1, "once"))
	c.ingresses["a"].next = 0
	c.send("a", writeOf(1, 1, "once"))
	c.commitAll()
	c.expect("a", "#0 committed at 1")
}

func TestASilentSessionIsClosed(t *testing.T) {
	c := newScript(t)
	c.ingresses["a"].silent = true
	c.wait(electionTimeout / 2)
	c.expect("a")
	c.wait(electionTimeout)
	c.expect("a", "closed")
	c.expect("b")
}

func TestAForwardAfterItsLinkWentDownIsIgnored(t *testing.T) {
	c := newScript(t)
	c.s.OnLinkDown("a")
	c.send("a", writeOf(1, 1, "late"))
	c.expectLog()
	c.expectDrained()
}
