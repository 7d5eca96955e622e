//go:build extras

package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/figure"
)

// Late retries ask for several times what the leader's disk can read. When they
// held credit, they took it all, and kept it long after the load had stopped.
func TestLateRetriesSlowOnlyThemselves(t *testing.T) {
	const (
		rate      = normal / 2
		resenders = "{count: 300, payload_bytes: 410, timeout: 15s, retry: hint, resend: {fraction: 0.5, after: 4s}}"
		span      = 6 * time.Second
	)
	r := start(t, cluster.Options{Validators: 3, IndexSpan: 512})
	r.offer(resenders, rate)
	// A history this short would otherwise stay in memory.
	stayCold := func(view) error {
		if err := r.DropCaches(r.all()...); err != nil {
			return fmt.Errorf("drop the page caches: %w", err)
		}
		return nil
	}
	r.hold(span, stayCold)
	before, began := r.view(), time.Now()
	r.hold(span, stayCold)
	after, took := r.view(), time.Since(began)

	figure.RealAtLeast(t, "new writes committed each second", float64(after.front()-before.front())/took.Seconds(), 0.9*rate)
	var answered, refused uint64
	for i := range after {
		answered += after[i].Ingress.Duplicates - before[i].Ingress.Duplicates
		refused += after[i].Ingress.Failed[api.LookupsBusy]
	}
	if answered == 0 || refused == 0 {
		t.Errorf("%d retries were answered and %d refused, want some of each", answered, refused)
	}

	r.traffic.generator.EndPhase(0)
	ended := time.Now()
	r.await("the backlog to drain", func(v view) bool {
		r.must(stayCold(v))
		return v.drained()
	})
	figure.RealAtMost(t, "time to drain", time.Since(ended), 5*time.Second)
	r.audit()
}
