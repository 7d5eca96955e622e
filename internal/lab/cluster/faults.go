package cluster

// The faults here live inside validators. The cluster keeps the set in force,
// and each validator learns its part by a request while it runs, when it
// resumes, or from its configuration file when it starts.

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/child"
)

// isolation cuts some validators off from the rest.
type isolation struct {
	inside []string // sorted
	oneWay bool
}

func (i isolation) mutes(from, to string) bool {
	fromInside := slices.Contains(i.inside, from)
	return fromInside != slices.Contains(i.inside, to) && (fromInside || !i.oneWay)
}

// Isolate lets the validators reach each other and clients, but no other
// validator. With oneWay they still hear the others. Isolations add up.
func (c *Cluster) Isolate(ctx context.Context, nodes []int, oneWay bool) error {
	return c.change(ctx, func() { c.isolations = append(c.isolations, isolation{c.names(nodes), oneWay}) })
}

// Rejoin undoes one Isolate of exactly these validators.
func (c *Cluster) Rejoin(ctx context.Context, nodes []int) error {
	return c.change(ctx, func() {
		names := c.names(nodes)
		if at := slices.IndexFunc(c.isolations, func(i isolation) bool { return slices.Equal(i.inside, names) }); at >= 0 {
			c.isolations = slices.Delete(c.isolations, at, at+1)
		}
	})
}

// Heal undoes every Isolate and MuteBulk.
func (c *Cluster) Heal(ctx context.Context) error {
	return c.change(ctx, func() {
		c.isolations = nil
		for _, n := range c.nodes {
			n.muteBulk = nil
		}
	})
}

// MuteBulk lets validator i's heartbeats reach these peers, but not its data.
func (c *Cluster) MuteBulk(ctx context.Context, i int, peers []int) error {
	return c.change(ctx, func() { c.nodes[i].muteBulk = c.names(peers) })
}

// SetDisk changes the speed of validator i's disk.
func (c *Cluster) SetDisk(ctx context.Context, i int, disk Disk) error {
	return c.change(ctx, func() { c.nodes[i].disk = disk })
}

// SetRoundTrip puts validator i so far from every other, or with zero brings it
// back. Between two such validators, the longer round trip holds.
func (c *Cluster) SetRoundTrip(ctx context.Context, i int, roundTrip time.Duration) error {
	return c.change(ctx, func() { c.nodes[i].roundTrip = roundTrip })
}

// CapLinks limits what validator i sends to all the others, and what it gets
// from them. Zero lifts the cap.
func (c *Cluster) CapLinks(ctx context.Context, i int, mbitPerSecond float64) error {
	return c.change(ctx, func() { c.nodes[i].mbitPerSecond = mbitPerSecond })
}

// DiskFull makes validator i's writes fail with ENOSPC, or work again.
func (c *Cluster) DiskFull(ctx context.Context, i int, full bool) error {
	return c.change(ctx, func() { c.nodes[i].diskFull = full })
}

// FailSyncs makes validator i's syncs fail, or work again.
func (c *Cluster) FailSyncs(ctx context.Context, i int, fail bool) error {
	return c.change(ctx, func() { c.nodes[i].failSyncs = fail })
}

// change edits the faults under c.mu, and returns once every running validator
// has its part.
func (c *Cluster) change(ctx context.Context, edit func()) error {
	if !c.options.Lab {
		return errNotLab
	}
	c.mu.Lock()
	edit()
	c.mu.Unlock()
	return c.tellAll(ctx)
}

func (c *Cluster) tellAll(ctx context.Context) error {
	return c.each(c.all(), func(n *node) error { return c.tell(ctx, n) })
}

func (c *Cluster) tell(ctx context.Context, n *node) error {
	if !c.options.Lab {
		return nil
	}
	return c.retry(ctx, "set the faults of "+n.Name, func(ctx context.Context) error {
		n.acting.Lock()
		defer n.acting.Unlock()
		c.mu.Lock()
		faults := c.labConfig(n).Faults()
		c.mu.Unlock()
		if n.program.State() != child.Running || reflect.DeepEqual(n.told, &faults) {
			return nil
		}
		n.told = nil // a request that fails may still have taken effect
		if err := c.call(ctx, n, api.PathLab, faults, new(api.CommandResult)); err != nil {
			return err
		}
		n.told = &faults
		return nil
	})
}

// labConfig is n's part of the faults. The caller holds c.mu.
func (c *Cluster) labConfig(n *node) *config.Lab {
	lab := &config.Lab{
		Disk: n.disk, DiskFull: n.diskFull, FailSyncs: n.failSyncs, MuteBulk: n.muteBulk,
		Delay: c.options.RoundTrip / 2, PeerDelays: map[string]time.Duration{}, MbitPerSecond: n.mbitPerSecond,
		Journal: n.journal(), SegmentBytes: c.options.SegmentBytes, IndexSpan: c.options.IndexSpan, OutboxTurn: c.options.OutboxTurn,
	}
	for _, peer := range c.nodes {
		if fault, apart := max(n.roundTrip, peer.roundTrip), c.options.Regions.roundTrip(n, peer); fault+apart > 0 && peer != n {
			lab.PeerDelays[peer.Name] = (cmp.Or(fault, c.options.RoundTrip) + apart) / 2
		}
		if slices.ContainsFunc(c.isolations, func(i isolation) bool { return i.mutes(n.Name, peer.Name) }) {
			lab.Mute = append(lab.Mute, peer.Name)
		}
	}
	return lab
}

// names returns the validators' names, sorted. The caller holds c.mu.
func (c *Cluster) names(nodes []int) []string {
	var names []string
	for _, i := range nodes {
		names = append(names, c.nodes[i].Name)
	}
	slices.Sort(names)
	return names
}
