package node

import (
	"maps"
	"slices"

	"github.com/weirlog/weir/api"
)

// describeRegions goes by the validators of a status.
func describeRegions(s *api.Status) (regions []api.RegionStatus) {
	byName := map[string]api.RegionStatus{}
	for _, v := range s.Validators {
		if v.Region == "" || v.Replica {
			continue
		}
		region := byName[v.Region]
		if region.Voters++; v.Voter && v.Current {
			region.Current++
		}
		byName[v.Region] = region
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		region := byName[name]
		region.Name, region.Spare = name, s.Spares(s.InRegion(name)...)
		regions = append(regions, region)
	}
	return regions
}
