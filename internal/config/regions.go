package config

import (
	"fmt"
	"maps"
	"slices"
)

// CheckRegions is for founding or restoring a log, which alone read the regions. A name that is no peer
// is left from a removal, unless some peer has no region, for then it may be that peer's, mistyped.
func CheckRegions(peers, regions map[string]string) error {
	stranger, without := firstMissing(regions, peers), firstMissing(peers, regions)
	if stranger != "" && without != "" {
		return fmt.Errorf("the configuration's regions list %q, which is not one of the peers, and not %q, which is; write each validator's name, and then its region", stranger, without)
	}
	return nil
}

func firstMissing(names, from map[string]string) string {
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if _, ok := from[name]; !ok {
			return name
		}
	}
	return ""
}
