//go:build extras

package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/bench"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/figure"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/lab/scenario"
)

const mebibyte = 1 << 20

// tightBound is below the window that slowDisk earns, so it is what stops intake.
var tightBound = api.Bound{MaxBacklog: 90}

// withinBound objects if the validators together, or the leader's log, hold more
// uncommitted writes than the bound.
func withinBound(v view) error {
	var counted, logged int64
	for _, s := range v {
		counted += s.Ingress.Backlog + s.Ingress.Unresolved
	}
	if leader := v.leader(); leader >= 0 {
		logged = v[leader].Storage.UncommittedWrites
	}
	if max(counted, logged) > tightBound.MaxBacklog {
		return fmt.Errorf("validators count %d uncommitted writes and the leader's log holds %d, under a bound of %d",
			counted, logged, tightBound.MaxBacklog)
	}
	return nil
}

// wantNoResends holds for traffic that never retries.
func (r *rig) wantNoResends() {
	r.t.Helper()
	for i, s := range r.view() {
		if s.Ingress.Duplicates > 0 {
			r.t.Errorf("%d writes reached the leader twice from %s, though no gateway retried", s.Ingress.Duplicates, r.Name(i))
		}
	}
}

// A sender that times out and queues the same batches again stays pinned at one
// pending count, even after the load has stopped.
func TestBacklogDrainsAfterOverloadAndLostReplies(t *testing.T) {
	r := start(t, cluster.Options{Bound: tightBound})
	r.offer(oneShots, rush)
	half := size(3*time.Second, 145*time.Second)
	r.hold(half, withinBound)

	for _, follower := range r.except(r.leader()) {
		r.must(r.Isolate(r.ctx, []int{follower}, true))
	}
	r.hold(10*time.Second, withinBound)
	r.must(r.Heal(r.ctx))
	r.hold(half, withinBound)
	r.awaitAcks(capacity)

	r.traffic.stop()
	r.await("the backlog to drain", view.drained)
	if tally := r.traffic.tally(); tally.Reasons[api.OverCapacity]+tally.Reasons[api.OverShare] == 0 || tally.Unknown == 0 {
		t.Errorf("the run must both overload the cluster and strand writes, but got only %v", tally.Reasons)
	}
	r.wantNoResends()
	r.audit()
}

// Followers that keep forwarding under an old term get nothing committed, and
// fill the logs with rejections.
func TestFollowerKeepsForwardingThroughFiveLeaderChanges(t *testing.T) {
	const entrance, logBytesAMinute = 8, 100_000
	r := start(t, cluster.Options{})
	began := time.Now()
	r.offer(oneShots, rush, entrance)
	handOver := func(leader int) error {
		// A validator that has just restarted is passed over until its disk has caught up.
		r.await("the leader to agree", func(view) bool { return r.askToHandOver(leader, r.except(leader, entrance)[0]) })
		return nil
	}
	for _, strike := range []func(leader int) error{
		func(leader int) error { return r.Kill(leader) },
		handOver,
		func(leader int) error { return r.Pause(leader) },
		r.cutOff,
		func(leader int) error { return r.PowerLoss(1, leader) },
	} {
		if r.awaitWhole().leader() == entrance {
			r.moveLeader(0)
		}
		r.awaitAcks(capacity)
		sessions := r.awaitWhole()[entrance].Ingress.Sessions
		tally := r.traffic.tally()
		unknownBefore, unsentBefore := tally.Unknown, tally.Reasons[load.ReasonNeverSent]
		deposed := r.failOver(3*time.Second, strike)
		r.must(r.Restart(deposed))
		r.must(r.Resume(r.ctx, deposed))
		r.must(r.Heal(r.ctx))
		ingress := r.awaitWhole()[entrance].Ingress
		tally = r.traffic.tally()
		unknown := tally.Unknown - unknownBefore
		figure.RealAtMost(t, "writes in doubt or never sent", unknown, ingress.BacklogPeak)
		// On a starved host the generator falls behind, and gives up writes that it has not sent.
		if dropped := unknown - (tally.Reasons[load.ReasonNeverSent] - unsentBefore); dropped > ingress.BacklogPeak {
			t.Errorf("one change of leader left %d writes in doubt, and at most %d were in flight; %d sessions ended, and the reasons so far are %v",
				dropped, ingress.BacklogPeak, ingress.Sessions-sessions, tally.Reasons)
		}
	}
	r.wantNoResends()
	r.audit()
	for i := range r.Size() {
		if logged, took := r.Usage(i).LogBytes, time.Since(began); float64(logged) > logBytesAMinute*took.Minutes() {
			t.Errorf("%s logged %d bytes in %v", r.Name(i), logged, took)
		}
	}
}

// A limit that is keyed on the address refuses everyone behind a proxy, or no one.
func TestGatewaysBehindSharedProxiesKeepTheirShares(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse(fmt.Appendf(nil, `
name: proxies
cluster: {validators: 9, disk: {sync: %[1]v, mib_per_s: %[2]v}}
proxies: 3
readers: 1
gateways:
  - {name: merchants, count: 35000, payload_bytes: 410, timeout: 15s, retry: none}
  - {name: flooder, count: 1, payload_bytes: 410, timeout: 15s, retry: none, share: 0}
phases:
  - {name: normal, for: %[3]v, rate: %[4]v}
  - {name: flood, for: %[3]v, rate: %[5]v, shares: {merchants: 0.6, flooder: 2}}
`, slowDisk.Sync, slowDisk.MiBPerSecond, size(10*time.Second, time.Minute), normal, normal+2*capacity))
	if err != nil {
		t.Fatal(err)
	}
	result, err := bench.Run(t.Context(), bench.Options{
		Scenario: s, Scale: 1, Progress: t.Output(), Cluster: cluster.Options{Binary: clustertest.Binary(t), Dir: t.TempDir()},
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range result.Violations {
		t.Error(violation)
	}
	calm := result.Phases["normal"]
	if calm.Goodput == 0 || calm.Invalid > 0 {
		t.Errorf("under capacity, %v writes a second committed, and others failed: %v", calm.Goodput, calm.Reasons)
	}
	t.Logf("under capacity, the writes that failed had %v", calm.Reasons)
	figure.RealAtMost(t, "writes a second that fail under capacity", calm.Refused+calm.Unknown, 0)
	groups := result.Phases["flood"].Groups
	others, flooder := groups["merchants"], groups["flooder"]
	t.Logf("in the flood, merchants had %v of %v writes a second committed, with %v, and the flooder %v of %v",
		others.Goodput, others.Offered, others.Reasons, flooder.Goodput, flooder.Offered)
	figure.RealAtMost(t, "part of their writes that the flood costs the others", (others.Refused+others.Unknown+others.Invalid)/others.Attempts, 0.01)
	figure.RealAtLeast(t, "the flooder's commits a second", flooder.Goodput, 0.1)
	if flooder.Reasons[api.OverShare] == 0 {
		t.Errorf("the flooder must be refused for its share, but had %v", flooder.Reasons)
	}
}

// The memory tests use large writes, so that anything kept for each soon shows.
const (
	bulkyBytes    = 4 << 10
	bulkyOneShots = "{count: 300, payload_bytes: 4006, timeout: 15s, retry: none}"
	// cacheFill is enough of them to fill a validator's caches.
	cacheFill = 48 * mebibyte / bulkyBytes
)

func (r *rig) peakMemory(nodes ...int) (bytes int64) {
	for _, i := range nodes {
		bytes += r.Usage(i).PeakRSSBytes
	}
	return bytes
}

func TestSlowMinorityDoesNotSetThePace(t *testing.T) {
	const diskLimit = 2000
	usualDisk := cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: diskLimit * bulkyBytes / float64(mebibyte)}
	r := start(t, cluster.Options{Disk: usualDisk})
	r.offer(bulkyOneShots, 1.2*diskLimit)
	usual := r.awaitAcks(size(1, 10) * diskLimit)

	leader := r.leader()
	slow := r.except(leader)[:4]
	r.setDisks(cluster.Disk{Sync: 100 * usualDisk.Sync, MiBPerSecond: usualDisk.MiBPerSecond / 100}, slow...)
	r.awaitAcks(cacheFill)
	memory, writes := r.peakMemory(leader), size(2, 10)*cacheFill
	goodput := r.awaitAcks(writes)
	grown := r.peakMemory(leader) - memory

	t.Logf("the leader's memory grew by %d MiB over %d MiB of writes", grown/mebibyte, writes*bulkyBytes/mebibyte)
	if grown >= int64(writes)*bulkyBytes/2 {
		t.Error("the leader's memory grows with its slow followers' lag")
	}
	v := r.view()
	for _, i := range slow {
		if v.front()-v[i].LastPosition < uint64(writes) {
			t.Errorf("%s has kept up, so the majority waited for it:%v", r.Name(i), v)
		}
	}
	figure.RealAtLeast(t, "goodput over that without the fault", goodput/usual, 0.9)
	r.setDisks(fastDisk, r.all()...)
	r.audit()
}
