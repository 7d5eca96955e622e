package api

import "slices"

// SetValidator changes what the cluster knows of a listed validator.
type SetValidator struct {
	Name string `json:"name"`
	// Region names the validators that may all be lost together. Empty means none.
	Region string `json:"region"`
}

// PreferLeader lists the regions that should lead, best first. An empty list ends the preference.
type PreferLeader struct {
	Regions []string `json:"regions"`
}

// RegionStatus is one region that has voters.
type RegionStatus struct {
	Name   string `json:"name"`
	Voters int    `json:"voters"`
	// Current counts those of its voters that are.
	Current int `json:"current"`
	// Spare is true if commits would go on, were the whole region lost just now.
	Spare bool `json:"spare"`
}

// Spares reports whether, without the named validators, some current voter could lead a majority of current ones.
func (s *Status) Spares(names ...string) bool {
	left := slices.DeleteFunc(slices.Clone(s.Validators), func(v PeerStatus) bool { return !v.Voter || !v.Current || slices.Contains(names, v.Name) })
	return slices.ContainsFunc(left, func(leader PeerStatus) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(left), leader.CutOffFrom)) > s.Voters
	})
}

// CutOffFrom reports whether either of two voters says that their link does not work.
func (v PeerStatus) CutOffFrom(other PeerStatus) bool {
	return slices.Contains(v.NoLinkTo, other.Name) || slices.Contains(other.NoLinkTo, v.Name)
}

// SparesAny reports whether Spares holds for each validator by itself.
func (s *Status) SparesAny() bool {
	return s.Spares() && !slices.ContainsFunc(s.Validators, func(v PeerStatus) bool { return !s.Spares(v.Name) })
}

// InRegion names a region's validators.
func (s *Status) InRegion(region string) (names []string) {
	for _, v := range s.Validators {
		if v.Region == region {
			names = append(names, v.Name)
		}
	}
	return names
}
