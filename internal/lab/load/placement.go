package load

import "github.com/weirlog/weir/internal/lab/scenario"

// Part is one of several machines' shares of the senders.
type Part struct {
	Index int // from 0
	Of    int
}

// Whole is the Part that holds every sender.
var Whole = Part{Of: 1}

// Share is how many of some things this Part gets, when they are dealt out by turns.
func (p Part) Share(count int) int { return (count - p.Index + p.Of - 1) / p.Of }

// placement deals senders out to the regions, and then to the parts. Parts are in the regions by turns,
// and get only senders of their own, unless there are too few parts for that.
type placement struct {
	regions scenario.Regions
	part    Part
	dealt   []int // by region
	all     int
}

func newPlacement(regions scenario.Regions, part Part) *placement {
	return &placement{regions: regions, part: part, dealt: make([]int, regions.Count())}
}

// next places a sender of a group, which may name its region.
func (p *placement) next(named string) (region int, ours bool) {
	regions := p.regions.Count()
	region, part := p.all%regions, p.all%p.part.Of
	if named != "" {
		region = p.regions.Index(named)
	}
	if p.part.Of >= regions {
		partsThere := Part{region, regions}.Share(p.part.Of)
		part = region + p.dealt[region]%partsThere*regions
	}
	p.all++
	p.dealt[region]++
	return region, part == p.part.Index
}
