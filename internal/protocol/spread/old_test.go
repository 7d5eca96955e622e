package spread

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestTheRelaysOfTheLastReleaseAreUnderstood(t *testing.T) {
	c := newCluster(t, "aaa", false)
	c.run(time.Second, 0)
	leader, before := c.leader(), c.leader().last
	for i := range uint64(3) {
		c.entries = append(c.entries, &raftpb.Entry{Index: new(before + i + 1), Term: new(uint64(term)), Data: entryData[:9]})
		c.proposedAt = append(c.proposedAt, c.now)
	}
	relayed := c.entries[before]
	appendOf := func(entries ...*raftpb.Entry) *raftpb.Message {
		return &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: relayed.Term, LogTerm: relayed.Term, Index: new(entries[0].GetIndex() - 1), Entries: entries}
	}
	for _, v := range c.validators[1:] {
		thin := &wire.ThinAppend{Append: appendOf(&raftpb.Entry{Index: relayed.Index, Term: relayed.Term}, c.entries[before+1]), Relays: []string{"v1", ""}}
		v.layer.Receive(c.now, v.table.Named(leader.name), &wire.Message{ThinAppend: thin})
		if !v.layer.Holds(c.now, v.table.Named(leader.name), appendOf(c.entries[before+2])) {
			t.Error("a whole append may overtake a relayed entry")
		}
	}
	leader.Send("v1", wire.Bulk, &wire.Message{Relayed: &wire.Relayed{Entry: relayed, PassTo: []string{"v2"}}})
	if c.run(10*ms, 0); leader.commit != before+3 {
		t.Errorf("%d of 3 entries have committed", leader.commit-before)
	}
}

// rejecter notes the appends that Raft would reject, since they start beyond its log.
type rejecter struct {
	*validator
	rejected []record.Mark
}

func (r *rejecter) Append(now time.Time, after record.Mark, entries []*raftpb.Entry, commit uint64) {
	if after.Index > r.last {
		r.rejected = append(r.rejected, after)
	} else {
		r.validator.Append(now, after, entries, commit)
	}
}

func TestALeaderOfTheLastReleaseLearnsOfAnEntryThatNeverCame(t *testing.T) {
	c := newCluster(t, "aaa", false)
	c.run(time.Second, 0)
	v := &rejecter{validator: c.validators[1]}
	v.layer = New(v.table, v)
	v.layer.OnLeaderChange(term)
	c.lost = func(_, _ *validator, m *wire.Message) bool { return m.Missing != nil }
	leader, timeout := v.table.Named(c.leader().name), v.table.Timeout()
	lost := &raftpb.Entry{Index: new(v.last + 1), Term: new(uint64(term))}
	c.entries = append(c.entries, lost)
	thin := &raftpb.Message{Term: lost.Term, LogTerm: lost.Term, Index: new(v.last), Entries: []*raftpb.Entry{lost}}
	v.layer.Receive(c.now, leader, &wire.Message{ThinAppend: &wire.ThinAppend{Append: thin, Relays: []string{"v2"}}})

	if c.run(timeout, 0); v.rejected != nil {
		t.Fatalf("it rejected %v, while the entry could still come", v.rejected)
	}
	c.run(timeout, 0)
	v.layer.Receive(c.now, leader, &wire.Message{Relayed: &wire.Relayed{Entry: lost}})
	c.run(5*timeout, 0)
	if want := []record.Mark{{Index: lost.GetIndex(), Term: term}}; !slices.Equal(v.rejected, want) {
		t.Errorf("it rejected the appends after %v, want %v", v.rejected, want)
	}
}
