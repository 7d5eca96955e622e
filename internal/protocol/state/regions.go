package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// Lopsided takes the region of each voter. It returns a warning if the loss of one region would leave no majority.
func Lopsided(regions []string) (warning string) {
	counts := map[string]int{}
	for _, region := range regions {
		counts[region]++
	}
	for _, region := range regions {
		if region != "" && 2*counts[region] >= len(regions) {
			return fmt.Sprintf("With %d of %d voters in %s, the loss of that region stops all writes.", counts[region], len(regions), region)
		}
	}
	return ""
}

func validateRegion(field, region string) error {
	if region == "" {
		return nil
	}
	return validateName(field, region)
}

func validatePreference(regions []string) error {
	const field = "prefer_leader.regions"
	if len(regions) > maxMembers {
		return malformed(field, "must name at most %d regions", maxMembers)
	}
	for i, region := range regions {
		if err := validateName(field, region); err != nil {
			return err
		}
		if slices.Contains(regions[:i], region) {
			return malformed(field, "names %s twice", region)
		}
	}
	return nil
}

func setValidator(draft *wire.Cluster, r *api.SetValidator) (api.CommandResult, error) {
	m := draft.Roster.Member(r.Name)
	if m == nil {
		return reject("no validator is named %q", r.Name)
	}
	if m.Region = r.Region; r.Region == "" {
		return done("%s is in no region", r.Name)
	}
	return done("%s is in the region %s", r.Name, r.Region)
}

func preferLeader(draft *wire.Cluster, regions []string) (api.CommandResult, error) {
	for _, region := range regions {
		if !slices.ContainsFunc(draft.Roster.Members, func(m *wire.Member) bool { return m.Region == region && !m.Replica }) {
			return reject("no voter is in a region named %q; `weir validator set` gives each its region", region)
		}
	}
	if draft.Roster.Preferred = regions; len(regions) == 0 {
		return done("the leader is chosen by its round trip to a majority")
	}
	return done("the leader should be in %s", strings.Join(regions, ", or else in "))
}
