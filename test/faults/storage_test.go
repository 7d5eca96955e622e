//go:build extras

package faults

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// wantSameIDs fails the test if a validator has had to rejoin as a new member.
func (r *rig) wantSameIDs(before view) {
	r.t.Helper()
	for i, s := range r.awaitWhole() {
		if s.RaftID != before[i].RaftID {
			r.t.Fatalf("%s has given up its Raft ID", r.Name(i))
		}
	}
}

// Small segments and index spans put rotations and flushes in the way of the cuts.
func TestPowerCutsLoseNothingAcknowledged(t *testing.T) {
	r := start(t, cluster.Options{SegmentBytes: 256 << 10, IndexSpan: 512})
	before := r.view()
	r.offer(merchants, rush)
	for cut := range size(8, 100) {
		r.awaitAcks(capacity / 2)
		r.must(r.PowerLoss(uint64(cut), r.all()...))
		r.must(r.Restart(r.all()...))
		r.wantSameIDs(before)
	}
	r.audit()
}

func TestFlippedBitsAreRepairedAndNeverRead(t *testing.T) {
	t.Parallel()
	for name, o := range map[string]cluster.Options{
		"in_the_replayed_tail": {},
		"in_old_segments":      {SegmentBytes: 64 << 10, IndexSpan: 256},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, o)
			r.offer(merchants, normal)
			r.awaitAcks(2 * capacity)
			r.traffic.stop()
			// Within five seconds of a command each validator saves a checkpoint, after
			// which it starts without reading the records that its index covers.
			_, err := r.Admin(r.ctx, api.Command{SetWeight: &api.SetWeight{Name: penName, Weight: 2}})
			r.must(err)
			before := r.awaitWhole()
			time.Sleep(6 * time.Second)
			r.wantNoElectionSince(before.term())
			last, logs := r.commit(0, r.pen.write()), []*check.Log{r.traffic.log}
			r.must(r.readInto(logs, 0, last))

			damaged := append(r.except(before.leader())[:3], before.leader())
			for _, i := range damaged {
				r.must(r.Corrupt(i, 1))
			}
			r.must(r.Restart(damaged...))
			for _, i := range damaged {
				r.moveLeader(i)
				r.must(r.readInto(logs, i, last))
			}
			r.await("the damage to be repaired", func(v view) bool {
				for _, i := range damaged {
					if v[i].Storage.Repairs == 0 || v[i].Storage.Damaged > 0 {
						return false
					}
				}
				return true
			})
			r.wantSameIDs(before)
			r.audit()
		})
	}
}
