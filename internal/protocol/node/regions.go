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

// unlinkedVoters is this validator's api.PeerStatus.NoLinkTo.
func (n *Node) unlinkedVoters() (names []string) {
	now := n.options.Now()
	for _, m := range n.peers.Roster().GetMembers() {
		p := n.peers.Named(m.Name)
		if linked := n.peers.Reachable(now, p) && p.Pulse.Trusts; !linked && m.Voter != 0 && m.Name != n.options.Name {
			names = append(names, m.Name)
		}
	}
	return names
}
