package scenario

import (
	"maps"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

// LeaderRegion names, in a fault, the region that leads when the fault begins.
const LeaderRegion = "leader"

// Region is a place with some of the validators.
type Region struct {
	Name       string
	Validators int
}

// Regions is in the order in which the validators are numbered.
type Regions []Region

// UnmarshalYAML reads {NAME: COUNT, ...}, and keeps its order.
func (r *Regions) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.MappingNode {
		return lineError(node, "regions must give each name a count of validators, as in {home: 3, far: 2}")
	}
	for pair := range slices.Chunk(node.Content, 2) {
		region := Region{Name: pair[0].Value}
		if config.DecodeNode(pair[1], &region.Validators) != nil {
			return lineError(pair[1], "the region %q must have a count of validators", region.Name)
		}
		*r = append(*r, region)
	}
	return nil
}

// Count is 1 for a cluster that names no region.
func (r Regions) Count() int { return max(len(r), 1) }

// Names lists the regions.
func (r Regions) Names() (names []string) {
	for _, region := range r {
		names = append(names, region.Name)
	}
	return names
}

// Index returns -1 for a name that is no region's.
func (r Regions) Index(name string) int { return slices.Index(r.Names(), name) }

// Of returns the region of a validator, numbered from 0. One that is added later is in the first.
func (r Regions) Of(validator int) int {
	for i, region := range r {
		if validator -= region.Validators; validator < 0 {
			return i
		}
	}
	return 0
}

// Validators counts those of all regions.
func (r Regions) Validators() (total int) {
	for _, region := range r {
		total += region.Validators
	}
	return total
}

// RegionOf is Regions.Of, but deals the replicas, which follow the validators, out to the regions in turn.
func (c *Cluster) RegionOf(member int) int {
	if replica := member - c.Validators; replica >= 0 && replica < c.Replicas {
		return replica % c.Regions.Count()
	}
	return c.Regions.Of(member)
}

// RoundTrips returns the round trip between each two regions.
func (c *Cluster) RoundTrips() [][]time.Duration {
	table := make([][]time.Duration, len(c.Regions))
	for i, a := range c.Regions {
		for _, b := range c.Regions {
			table[i] = append(table[i], max(c.RegionRoundTrips[a.Name+"-"+b.Name], c.RegionRoundTrips[b.Name+"-"+a.Name]))
		}
	}
	return table
}

func (c *Cluster) validateRegions(p place) {
	list := p.key("regions")
	for i, region := range c.Regions {
		list.require(api.ValidName(region.Name) && !strings.Contains(region.Name, "-") && region.Name != LeaderRegion,
			"cannot have the name %q; use letters, digits, dots or underscores, and not %q", region.Name, LeaderRegion)
		list.require(c.Regions.Index(region.Name) == i, "names %q twice", region.Name)
		within(list.key(region.Name), region.Validators, 1, maxValidators)
	}
	if total := c.Regions.Validators(); len(c.Regions) > 0 {
		p.key("validators").require(!p.key("validators").given || c.Validators == total, "is %d, but the regions have %d", c.Validators, total)
		c.Validators = total
	}
	trips := p.key("region_round_trips")
	for _, pair := range slices.Sorted(maps.Keys(c.RegionRoundTrips)) {
		a, b, _ := strings.Cut(pair, "-")
		trips.require(a != b && c.Regions.Index(a) >= 0 && c.Regions.Index(b) >= 0, "names %q, which is not two of the regions %v with a hyphen between", pair, c.Regions.Names())
		_, reversed := c.RegionRoundTrips[b+"-"+a]
		trips.require(!reversed || a >= b, "has both %s and %s-%s", pair, b, a)
		notNegative(trips.key(pair), c.RegionRoundTrips[pair])
	}
	notNegative(p.key("region_mbit_per_s"), c.RegionMbitPerSecond)
	p.key("region_mbit_per_s").require(c.RegionMbitPerSecond == 0 || len(c.Regions) > 1, "needs two regions or more")
}

// validateRegion checks a key that names a region, or one of some other things.
func (c *Cluster) validateRegion(p place, name string, others ...string) {
	if name == "" {
		return
	}
	if p.require(len(c.Regions) > 0, "needs cluster.regions"); len(c.Regions) > 0 {
		oneOf(p, name, append(c.Regions.Names(), others...)...)
	}
}
