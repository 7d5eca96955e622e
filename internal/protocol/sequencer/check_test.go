package sequencer

import (
	"testing"

	"github.com/weirlog/weir/api"
)

func TestARetryIsAnsweredOnlyOnceItsOriginalCommits(t *testing.T) {
	c := newScript(t)
	c.send("a", writeOf(1, 1, "original"))
	c.send("b", writeOf(1, 1, "original"), writeOf(1, 1, "another payload"))
	c.expect("b")
	c.commitAll()
	c.expect("a", "#0 committed at 1")
	c.expect("b", "#0 duplicate at 1", "#1 conflict at 1")
	c.expectLog("original")
}

func TestAnIDIsKnownBeforeAndAfterTheIndexHasIt(t *testing.T) {
	c := newScript(t)
	c.send("a", writeOf(1, 1, "original"))
	c.commitAll()
	c.send("b", writeOf(1, 1, "original"))
	c.expect("b", "#0 duplicate at 1")

	c.applyAll()
	c.send("b", writeOf(1, 1, "another payload"))
	c.expect("b")
	c.endLookups()
	c.expect("b", "#1 conflict at 1")
	c.expectLog("original")
}

func TestIDsAreScopedToTheirGateway(t *testing.T) {
	c := newScript(t)
	c.send("a", writeOf(1, 7, "one"), writeOf(2, 7, "other"))
	c.commitAll()
	c.expect("a", "#0 committed at 1", "#1 committed at 2")
}

func TestTwoAttemptsDuringOneLookupCommitOnce(t *testing.T) {
	c := newScript(t)
	c.doubtful = true
	c.send("a", writeOf(1, 1, "once"))
	c.send("b", writeOf(1, 1, "once"))
	c.endLookups()
	c.commitAll()
	c.expect("a", "#0 committed at 1")
	c.expect("b", "#0 duplicate at 1")
	c.expectDrained()
}

func TestARetryTakesThePlaceOfADroppedWrite(t *testing.T) {
	c := newScript(t)
	c.forward("a", writeOf(1, 1, "dropped"))
	c.forward("b", writeOf(1, 1, "retry"))
	c.open("a")
	c.commitAll()
	c.expect("b", "#0 committed at 1")
	c.expectLog("retry")
}

func TestADroppedProposalUsesNoPositionAndNoID(t *testing.T) {
	c := newScript(t)
	c.dropProposals = true
	c.send("a", writeOf(1, 1, "dropped"))
	c.expect("a", "#0 not_proposed")
	c.dropProposals = false
	c.send("a", writeOf(1, 1, "retry"))
	c.commitAll()
	c.expect("a", "#1 committed at 1")
}

func TestARetiredKeyStillGetsItsOriginalReceipt(t *testing.T) {
	c := newScript(t)
	c.send("a", writeOf(1, 1, "in time"))
	c.applyAll()
	c.expect("a", "#0 committed at 1")
	c.command(api.Command{RevokeGateway: &api.Named{Name: "shop-1"}})

	c.send("a", writeOf(1, 1, "in time"), writeOf(1, 2, "too late"))
	c.endLookups()
	c.expect("a", "#1 duplicate at 1")
	c.commitAll() // only a commit shows that this leader may still say so
	c.expect("a", "#2 retired_key")
}

func TestWritesAreRefusedWhileTheirKeyMayChange(t *testing.T) {
	c := newScript(t)
	c.send("b", writeOf(2, 1, "stands for the command"))
	c.s.ExpectKeyChange("shop-1", uint64(len(c.log)))
	c.send("a", writeOf(1, 1, "meanwhile"))
	c.applyAll()
	c.expect("a", "#0 not_checked")
	c.send("a", writeOf(1, 1, "afterwards"))
	c.commitAll()
	c.expect("a", "#1 committed at 2")
}
