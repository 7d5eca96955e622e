package ingress

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// submitAtOnce has every request screened before any is verified, and returns how many writes were accepted.
func (r *rig) submitAtOnce(requests [][]api.Write) (accepted int) {
	var screened, all sync.WaitGroup
	screened.Add(len(requests))
	r.AwaitTurn = func(int) {
		screened.Done()
		screened.Wait()
	}
	results := make([][]api.Result, len(requests))
	for i, writes := range requests {
		all.Go(func() { results[i] = r.submit(Request{Writes: writes}) })
	}
	all.Wait()
	r.AwaitTurn = nil
	for _, result := range slices.Concat(results...) {
		if result.Outcome == "" {
			accepted++
		}
	}
	return accepted
}

func (r *rig) requests(count, writes int) (requests [][]api.Write) {
	for range count {
		requests = append(requests, r.genuine(writes, 166))
	}
	return requests
}

func TestRequestsThatAreJudgedAtOnceGetNoMoreThanAShare(t *testing.T) {
	alone := inRush(t)
	alone.submit(Request{Writes: alone.genuine(800, 166)})
	for range 20 {
		r := inRush(t)
		if got, want := r.submitAtOnce(r.requests(16, 50)), int(alone.session.held.Writes); got != want {
			t.Fatalf("%d writes were accepted, where one request gets %d", got, want)
		}
	}
}

func TestRequestsThatAreJudgedAtOnceNeverPassTheCeilingAndKeepNoShare(t *testing.T) {
	for range 20 {
		r := newRig(t, 120)
		if got := r.submitAtOnce(r.requests(16, 50)); got != 120 || r.Status().BacklogPeak != 120 {
			t.Fatalf("%d writes were accepted, and the status is %+v", got, r.Status())
		}
		r.advance(0)
		r.give(&wire.Receipt{Count: 120, Verdict: wire.Receipt_OUT_OF_ORDER})
		r.grant.FairRate, r.grant.TurnaroundMicros = 2000, 100_000
		r.give()
		want(t, r.write(nil), "", "")
	}
}

// A grant may come between the judging of a request and its acceptance.
func TestARequestMeetsTheCeilingAsItIsWhenItIsAccepted(t *testing.T) {
	r := inRush(t)
	var s scratch
	s.Request = Request{Writes: r.genuine(5, 166), Results: make([]api.Result, 5), Done: func() {}}
	r.find(&s, true)
	r.prepare(&s)
	a := &admission{now: r.now}
	r.step(func() { r.fork(a) })
	r.takeShares(a, &s)
	a.gate.LetGo()
	r.grant.Ceiling.Writes = 2
	r.give()
	r.step(func() {
		r.look(a)
		r.accept(a, &s)
		r.conclude(&s, r.now)
	})
	wantReasons(t, s.Results, "", "", api.OverCapacity, api.OverCapacity, api.OverCapacity)

	r.advance(0)
	r.grant.Ceiling.Writes = 100
	r.give(&wire.Receipt{Count: 2, Verdict: wire.Receipt_OUT_OF_ORDER})
	fresh := inRush(t)
	for _, each := range []*rig{r, fresh} {
		each.submit(Request{Writes: each.genuine(50, 166)})
	}
	if r.session.held != fresh.session.held {
		t.Errorf("afterwards its gateway got %+v, and a fresh one %+v", r.session.held, fresh.session.held)
	}
}

func TestEveryWriteIsAnsweredOnceWhileAllGoroutinesRun(t *testing.T) {
	r := newRig(t, 300)
	now := r.now
	r.Now = func() time.Time { return now }
	var sent atomic.Uint64
	r.Send = func(string, wire.Lane, *wire.Message) { sent.Store(r.session.next) }
	var requests [][]api.Write
	for range 100 {
		requests = append(requests, slices.Concat(r.genuine(20, 10), r.bundle(30, 10)))
	}
	var committed, unanswered atomic.Int64
	unanswered.Store(int64(len(requests)))
	var all sync.WaitGroup
	for some := range slices.Chunk(requests, 20) {
		all.Go(func() {
			for _, writes := range some {
				results := make([]api.Result, len(writes))
				r.Submit(writes, results, func() {
					for i := range results {
						if results[i].Outcome == api.Committed {
							committed.Add(1)
						} else if results[i].Outcome != api.Refused || i > 20 && results[20].Outcome != api.Refused {
							t.Errorf("write %d got %+v", i, results[i])
						}
					}
					unanswered.Add(-1)
				})
			}
		})
	}
	var settled uint64
	for unanswered.Load() > 0 {
		r.Advance(now, Situation{Leader: Leader{Name: "a", Term: 1}, Timeout: WriteTimeout})
		end := sent.Load()
		r.give(&wire.Receipt{First: settled, Count: uint32(end - settled), Position: settled + 1})
		if logged := (record.Batch{Heads: slices.Repeat([]record.Head{{Key: record.Key{Gateway: 1}}}, int(end-settled))}); end > settled {
			logged.First = settled + 1
			r.Committed(now, &logged)
		}
		settled = end
	}
	all.Wait()
	if status := r.Status(); committed.Load() != int64(settled) || settled == 0 || status.Backlog != 0 || status.BacklogPeak > 300 {
		t.Errorf("%d writes were forwarded, %d were called committed, and the status is %+v", settled, committed.Load(), status)
	}
}
