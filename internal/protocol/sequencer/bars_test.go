package sequencer

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// bar applies the limit at once, and returns where its answer will be.
func (c *script) bar(key record.Key) *bool {
	var limit []byte
	barred := new(bool)
	c.s.Propose = func(data []byte) (uint64, bool) { limit = data; return 0, true }
	c.s.Bar(c.s.now, key, func(ok bool) { *barred = ok })
	if c.turn(0); *barred {
		c.t.Fatal("the ID was called barred before the log held its limit")
	}
	_, err := c.s.State.Apply(&raftpb.Entry{Index: new(c.s.State.Index() + 1), Data: limit})
	c.must(err)
	c.s.Propose = c.propose
	c.turn(0)
	return barred
}

func TestABarredIDNeverCommitsThoughTheIndexKnowsItToBeNew(t *testing.T) {
	c, late := newScript(t), datedWrite(1, 500, "late")
	if !*c.bar(late.Key) {
		t.Fatal("the ID was not barred")
	}
	c.send("a", late, datedWrite(1, 501, "later"))
	c.endLookups()
	c.commitAll()
	c.expectLog("later")
}

func TestABarWaitsForAnAttemptThatIsUnderWay(t *testing.T) {
	c, late := newScript(t), datedWrite(1, 500, "late")
	c.send("a", late)
	barred := c.bar(late.Key)
	if *barred {
		t.Fatal("the ID was called barred while its entry could still commit")
	}
	c.commitAll()
	if c.applyAll(); !*barred {
		t.Error("the lookup was never told to look again")
	}
}
