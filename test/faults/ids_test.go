//go:build extras

package faults

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// strand has the leader accept new writes just after a fault that will depose
// it, and returns those left in doubt once another leads. The fault still stands.
func (r *rig) strand(count int, fault func(leader int) error) (deposed int, stranded []*write) {
	r.t.Helper()
	deposed, writes := r.awaitWhole().leader(), r.pen.writes(count)
	r.must(fault(deposed))
	for i, result := range r.send(r.ctx, deposed, writes...) {
		switch result.Outcome {
		case api.Unknown:
			stranded = append(stranded, writes[i])
		case api.Committed:
			r.t.Fatalf("%s acknowledged a write that it cannot know to have committed", r.Name(deposed))
		default:
		}
	}
	r.await("another leader", func(v view) bool { return v.leader() >= 0 && v.leader() != deposed && v[v.leader()].Ready })
	return deposed, stranded
}

// mute keeps a leader's entries from everyone, so that they are later truncated.
func (r *rig) mute(leader int) error { return r.Isolate(r.ctx, []int{leader}, true) }

// cutOff is mute, and also keeps the leader from hearing of what truncates them.
func (r *rig) cutOff(leader int) error { return r.Isolate(r.ctx, []int{leader}, false) }

// deafen lets a leader's entries out, so that its successor commits them.
func (r *rig) deafen(leader int) error { return r.Isolate(r.ctx, r.except(leader), true) }

// An ID that is noted before its commit, and outlives a dropped proposal, makes a
// retry look like a duplicate of a write that was never stored.
func TestIDsHeldByADeposedLeaderCommitOnce(t *testing.T) {
	r := start(t, cluster.Options{})
	for _, fault := range []func(leader int) error{r.mute, r.deafen} {
		var deposed int
		var stranded []*write
		// A leader that notices the fault first refuses the writes, and strands none.
		r.await("a leader to be deposed while it holds writes", func(view) bool {
			r.must(r.Heal(r.ctx))
			deposed, stranded = r.strand(20, fault)
			return len(stranded) > 1
		})
		retry := func(node int, writes []*write) {
			for _, w := range writes {
				var stored uint64
				r.await("a lookup", func(view) bool {
					var err error
					stored, err = r.lookup(r.ctx, node, w.ID)
					return err == nil
				})
				if result := r.settle(node, w); result.Duplicate != (stored != 0) || result.Duplicate && result.Position != stored {
					t.Errorf("a lookup put a write at %d, and its retry through %s got %+v", stored, r.Name(node), result)
				}
			}
		}
		retry(r.leader(), stranded[:len(stranded)/2])
		r.must(r.Heal(r.ctx))
		r.moveLeader(deposed)
		retry(deposed, stranded)
	}
	r.audit()
}

// A cache of recent IDs forgets this one. So does an index that a restart loses.
func TestOldIDIsNeverForgotten(t *testing.T) {
	r := start(t, cluster.Options{Validators: 3, Disk: fastDisk, IndexSpan: size(8192, 0)})
	old := r.pen.write()
	position := r.commit(0, old)
	r.commit(0, r.pen.write()) // so that the old ID is not its gateway's highest
	r.offer("{count: 20, batch: 500, payload_bytes: 16, timeout: 15s, retry: hint}", size(30_000.0, 120_000))
	r.awaitAcks(size(150_000, 10_000_000))
	r.traffic.stop()

	retryUnderEachLeader := func() {
		for i := range r.Size() {
			r.moveLeader(i)
			if result := r.settle(i, old); !result.Duplicate || result.Position != position {
				t.Errorf("a write was acknowledged at %d, and its retry under %s got %+v", position, r.Name(i), result)
			}
		}
	}
	retryUnderEachLeader()
	r.must(r.PowerLoss(1, r.all()...))
	r.must(r.Restart(r.all()...))
	retryUnderEachLeader()
	r.audit()
}
