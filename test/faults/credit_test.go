//go:build extras

package faults

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// Credit that one way out forgets to return is lost a little at a time, until
// nothing is left.
func TestEveryExitReturnsItsCredit(t *testing.T) {
	const times, batch = 10_000, 2500
	r := start(t, cluster.Options{Validators: 3, Disk: fastDisk, GRPC: true})
	follower := func() int { return r.except(r.awaitWhole().leader())[0] }
	transports, err := grpctransport.DialPlain(r.GRPCAddrs(), "")
	r.must(err)
	for _, transport := range transports {
		t.Cleanup(func() { _ = transport.Close() })
	}
	originals := r.pen.writes(batch)
	r.await("the originals to commit", func(view) bool { return count(r.send(r.ctx, 0, originals...), isCommitted) == batch })

	// Each drives some writes through its exit, and says how many.
	for _, exit := range []struct {
		name  string
		drive func() int
	}{
		{"bad signature", func() int {
			forged := r.pen.writes(batch)
			for _, w := range forged {
				w.Signature[0]++
				w.attempt.Purpose = check.Forged
			}
			return count(r.send(r.ctx, follower(), forged...), func(got api.Result) bool { return got.Reason == api.BadSignature })
		}},
		{"duplicate", func() int {
			return count(r.send(r.ctx, follower(), originals...), func(got api.Result) bool { return got.Duplicate })
		}},
		{"conflict", func() int {
			var rivals []*write
			for _, original := range originals {
				rival := &write{r.pen.key.Sign(r.LogID(), original.ID, []byte("another payload")), original.attempt}
				rival.attempt.Purpose = check.Conflict
				rivals = append(rivals, rival)
			}
			return count(r.send(r.ctx, follower(), rivals...), func(got api.Result) bool { return got.Reason == api.Conflict })
		}},
		{"cancelled call", func() int {
			node := follower()
			return r.abandon(node, func(ctx context.Context) {
				r.pen.attempt(r.pen.writes(batch), func(signed []api.Write) ([]api.Result, error) {
					results, _, err := transports[node].Write(ctx, signed)
					return results, err
				})
			})
		}},
		{"closed connection", func() int {
			node := follower()
			return r.abandon(node, func(ctx context.Context) { r.send(ctx, node, r.pen.writes(batch)...) })
		}},
		{"step-down", func() int {
			_, stranded := r.strand(batch, r.deafen)
			r.must(r.Heal(r.ctx))
			return len(stranded)
		}},
		{"truncation", func() int {
			deposed, stranded := r.strand(batch, r.cutOff)
			cut := r.view()[deposed].Storage.UncommittedWrites
			r.must(r.Heal(r.ctx))
			return min(len(stranded), int(cut))
		}},
	} {
		driven := 0
		r.await(exit.name+" to be driven", func(view) bool {
			driven += exit.drive()
			return driven >= times
		})
		r.await("every count to be zero after "+exit.name, func(v view) bool { return v.whole() && v.drained() })
	}
	r.audit()
}

func isCommitted(result api.Result) bool { return result.Outcome == api.Committed }

func count(results []api.Result, matches func(api.Result) bool) (n int) {
	for _, result := range results {
		if matches(result) {
			n++
		}
	}
	return n
}

// abandon gives up a request once a validator has accepted writes of it, while no
// disk can commit them. It returns how many those were.
func (r *rig) abandon(node int, request func(context.Context)) (accepted int) {
	r.t.Helper()
	r.await("an idle cluster", view.drained)
	r.setDisks(hungDisk, r.all()...)
	ctx, giveUp := context.WithCancel(r.ctx)
	defer giveUp()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer giveUp()
		request(ctx)
	}()
	held := r.await("the writes to be accepted or refused", func(v view) bool { return v[node].Ingress.Backlog > 0 || ctx.Err() != nil })
	giveUp()
	<-ended
	r.setDisks(fastDisk, r.all()...)
	return int(held[node].Ingress.Backlog)
}

// A leader that counts its uncommitted entries from zero adds a whole bound to
// the tail that it inherits.
//
// Two validators pass the lead back and forth while their votes reach everyone and
// their entries only each other. Their peers soon drop links that carry no data,
// so it takes several rounds to gather the terms.
func TestUncommittedTailStaysBoundedAcrossElections(t *testing.T) {
	const wanted = 20
	r := start(t, cluster.Options{Bound: tightBound})
	r.offer(oneShots, rush)
	var terms int
	var longest int64
	r.awaitBy(time.Now().Add(2*patience), "twenty terms with no commit, and a tail", func(view) bool {
		r.awaitWhole()
		r.awaitAcks(capacity / 4)
		first := r.leader()
		pair := []int{first, r.except(first)[0]}
		for _, i := range slices.Backward(pair) {
			r.must(r.MuteBulk(r.ctx, i, r.except(pair...)))
		}
		won, committed, logged, lostIn := r.passTheLead(pair)

		r.must(r.Kill(pair...))
		for _, i := range pair {
			tail := max(logged[i], int64(r.lastOnDisk(i, lostIn))) - int64(committed)
			if tail > tightBound.MaxBacklog {
				t.Fatalf("after %d elections, the log of %s held %d uncommitted writes, and the bound is %d", won, r.Name(i), tail, tightBound.MaxBacklog)
			}
			longest = max(longest, tail)
		}
		r.must(r.Heal(r.ctx))
		r.must(r.Restart(pair...))
		t.Logf("%d terms in a row with no commit; the longest tail so far is %d", won, longest)
		terms += won
		return terms >= wanted && longest > 0
	})
	r.audit()
}

// passTheLead has two validators hand over to each other until neither leads. It
// counts the terms that they won, and gives the last position committed by then,
// the last that each had logged as leader, and their successor's term.
func (r *rig) passTheLead(pair []int) (won int, committed uint64, logged map[int]int64, lostIn uint64) {
	r.t.Helper()
	logged = map[int]int64{}
	var firstTerm, term uint64
	// A move can wait for its voter, and the commits must be followed meanwhile.
	var asking sync.WaitGroup
	var busy atomic.Bool
	after := r.await("the others to take over", func(v view) bool {
		at := slices.Index(pair, v.leader())
		if at >= 0 || committed == 0 {
			committed = max(committed, v.front())
		}
		if at >= 0 { // the successor may cut the tail before the disk can be read
			i := pair[at]
			logged[i] = max(logged[i], int64(v[i].LastPosition)+v[i].Storage.UncommittedWrites)
		}
		if at >= 0 && !busy.Load() && v.term() > term {
			busy.Store(true)
			asking.Go(func() {
				defer busy.Store(false)
				if !r.askToHandOver(pair[at], pair[1-at]) {
					return
				}
				if term, firstTerm = v.term(), cmp.Or(firstTerm, v.term()); term > firstTerm {
					won++
				}
			})
		}
		return v.leader() >= 0 && at < 0
	})
	asking.Wait()
	return won, committed, logged, after.term()
}

// lastOnDisk is the last position from before a term in the log of a validator that is down.
// A deposed leader goes on to store what its successor commits.
func (r *rig) lastOnDisk(node int, before uint64) uint64 {
	r.t.Helper()
	folder, err := disk.OpenDir(r.DataDir(node))
	r.must(err)
	defer folder.Close()
	log, _, err := logstore.OpenReadOnly(folder, logstore.Options{})
	r.must(err)
	defer log.Close()
	last := log.Last()
	for last.Term >= before {
		last, err = log.MarkAt(last.Index - 1)
		r.must(err)
	}
	return last.Position
}
