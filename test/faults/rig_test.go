//go:build extras

package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/figure"
)

const (
	// patience is the promised time for a backlog to drain, and bounds every wait
	// for which nothing shorter is promised.
	patience   = time.Minute
	pollPeriod = 20 * time.Millisecond

	// capacity is about how many writes of the usual size slowDisk takes in a second.
	capacity = 1000
	normal   = 0.6 * capacity
	rush     = 2.25 * capacity
)

var (
	slowDisk = cluster.Disk{Sync: 10 * time.Millisecond, MiBPerSecond: 0.5}
	fastDisk = cluster.Disk{Sync: time.Millisecond}
	hungDisk = cluster.Disk{Sync: time.Hour}
)

// rig is a cluster under test, with a record of all that its clients were told.
// Unless a method says otherwise, only the test's own goroutine may call it.
type rig struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context

	violations check.Violations
	pen        *pen
	traffic    *traffic // nil until offer
}

// lab fills in nine validators on slow disks.
func lab(o cluster.Options) cluster.Options {
	o.Lab, o.Signatures = true, api.Synthetic
	o.Validators, o.Disk = cmp.Or(o.Validators, 9), cmp.Or(o.Disk, slowDisk)
	return o
}

// start makes the test parallel, and gives it a cluster.
func start(t *testing.T, o cluster.Options) *rig {
	t.Helper()
	t.Parallel()
	return newRig(t, clustertest.Start(t, lab(o)))
}

func newRig(t *testing.T, c *cluster.Cluster) *rig {
	t.Helper()
	r := &rig{Cluster: c, t: t, ctx: t.Context()}
	r.pen = newPen(r)
	r.awaitWhole()
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// except lists the validators other than some.
func (r *rig) except(left ...int) (nodes []int) {
	for i := range r.Size() {
		if !slices.Contains(left, i) {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

func (r *rig) all() []int { return r.except() }

// atOnce changes several validators together. One by one on a busy host, the
// first would have a fault of its own for long enough to act on it.
func (r *rig) atOnce(nodes []int, change func(node int) error) {
	r.t.Helper()
	var changes errgroup.Group
	for _, i := range nodes {
		changes.Go(func() error { return change(i) })
	}
	r.must(changes.Wait())
}

func (r *rig) setDisks(disk cluster.Disk, nodes ...int) {
	r.t.Helper()
	r.atOnce(nodes, func(i int) error { return r.SetDisk(r.ctx, i, disk) })
}

func (r *rig) fillDisks(full bool, nodes ...int) {
	r.t.Helper()
	r.atOnce(nodes, func(i int) error { return r.DiskFull(r.ctx, i, full) })
}

// view holds each validator's status: the zero value for one that gave none.
type view []api.Status

func (r *rig) view() view {
	v := make(view, r.Size())
	var askers sync.WaitGroup
	for i := range v {
		if r.Running(i) {
			askers.Go(func() { v[i], _ = r.Status(r.ctx, i) })
		}
	}
	askers.Wait()
	return v
}

// leader is the validator that leads the highest term, or -1.
func (v view) leader() int {
	term := v.term()
	return slices.IndexFunc(v, func(s api.Status) bool { return s.Phase == api.PhaseLeader && s.Term == term })
}

func (v view) term() (highest uint64) {
	for i := range v {
		highest = max(highest, v[i].Term)
	}
	return highest
}

// front is the newest position that any validator has applied.
func (v view) front() (position uint64) {
	for i := range v {
		position = max(position, v[i].LastPosition)
	}
	return position
}

func (v view) String() string {
	var text strings.Builder
	for i, s := range v {
		fmt.Fprintf(&text, "\n  v%d: %s, term %d, leader %q, ready %t, position %d, backlog %d, unresolved %d, credit %d, sync %.0f ms. %s",
			i+1, cmp.Or(s.Phase, "silent"), s.Term, s.Leader, s.Ready, s.LastPosition,
			s.Ingress.Backlog, s.Ingress.Unresolved, s.Ingress.CreditBytes, s.Storage.SyncDelayMS, s.Waiting)
	}
	return text.String()
}

// awaitBy returns the first view that satisfies done, and fails the test if one
// that was asked for after the deadline still does not.
func (r *rig) awaitBy(deadline time.Time, what string, done func(view) bool) view {
	r.t.Helper()
	for {
		late := time.Now().After(deadline)
		v := r.view()
		if done(v) {
			return v
		}
		if late {
			r.t.Fatalf("waited too long for %s:%v", what, v)
		}
		time.Sleep(pollPeriod)
	}
}

func (r *rig) await(what string, done func(view) bool) view {
	r.t.Helper()
	return r.awaitBy(time.Now().Add(patience), what, done)
}

// hold fails the test if objection finds anything wrong during a span of time.
func (r *rig) hold(span time.Duration, objection func(view) error) {
	r.t.Helper()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(pollPeriod) {
		v := r.view()
		if err := objection(v); err != nil {
			r.t.Fatalf("%v:%v", err, v)
		}
	}
}

// wantNoElectionSince is a figure, because a host that stalls a leader rightly causes one.
func (r *rig) wantNoElectionSince(term uint64) {
	r.t.Helper()
	figure.RealAtMost(r.t, "needless elections", r.view().term()-term, 0)
}

func (r *rig) leader() int {
	r.t.Helper()
	return r.await("a leader", func(v view) bool { return v.leader() >= 0 && v[v.leader()].Ready }).leader()
}

// moveLeader asks the leader, as often as it takes, to hand over to a validator.
func (r *rig) moveLeader(to int) {
	r.t.Helper()
	var askedAt time.Time
	r.await(r.Name(to)+" to lead", func(v view) bool {
		if from := v.leader(); from >= 0 && from != to && time.Since(askedAt) > time.Second && r.askToHandOver(from, to) {
			askedAt = time.Now()
		}
		return v.leader() == to && v[to].Ready
	})
}

func (r *rig) askToHandOver(from, to int) (agreed bool) {
	command := api.Command{MoveLeader: &api.Named{Name: r.Name(to)}}
	ticket := api.TicketIn(r.call(r.ctx, from, api.PathAdmin, command, new(api.CommandResult)))
	return r.call(r.ctx, from, api.PathAdmin+"?ticket="+ticket, command, new(api.CommandResult)) == nil
}

// whole reports whether every validator takes writes, and is a current voter.
func (v view) whole() bool {
	if v.leader() < 0 || slices.ContainsFunc(v, func(s api.Status) bool { return !s.Ready }) {
		return false
	}
	return !slices.ContainsFunc(v[v.leader()].Validators, func(p api.PeerStatus) bool { return !p.Voter || !p.Current })
}

func (r *rig) awaitWhole() view {
	r.t.Helper()
	return r.await("every validator to be a current voter", view.whole)
}

// drained reports whether nothing is counted against any credit or ceiling.
func (v view) drained() bool {
	return !slices.ContainsFunc(v, func(s api.Status) bool {
		in := &s.Ingress
		counted := in.Backlog != 0 || in.BacklogBytes != 0 || in.Unresolved != 0 || s.Flow.Backlog != 0 || s.Flow.BacklogBytes != 0
		return counted || in.CreditBytes <= 0 || s.Storage.UncommittedWrites != 0
	})
}

// audit ends a test whose faults have been undone. The cluster must come to rest
// whole, take a write through each validator, and serve from each one the same
// log, which must agree with every answer that any gateway got.
func (r *rig) audit() {
	r.t.Helper()
	logs := []*check.Log{r.pen.log}
	deadline := time.Now().Add(patience)
	if r.traffic != nil {
		r.traffic.stop()
		logs = append(logs, r.traffic.log)
	}
	rest := r.awaitBy(deadline, "the cluster to be whole, with no backlog", func(v view) bool { return v.whole() && v.drained() })
	var peaks int64
	for i, s := range rest {
		peaks += s.Ingress.BacklogPeak
		if s.Ingress.Forwarded > s.Ingress.Accepted {
			r.t.Errorf("%s accepted %d writes, and sent the leader %d", r.Name(i), s.Ingress.Accepted, s.Ingress.Forwarded)
		}
	}
	if bound := rest[0].Bound.MaxBacklog; peaks > bound {
		r.t.Errorf("the validators' highest backlogs add up to %d, and the bound is %d", peaks, bound)
	}

	var last uint64
	for i := range r.Size() {
		last = r.commit(i, r.pen.write())
	}
	failures := make([]error, r.Size())
	var readers sync.WaitGroup
	for i := range r.Size() {
		readers.Go(func() { failures[i] = r.readInto(logs, i, last) })
	}
	readers.Wait()
	r.must(errors.Join(failures...))
	for _, log := range logs {
		log.Finish()
	}
	for _, violation := range r.violations.List() {
		r.t.Error(violation)
	}
}

// readInto shows the checkers one validator's log. Any goroutine may call it.
func (r *rig) readInto(logs []*check.Log, node int, last uint64) error {
	var readers []*check.Reader
	for _, log := range logs {
		readers = append(readers, log.Reader(r.Name(node), 1))
	}
	err := r.scan(node, last, func(record *api.Record) {
		for _, reader := range readers {
			reader.Visit(record)
		}
	})
	if err == nil {
		for _, reader := range readers {
			reader.Flush()
		}
	}
	return err
}
