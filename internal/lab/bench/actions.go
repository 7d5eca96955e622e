package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/scenario"
)

const spareEvery = 250 * time.Millisecond

// apply makes a fault happen, and returns what undoes it, if anything does.
func (p *faults) apply(ctx context.Context, f *fault) (undo func() error, err error) {
	c, nodes := p.cluster, f.nodes
	restart := func() error { return c.Restart(nodes...) }
	switch f.Do {
	case scenario.Kill:
		return restart, c.Kill(nodes...)
	case scenario.PowerLoss:
		return restart, c.PowerLoss(f.seed, nodes...)
	case scenario.Wipe:
		return restart, c.Wipe(nodes...)
	case scenario.Restart:
		return restart, p.stop(ctx, nodes...)
	case scenario.RestartInTurn:
		return nil, p.restartInTurn(ctx, nodes)
	case scenario.OldDisk:
		return restart, each(f.copies, func(old cluster.DiskCopy) error { return c.RestoreDisk(old, f.InPlace) })
	case scenario.Corrupt:
		return restart, each(nodes, func(i int) error { return c.Corrupt(i, f.seed) })
	case scenario.Pause:
		return func() error { return c.Resume(ctx, nodes...) }, c.Pause(nodes...)
	case scenario.Withhold:
		return p.withhold(ctx, f), nil
	case scenario.Isolate:
		return func() error { return c.Rejoin(ctx, nodes) }, c.Isolate(ctx, nodes, f.OneWay)
	case scenario.SlowDisk:
		set := func(disk cluster.Disk) error {
			return each(nodes, func(i int) error { return c.SetDisk(ctx, i, disk) })
		}
		usual := p.bench.scenario.Cluster.Disk
		return func() error { return set(usual) }, set(f.Disk(usual))
	case scenario.Delay:
		set := func(roundTrip time.Duration) error {
			return each(nodes, func(i int) error { return c.SetRoundTrip(ctx, i, roundTrip) })
		}
		return func() error { return set(0) }, set(f.RoundTrip)
	case scenario.CapLinks:
		set := func(mbit float64) error { return each(nodes, func(i int) error { return c.CapLinks(ctx, i, mbit) }) }
		return func() error { return set(0) }, set(f.MbitPerSecond)
	case scenario.DiskFull:
		set := func(full bool) error { return each(nodes, func(i int) error { return c.DiskFull(ctx, i, full) }) }
		return func() error { return set(false) }, set(true)
	case scenario.KillProxy:
		return p.killProxies(ctx, f.Proxies)
	case scenario.MoveLeader:
		to := &api.Named{}
		if len(nodes) > 0 {
			to.Name = c.Name(nodes[0])
		}
		_, err := c.Admin(ctx, api.Command{MoveLeader: to})
		return nil, err
	case scenario.AddValidator:
		return nil, p.addValidator(ctx, f)
	case scenario.RemoveValidator:
		return nil, each(nodes, func(i int) error { return p.removeValidator(ctx, i) })
	}
	return nil, fmt.Errorf("no such fault: %q", f.Do)
}

func each[T any](items []T, do func(T) error) (err error) {
	for _, item := range items {
		err = errors.Join(err, do(item))
	}
	return err
}

func (p *faults) stop(ctx context.Context, nodes ...int) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return p.cluster.Stop(ctx, nodes...)
}

// restartInTurn goes on to the next validator once the last is current again, as an orchestrator does.
func (p *faults) restartInTurn(ctx context.Context, nodes []int) error {
	for _, i := range nodes {
		p.bench.say("       at %.1fs: restarting %s", p.bench.now().Seconds(), p.cluster.Name(i))
		if err := errors.Join(p.stop(ctx, i), p.cluster.Restart(i)); err != nil {
			return err
		}
		for !p.bench.site.validators.all()[i].passes(ctx, api.PathSpare) {
			if !p.until(ctx, p.bench.now()+spareEvery) {
				return fmt.Errorf("the load ended before %s was current again", p.cluster.Name(i))
			}
		}
	}
	return nil
}

func (p *faults) copyDisks(f *fault) error {
	return each(f.nodes, func(i int) error {
		old, err := p.cluster.CopyDisk(i)
		f.copies = append(f.copies, old)
		return err
	})
}

func (p *faults) killProxies(ctx context.Context, which []int) (undo func() error, err error) {
	proxies := p.bench.site.proxies
	for _, i := range which {
		if i >= len(proxies) {
			return nil, fmt.Errorf("this run has no proxy %d", i)
		}
		proxies[i].Kill()
	}
	return func() error { return each(which, func(i int) error { return proxies[i].Restart(ctx) }) }, nil
}

func (p *faults) addValidator(ctx context.Context, f *fault) error {
	added, err := p.cluster.AddValidator(ctx, false)
	if err != nil {
		return err
	}
	f.event.Targets = []string{p.cluster.Name(added)}
	// Another may have been added meanwhile, and the fleet keeps their order.
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := len(p.bench.site.validators.all()); i <= added && err == nil; i++ {
		err = p.bench.watch(i)
	}
	return err
}

func (p *faults) removeValidator(ctx context.Context, i int) error {
	p.mu.Lock()
	p.removed[i] = true
	p.mu.Unlock()
	if err := p.cluster.RemoveValidator(ctx, i); err != nil {
		return err
	}
	return p.stop(ctx, i)
}
