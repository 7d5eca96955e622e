package sim

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// beginOnOldRelease has the founders read only the first level.
func (w *world) beginOnOldRelease() {
	for _, m := range w.machines {
		m.installed = record.Level1
	}
}

// upgrade gives each machine that needs it the new release, early in the storm.
func (w *world) upgrade() {
	for _, m := range w.machines {
		if m.installed == record.NewestLevel {
			continue
		}
		w.after(w.between(0, w.plan.storm/2), func() {
			w.tell("%s is upgraded", m)
			if m.installed = record.NewestLevel; m.process != nil {
				m.process.onLoop(m.process.node.Shutdown)
			}
		})
	}
}

// checkFormat holds the next entry to the level of the log and to the true time.
func (l *ledger) checkFormat(e *raftpb.Entry) {
	w := l.w
	d, err := record.Describe(e)
	if err != nil {
		w.failf("%v", err)
	}
	if d.Kind != record.KindBatch {
		return
	}
	for _, member := range l.roster().Members {
		if installed := w.named(member.Name).installed; d.Level > min(installed, l.state.Level()) {
			w.failf("entry %d needs level %d, but the log is at %d and %s reads %d", d.Index, d.Level, l.state.Level(), member.Name, installed)
		}
	}
	if d.Level < l.lastBatch.Level || d.Date.UnixMilli < l.lastBatch.Date.UnixMilli {
		w.failf("the batch %+v follows %+v", d, l.lastBatch)
	}
	if l.lastBatch.Level == record.Level1 && d.Level > record.Level1 {
		w.reach("log with both formats")
	}
	l.lastBatch = d
	if date, known := d.Date.Time(); known && w.badClocks() < l.quorum {
		w.reach("dated batch")
		if ahead := date.Sub(w.trueTime()); ahead > 0 {
			w.failf("entry %d is dated %v ahead of the true time", d.Index, ahead)
		}
	}
}
