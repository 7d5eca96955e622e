package sequencer

import (
	"crypto/sha256"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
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
	c.maybeKnown = true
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

func TestARawHashIsRefusedUnlessTheLogHoldsIt(t *testing.T) {
	hashed := func(payload string) record.Record {
		w, sum := writeOf(1, 0, payload), sha256.Sum256([]byte(payload))
		w.ID = api.ID(sum[:16])
		w.ID[8] &= 0x7f // one hash in eight is a UUID by chance
		return w
	}
	c := newScript(t)
	c.indexed[hashed("early").Key] = stored{9, "early", false} // from a stored log of level 3

	versioned := hashed("versioned")
	versioned.ID[6], versioned.ID[8] = 0x80, 0x80
	c.send("b", hashed("late"), hashed("early"), versioned, writeOf(1, 7, "counter"))
	c.endLookups()
	c.commitAll()
	c.expect("b", "#0 no_uuid", "#1 duplicate at 9", "#2 committed at 1", "#3 committed at 2")
	c.expectLog("versioned", "counter")
	c.expectDrained()
}
