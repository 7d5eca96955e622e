package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// faults plays a scenario's faults, each on its own goroutine, so that a slow
// one delays no other.
type faults struct {
	bench   *run
	cluster *cluster.Cluster
	list    []*fault      // in the order in which their targets are chosen
	over    chan struct{} // closed when the load has ended
	done    chan struct{}

	mu      sync.Mutex
	draws   []int       // a seeded order of validators, from which followers are taken in turn
	busy    map[int]int // how many faults each validator is under
	removed map[int]bool
}

type fault struct {
	scenario.Fault
	seed         uint64
	nodes, edges []int
	copies       []cluster.DiskCopy
	chosen       chan struct{} // closed once nodes is known
	ended        chan struct{}
	event        *report.Event // nil unless it began
	err          error
}

// choiceTime is when a fault's targets are chosen: an old disk's when it is copied.
func (f *fault) choiceTime() time.Duration { return *cmp.Or(f.CopiedAt, &f.At) }

func newFaults(r *run) *faults {
	random := rand.New(rand.NewPCG(r.scenario.Seed, 0))
	p := &faults{
		bench: r, cluster: r.site.local, over: make(chan struct{}), done: make(chan struct{}),
		draws: random.Perm(cluster.MaxValidators), busy: map[int]int{}, removed: map[int]bool{},
	}
	for _, f := range r.scenario.Faults {
		p.list = append(p.list, &fault{Fault: f, seed: random.Uint64(), chosen: make(chan struct{}), ended: make(chan struct{})})
	}
	slices.SortStableFunc(p.list, func(a, b *fault) int { return cmp.Compare(a.choiceTime(), b.choiceTime()) })
	return p
}

func (p *faults) run(ctx context.Context) {
	defer close(p.done)
	var players sync.WaitGroup
	for i, f := range p.list {
		players.Go(func() {
			defer close(f.ended)
			if i > 0 {
				<-p.list[i-1].chosen
			}
			if f.err = p.play(ctx, f); f.err != nil && f.event != nil {
				f.event.Error = f.err.Error()
			}
		})
	}
	players.Wait()
}

// until waits for a time, and reports false if the load ends first.
func (p *faults) until(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - p.bench.now()):
		return true
	case <-p.over:
	case <-ctx.Done():
	}
	return false
}

func (p *faults) play(ctx context.Context, f *fault) (err error) {
	reached := p.until(ctx, f.choiceTime())
	if reached {
		err = p.aim(ctx, f)
		defer p.release(f.nodes)
	}
	close(f.chosen)
	if !reached || err != nil {
		return err
	}
	if f.Do == scenario.OldDisk {
		if err := p.copyDisks(f); err != nil {
			return err
		}
	}
	if !p.until(ctx, f.At) {
		return nil
	}

	f.event = &report.Event{Do: string(f.Do), Targets: p.targets(f), At: report.Seconds(p.bench.now())}
	defer func() { f.event.Until = report.Seconds(p.bench.now()) }()
	p.bench.say("       at %v: %s", f.At, f.event)
	undoEdges := p.applyToEdges(ctx, f)
	undo, err := p.apply(ctx, f)
	if err != nil || undo == nil {
		return err
	}
	if f.For > 0 {
		p.until(ctx, f.At+f.For)
	} else if f.Do != scenario.Restart {
		p.until(ctx, p.bench.scenario.Duration()+patience)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return errors.Join(undo(), undoEdges())
}

func (p *faults) targets(f *fault) []string {
	names := []string{}
	for _, i := range f.nodes {
		names = append(names, p.cluster.Name(i))
	}
	for _, i := range f.Proxies {
		names = append(names, fmt.Sprint("proxy", i))
	}
	return names
}

// aim settles which validators and edges a fault hits.
func (p *faults) aim(ctx context.Context, f *fault) (err error) {
	if f.Region != "" {
		if f.Nodes, f.edges, err = p.inRegion(ctx, f.Region); err != nil {
			return err
		}
	}
	f.nodes, err = p.choose(ctx, f.Nodes)
	return err
}

// choose turns roles into validators, and marks them busy.
func (p *faults) choose(ctx context.Context, wanted []scenario.Node) (nodes []int, err error) {
	leader := -1
	if slices.Contains(wanted, scenario.Leader) {
		if leader, err = p.cluster.Leader(ctx); err != nil {
			return nil, err
		}
	} else if slices.Contains(wanted, scenario.Follower) {
		// With no leader, every validator is a follower.
		brief, cancel := context.WithTimeout(ctx, answerTimeout)
		defer cancel()
		if found, err := p.cluster.Leader(brief); err == nil {
			leader = found
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	// Followers come last, so that they differ from the nodes that are named.
	for _, node := range slices.SortedStableFunc(slices.Values(wanted), followersLast) {
		switch {
		case node == scenario.Leader:
			nodes = append(nodes, leader)
		case node == scenario.Follower:
			nodes = append(nodes, p.drawFollower(append([]int{leader}, nodes...))...)
		case node == scenario.All:
			nodes = append(nodes, slices.DeleteFunc(slices.Clone(p.draws), p.absent)...)
		case p.absent(int(node) - 1):
			return nil, fmt.Errorf("validator %d is not in the cluster", node)
		default:
			nodes = append(nodes, int(node)-1)
		}
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)
	for _, i := range nodes {
		p.busy[i]++
	}
	return nodes, nil
}

func followersLast(a, b scenario.Node) int {
	switch {
	case (a == scenario.Follower) == (b == scenario.Follower):
		return 0
	case a == scenario.Follower:
		return 1
	}
	return -1
}

func (p *faults) absent(i int) bool { return i >= p.cluster.Size() || p.removed[i] }

// drawFollower returns the next validator in the seeded order, if any is left.
// It prefers one that is under no other fault.
func (p *faults) drawFollower(except []int) []int {
	eligible := func(i int) bool { return !p.absent(i) && !slices.Contains(except, i) }
	at := slices.IndexFunc(p.draws, func(i int) bool { return eligible(i) && p.busy[i] == 0 })
	if at < 0 {
		at = slices.IndexFunc(p.draws, eligible)
	}
	if at < 0 {
		return nil
	}
	drawn := p.draws[at]
	p.draws = append(slices.Delete(p.draws, at, at+1), drawn)
	return []int{drawn}
}

func (p *faults) release(nodes []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, i := range nodes {
		p.busy[i]--
	}
}

// due reports whether a fault that starts before a time is still to be played
// out. One with no end is played out once it has begun.
func (p *faults) due(before time.Duration) bool {
	now := p.bench.now()
	return slices.ContainsFunc(p.list, func(f *fault) bool {
		select {
		case <-f.ended:
			return f.At < before && now < f.At+f.For+settledAge
		default:
			return f.At < before && (f.For > 0 || now < f.At+settledAge)
		}
	})
}

// finish undoes the faults that are still in force.
func (p *faults) finish() {
	close(p.over)
	<-p.done
}

// events must follow finish.
func (p *faults) events() (events []report.Event) {
	for _, f := range p.list {
		if f.event != nil {
			events = append(events, *f.event)
		} else {
			p.bench.note("the fault %s at %v was not played", f.Do, f.At)
		}
	}
	slices.SortStableFunc(events, func(a, b report.Event) int { return cmp.Compare(a.At, b.At) })
	return events
}

// err must follow finish.
func (p *faults) err() (all error) {
	for _, f := range p.list {
		if f.err != nil {
			all = errors.Join(all, fmt.Errorf("the fault %s at %v: %w", f.Do, f.At, f.err))
		}
	}
	return all
}
