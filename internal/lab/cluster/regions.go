package cluster

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/lab/wan"
)

// Regions spreads the validators over places that are far apart. The zero value is one place.
type Regions struct {
	// Names, if set, is told to the cluster.
	Names []string
	// Of returns a validator's region.
	Of func(validator int) int
	// RoundTrips is added between validators, by their regions.
	RoundTrips [][]time.Duration
	// MbitPerSecond, if set, caps all that validators send from one region to another.
	MbitPerSecond float64
}

// RegionsInTurn deals the validators out to regions with no distance between them.
func RegionsInTurn(names ...string) Regions {
	return Regions{
		Names: names, Of: func(validator int) int { return validator % len(names) },
		RoundTrips: slices.Repeat([][]time.Duration{make([]time.Duration, len(names))}, len(names)),
	}
}

func (r *Regions) of(validator int) int {
	if r.Of == nil {
		return 0
	}
	return r.Of(validator)
}

func (r *Regions) nameOf(validator int) string {
	if len(r.Names) == 0 {
		return ""
	}
	return r.Names[r.of(validator)]
}

func (r *Regions) roundTrip(a, b *node) time.Duration {
	if a.region == b.region {
		return 0
	}
	return r.RoundTrips[a.region][b.region]
}

func (c *Cluster) layNetwork() {
	const bytesPerMegabit = 1e6 / 8
	c.network = wan.New(func() (validators []wan.Validator) {
		for _, i := range c.all() {
			n := c.node(i)
			validators = append(validators, wan.Validator{PID: n.program.PID(), Region: n.region, PeerPort: n.PeerPort})
		}
		return validators
	})
	if r := c.options.Regions; r.MbitPerSecond > 0 {
		c.cap = wan.NewCap(c.network, len(r.RoundTrips), r.MbitPerSecond*bytesPerMegabit)
	}
}

// CrossRegionBytes is as wan.Network.Crossed.
func (c *Cluster) CrossRegionBytes() (int64, error) { return c.network.Crossed() }
