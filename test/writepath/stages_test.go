package writepath

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/ingress"
	"github.com/weirlog/weir/internal/protocol/sequencer"
)

// stages is all that can happen next. Each does one step, if it has one to do.
func (w *world) stages() []func() {
	stages := []func(){w.passTime, w.advanceLeader, w.finishJob, w.commit, w.index, w.apply}
	for worker := range host.Workers {
		stages = append(stages, func() { w.work(worker) })
	}
	for i := range validators {
		stages = append(stages, func() { w.advanceIngress(i) }, func() { w.deliverToLeader(i) }, func() { w.deliverToIngress(i) })
	}
	return stages
}

func (w *world) passTime() { w.now = w.now.Add(time.Millisecond) }

func (w *world) advanceLeader() {
	w.sequencer.Advance(w.now, sequencer.Situation{Commit: w.committed, Applied: w.applied, Timeout: sessionTimeout})
}

func (w *world) advanceIngress(i int) {
	w.ingresses[i].Advance(w.now, ingress.Situation{Leader: ingress.Leader{Name: "a", Term: 1}, Reason: "no_leader", Timeout: sessionTimeout})
}

func takeAt[T any](queue *[]T, i int) T {
	taken := (*queue)[i]
	*queue = slices.Delete(*queue, i, i+1)
	return taken
}

func (w *world) work(worker host.Worker) {
	if count := len(w.jobs[worker]); count > 0 {
		next := takeAt(&w.jobs[worker], w.random.IntN(count))
		if next.work(); next.done != nil {
			w.dones = append(w.dones, next.done)
		}
	}
}

func (w *world) finishJob() {
	if len(w.dones) > 0 {
		takeAt(&w.dones, w.random.IntN(len(w.dones)))()
	}
}

func (w *world) commit() { w.committed = min(w.committed+1, uint64(len(w.entries))) }
func (w *world) index()  { w.indexed = min(w.indexed+1, w.committed) }

func (w *world) apply() {
	if w.applied < w.indexed {
		w.applied++
		applied, err := w.state.Apply(&raftpb.Entry{Index: new(w.applied), Data: w.entries[w.applied-1]})
		w.must(err)
		w.must(applied.Err)
	}
}

func (w *world) deliverToLeader(i int) {
	if len(w.toLeader[i]) == 0 {
		return
	}
	switch m := takeAt(&w.toLeader[i], 0); {
	case m.Open != nil:
		w.sequencer.OnOpen(w.now, validatorName(i), m.Open.Session)
	case m.Close != nil:
		w.sequencer.OnClose(validatorName(i), m.Close.Session)
	default:
		w.sequencer.OnForward(w.now, validatorName(i), m.Forward)
	}
}

func (w *world) deliverToIngress(i int) {
	if len(w.fromLeader[i]) == 0 {
		return
	}
	if m := takeAt(&w.fromLeader[i], 0); m.Close != nil {
		w.ingresses[i].OnClose(m.Close.Session)
	} else {
		w.ingresses[i].OnGrant(w.now, "a", m.Grant)
	}
}
