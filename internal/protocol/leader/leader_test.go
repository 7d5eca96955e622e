package leader

import (
	"testing"
	"time"
)

// newTerm is a Raft whose first entry is the healthy view's last.
type newTerm struct {
	stuckRaft
	committed bool
}

func (r *newTerm) Established() bool { return r.committed }
func (*newTerm) FirstOfTerm() uint64 { return healthy().Last }

func TestSlowSyncsOfTheFirstEntryAreNoLagInApplying(t *testing.T) {
	raft, v, began := &newTerm{}, healthy(), time.Unix(0, 0)
	l := New(began, Options{Raft: raft, View: func(time.Time) View { return *v }})
	for second := range 9 {
		if raft.committed = second > 3; second > 5 {
			v.Durable = v.Last
		}
		if why := l.view(began.Add(time.Duration(second) * time.Second)).Overdue(); (why != "") != (second == 8) {
			t.Errorf("after %d s, its fault is %q", second, why)
		}
	}
}
