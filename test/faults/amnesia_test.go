//go:build extras

package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// commitOnFive cuts off four followers, and lets before look at the others, who
// then acknowledge some writes. The leader is the first of those five.
func (r *rig) commitOnFive(before func(five []int)) (five, four []int, writes []*write) {
	r.t.Helper()
	leader := r.awaitWhole().leader()
	four = r.except(leader)[:4]
	five = append([]int{leader}, r.except(leader)[4:]...)
	r.must(r.Isolate(r.ctx, four, false))
	before(five)
	writes = r.pen.writes(5)
	for _, w := range writes {
		r.commit(leader, w)
	}
	return five, four, writes
}

// The forgetful validator and the four make a majority that never saw the writes.
// The copy is taken after the cut, so none of the four has a note that is newer.
func TestForgetfulValidatorMakesNoMajority(t *testing.T) {
	t.Parallel()
	const theLeader, aFollower = 0, 1
	wipe := func(r *rig, node int, _ cluster.DiskCopy) error { return r.Wipe(node) }
	restore := func(inPlace bool) func(*rig, int, cluster.DiskCopy) error {
		return func(r *rig, _ int, old cluster.DiskCopy) error { return r.RestoreDisk(old, inPlace) }
	}
	for name, c := range map[string]struct {
		who    int
		forget func(r *rig, node int, old cluster.DiskCopy) error
	}{
		"wiped":                      {aFollower, wipe},
		"restored_into_empty_folder": {aFollower, restore(false)},
		"restored_over_old_files":    {aFollower, restore(true)},
		"leader_over_old_files":      {theLeader, restore(true)},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, cluster.Options{})
			r.commit(0, r.pen.write())
			var old cluster.DiskCopy
			five, four, writes := r.commitOnFive(func(five []int) {
				var err error
				old, err = r.CopyDisk(five[c.who])
				r.must(err)
			})
			forgetful, before := five[c.who], r.view()
			r.must(c.forget(r, forgetful, old))

			ignorant := append(slices.Clone(four), forgetful)
			r.must(r.Isolate(r.ctx, ignorant, false))
			r.must(r.Rejoin(r.ctx, four))
			r.must(r.Restart(forgetful))
			r.await("the forgetful validator to reach the four", func(v view) bool {
				return !slices.ContainsFunc(four, func(i int) bool { return v[i].Phase == "" || !v[i].Validators[forgetful].Reachable })
			})
			r.wantNoService(ignorant, before.term(), writes[0])

			r.must(r.Heal(r.ctx))
			r.audit()
			if r.view()[forgetful].RaftID == before[forgetful].RaftID {
				t.Errorf("%s votes again under its old Raft ID", r.Name(forgetful))
			}
		})
	}
}

// wantNoService watches validators that lack an acknowledged write, for longer
// than any of them would hold out for a better log.
func (r *rig) wantNoService(nodes []int, term uint64, missing *write) {
	r.t.Helper()
	const watched = 6 * time.Second
	var askers sync.WaitGroup
	defer askers.Wait()
	for _, node := range nodes {
		keepAsking := func(what string, served func() bool) {
			askers.Go(func() {
				for end := time.Now().Add(watched); time.Now().Before(end); time.Sleep(5 * pollPeriod) {
					if served() {
						r.t.Errorf("%s served a %s", r.Name(node), what)
						return
					}
				}
			})
		}
		keepAsking("write", func() bool { return r.send(r.ctx, node, r.pen.write())[0].Outcome == api.Committed })
		keepAsking("range read", func() bool {
			_, err := r.read(r.ctx, node, 1, 100)
			return err == nil
		})
		keepAsking("lookup", func() bool {
			_, err := r.lookup(r.ctx, node, missing.ID)
			return err == nil
		})
	}
	r.hold(watched, func(v view) error {
		for _, node := range nodes {
			if v[node].Phase == api.PhaseLeader || v[node].Term > term {
				return fmt.Errorf("%s has been in an election after term %d", r.Name(node), term)
			}
		}
		return nil
	})
	for _, node := range nodes {
		if r.view()[node].Waiting == "" {
			r.t.Errorf("%s does not say what it is waiting for", r.Name(node))
		}
	}
}

func TestFourWipedAtOnceRejoin(t *testing.T) {
	r := start(t, cluster.Options{})
	r.offer(merchants, normal)
	r.awaitAcks(2 * capacity)
	before := r.awaitWhole()
	wiped := append(r.except(before.leader())[:3], before.leader())
	r.must(r.Wipe(wiped...))
	r.must(r.Restart(wiped...))

	after := r.awaitWhole()
	for _, i := range wiped {
		if after[i].RaftID == before[i].RaftID {
			t.Errorf("%s votes again under its old Raft ID", r.Name(i))
		}
	}
	// They are true voters only if the cluster can now do without four of the others.
	veterans := r.except(wiped...)[:4]
	r.must(r.Kill(veterans...))
	r.commit(wiped[0], r.pen.write())
	r.must(r.Restart(veterans...))
	r.audit()
}

func TestAnyFiveServeAfterAllNineAreKilled(t *testing.T) {
	r := start(t, cluster.Options{})
	random := rand.New(rand.NewPCG(1, 0))
	for round := range size(3, 30) {
		five, four, writes := r.commitOnFive(func([]int) {})
		r.must(r.Kill(r.all()...))
		r.must(r.Heal(r.ctx))

		survivors := random.Perm(r.Size())[:5]
		if round == 0 {
			survivors = append(four, five[1]) // only one of them has the writes
		}
		r.must(r.Restart(survivors...))
		for _, i := range survivors {
			r.wantServed(i, writes[len(writes)-1])
			r.commit(i, r.pen.write())
		}
		r.must(r.Restart(r.all()...))
	}
	r.audit()
}
