//go:build extras

package faults

import (
	"context"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// failOverLimit is how long a failed leader may hold up commits.
const failOverLimit = 5 * time.Second

func TestFailedLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	restart := func(r *rig, i int) error { return r.Restart(i) }
	heal := func(r *rig, _ int) error { return r.Heal(r.ctx) }
	for name, fault := range map[string]struct {
		strike, undo func(r *rig, leader int) error
	}{
		"dead": {func(r *rig, i int) error { return r.Kill(i) }, restart},
		"paused": {
			func(r *rig, i int) error { return r.Pause(i) },
			func(r *rig, i int) error { return r.Resume(r.ctx, i) },
		},
		"deaf":           {(*rig).deafen, heal},
		"mute":           {(*rig).mute, heal},
		"bulk_lane_lost": {func(r *rig, i int) error { return r.MuteBulk(r.ctx, i, r.except(i)) }, heal},
		"disk_hung": {
			func(r *rig, i int) error { return r.SetDisk(r.ctx, i, hungDisk) },
			func(r *rig, i int) error { return r.SetDisk(r.ctx, i, slowDisk) },
		},
		"disk_full": {
			func(r *rig, i int) error { return r.DiskFull(r.ctx, i, true) },
			func(r *rig, i int) error { return r.DiskFull(r.ctx, i, false) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, cluster.Options{})
			r.offer(merchants, rush)
			r.awaitAcks(capacity)
			deposed := r.failOver(failOverLimit, func(leader int) error { return fault.strike(r, leader) })

			// The failed validator must not depose its successor, while it is ill or afterwards.
			term := r.view().term()
			r.awaitAcks(2 * capacity)
			r.must(fault.undo(r, deposed))
			r.audit()
			r.wantNoElectionSince(term)
		})
	}
}

// After a failed sync nobody knows what the disk holds, so the validator stops.
func TestLeaderWhoseSyncFailsStops(t *testing.T) {
	t.Parallel()
	// clustertest.Start would take that exit for a crash.
	c, err := cluster.Start(t.Context(), lab(cluster.Options{Binary: clustertest.Binary(t), Dir: t.TempDir()}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	r := newRig(t, c)
	r.offer(merchants, rush)
	r.awaitAcks(capacity)
	deposed := r.failOver(failOverLimit, func(leader int) error { return r.FailSyncs(r.ctx, leader, true) })

	r.await("the validator to exit", func(view) bool { return r.Err() != nil })
	if exit := r.Err().Error(); !strings.HasPrefix(exit, "validator "+r.Name(deposed)+" exited") || !strings.Contains(exit, "sync") || strings.Contains(exit, "panic") {
		t.Errorf("%s must exit, and say why: %s", r.Name(deposed), exit)
	}
	r.must(r.PowerLoss(1, deposed))
	r.must(r.FailSyncs(r.ctx, deposed, false))
	r.must(r.Restart(deposed))
	r.audit()
}

// A leader that is only as slow as everyone else gains nothing by an election.
func TestSlowSyncsEverywhereCauseNoElection(t *testing.T) {
	r := start(t, cluster.Options{})
	r.offer(merchants, normal)
	r.awaitAcks(capacity)
	term := r.awaitWhole().term()
	r.setDisks(cluster.Disk{Sync: slowDisk.Sync + 2*time.Second, MiBPerSecond: slowDisk.MiBPerSecond}, r.all()...)
	time.Sleep(5 * time.Second)
	r.awaitAcks(1)
	time.Sleep(size(5*time.Second, time.Minute))
	r.setDisks(slowDisk, r.all()...)
	r.awaitAcks(capacity)
	r.audit()
	r.wantNoElectionSince(term)
}

// The reads are in the old leader's sockets when it wakes, still sure that it leads.
func TestWokenLeaderServesNoStaleRead(t *testing.T) {
	r := start(t, cluster.Options{})
	for _, cutOff := range []bool{true, false} {
		sleeper := r.awaitWhole().leader()
		r.commit(sleeper, r.pen.write())
		if cutOff {
			// Muted before the pause, it can never learn of its successor.
			r.must(r.Isolate(r.ctx, []int{sleeper}, false))
		}
		r.must(r.Pause(sleeper))
		missed := r.pen.write()
		position := r.commit(r.except(sleeper)[0], missed)

		type answer struct {
			position uint64
			err      error
		}
		reads := map[string]func(context.Context) answer{
			"range read": func(ctx context.Context) answer {
				page, err := r.read(ctx, sleeper, 1, 100)
				return answer{page.Last, err}
			},
			"lookup": func(ctx context.Context) answer {
				found, err := r.lookup(ctx, sleeper, missed.ID)
				return answer{found, err}
			},
		}
		answers := map[string]chan answer{}
		for name, read := range reads {
			sent, sending := context.WithCancel(r.ctx)
			ctx := httptrace.WithClientTrace(r.ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { sending() }})
			answered := make(chan answer, 1)
			answers[name] = answered
			go func() {
				defer sending()
				answered <- read(ctx)
			}()
			<-sent.Done()
		}
		r.must(r.Resume(r.ctx, sleeper))

		for name, answered := range answers {
			got := <-answered
			if got.err == nil && got.position != position {
				t.Errorf("a write was acknowledged at %d, and a later %s of the old leader gave %d", position, name, got.position)
			}
			if got.err != nil && !unavailable(got.err) {
				t.Errorf("the old leader must answer a %s, or say why it cannot: %v", name, got.err)
			}
		}
		r.must(r.Heal(r.ctx))
		r.wantServed(sleeper, missed)
	}
	r.audit()
}

func TestFullMajorityRefusesUntilThereIsSpace(t *testing.T) {
	t.Parallel()
	for name, pick := range map[string]func(r *rig, leader int) []int{
		"followers":   func(r *rig, leader int) []int { return r.except(leader)[:5] },
		"with_leader": func(r *rig, leader int) []int { return append(r.except(leader)[:4], leader) },
		"all":         func(r *rig, _ int) []int { return r.all() },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, cluster.Options{})
			r.offer(merchants, normal)
			r.awaitAcks(capacity)
			filled := pick(r, r.leader())
			r.fillDisks(true, filled...)

			noSpace := func(node int) bool {
				result := r.send(r.ctx, node, r.pen.write())[0]
				return result.Outcome == api.Refused && result.Reason == api.NoSpace && result.RetryAfterMS > 0
			}
			r.await("every validator to learn that there is no space", func(v view) bool {
				for _, s := range v {
					if s.Ingress.Failed[api.NoSpace] == 0 {
						return false
					}
				}
				return true
			})
			r.hold(3*time.Second, func(view) error {
				for i := range r.Size() {
					if !noSpace(i) {
						return api.Errorf(api.NoSpace, "%s no longer gives this reason", r.Name(i))
					}
				}
				return nil
			})

			r.fillDisks(false, filled...)
			r.awaitAcks(capacity)
			r.audit()
		})
	}
}
