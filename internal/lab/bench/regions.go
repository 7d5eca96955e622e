package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// preferFirstRegion gives the lead to a validator of the first region.
func (r *run) preferFirstRegion(ctx context.Context) (err error) {
	c, regions := r.site.local, r.scenario.Cluster.Regions
	if len(regions) < 2 {
		return nil
	}
	moved := await(ctx, patience, func() bool {
		var leader int
		if leader, err = c.Leader(ctx); err != nil || regions.Of(leader) == 0 {
			return true
		}
		_, err = c.Admin(ctx, api.Command{MoveLeader: &api.Named{Name: c.Name(0)}})
		return false
	})
	if !moved || err != nil {
		return fmt.Errorf("move the lead to the region %s: %w", regions[0].Name, cmp.Or(err, context.DeadlineExceeded))
	}
	return c.WaitReady(ctx)
}

// countCrossings returns the bytes that validators send between regions until the load is done, if it can tell.
func (r *run) countCrossings(ctx context.Context, done <-chan struct{}) *int64 {
	const every = 500 * time.Millisecond
	if r.site.local == nil || len(r.scenario.Cluster.Regions) < 2 || !pause.For(ctx, -r.now()) {
		return nil
	}
	before, err := r.site.local.CrossRegionBytes()
	after := before
	for ended := false; !ended && err == nil; after, err = r.site.local.CrossRegionBytes() {
		select {
		case <-done:
			ended = true
		case <-time.After(every):
		}
	}
	if err != nil {
		return nil
	}
	return new(after - before)
}

// inRegion lists the validators and the edges of the region that a fault names.
func (p *faults) inRegion(ctx context.Context, name string) (nodes []scenario.Node, edges []int, err error) {
	regions := p.bench.scenario.Cluster.Regions
	region := regions.Index(name)
	if name == scenario.LeaderRegion {
		leader, err := p.cluster.Leader(ctx)
		if err != nil {
			return nil, nil, err
		}
		region = regions.Of(leader)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.cluster.Size() {
		if p.bench.scenario.Cluster.RegionOf(i) == region && !p.absent(i) {
			nodes = append(nodes, scenario.Node(i+1))
		}
	}
	for i := region; i < len(p.bench.site.edges); i += len(regions) {
		edges = append(edges, i)
	}
	return nodes, edges, nil
}

// stopping lists the faults that end a validator's process for a time.
var stopping = []scenario.Action{scenario.Kill, scenario.PowerLoss, scenario.Wipe, scenario.Restart, scenario.OldDisk, scenario.Corrupt}

// applyToEdges lets a region's edges share its fault, and returns what undoes that. They have no disk,
// and reach only their own region's validators, so the other faults leave them as they are.
func (p *faults) applyToEdges(ctx context.Context, f *fault) (undo func() error) {
	edges := p.bench.site.edges
	for _, i := range f.edges {
		if f.Do == scenario.Pause {
			edges[i].Pause()
		} else if slices.Contains(stopping, f.Do) {
			edges[i].Kill()
		}
	}
	return func() error {
		return each(f.edges, func(i int) error {
			if f.Do == scenario.Pause {
				edges[i].Resume()
			} else if slices.Contains(stopping, f.Do) {
				return edges[i].Restart(ctx)
			}
			return nil
		})
	}
}
