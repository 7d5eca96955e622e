package spread

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
)

// The run follows the log, so only its term shows that it is not the present leader's.
func TestNoRunOfAnOldTermIsTakenInANewOne(t *testing.T) {
	for _, heldBefore := range []bool{true, false} {
		c := newCluster(t, "aaa", false)
		c.run(time.Second, 0)
		v := c.validators[1]
		if heldBefore {
			v.layer.OnLeaderChange(term - 1)
		}
		old := &wire.Run{Term: term - 1, AfterIndex: v.last, AfterTerm: term, Entries: []*raftpb.Entry{{Index: new(v.last + 1), Term: new(uint64(term))}}}
		v.layer.Receive(c.now, v.table.Named("v2"), &wire.Message{Run: old})
		v.layer.OnLeaderChange(term)
		c.run(time.Second, rushRate) // Append checks each entry
	}
}

func TestARequestOfAnotherTermGetsNoEntryAndNoCommit(t *testing.T) {
	c := newCluster(t, "aaa", false)
	c.run(time.Second, 0)
	v, answers := c.validators[1], map[uint64]*wire.Run{}
	c.lost = func(_, _ *validator, m *wire.Message) bool {
		if m.Run.GetAnswer() {
			answers[m.Run.Term] = m.Run
		}
		return false
	}
	for _, asked := range []uint64{term - 1, term, term + 1} {
		v.layer.Receive(c.now, v.table.Named("v2"), &wire.Message{Missing: &wire.Missing{Term: asked, Index: 2, Through: 3}})
		c.run(10*ms, 0)
		if a := answers[asked]; a == nil || len(a.Entries) > 0 != (asked == term) || a.Commit > 0 != (asked == term) {
			t.Errorf("a request of term %d got %d entries, and the commit index %d", asked, len(a.GetEntries()), a.GetCommit())
		}
	}
}
