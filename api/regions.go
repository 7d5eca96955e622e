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

// Spares reports whether the voters that are current would be a majority without the named validators.
func (s *Status) Spares(names ...string) bool {
	left := 0
	for _, v := range s.Validators {
		if v.Voter && v.Current && !slices.Contains(names, v.Name) {
			left++
		}
	}
	return 2*left > s.Voters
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
