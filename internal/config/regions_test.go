package config

import "testing"

func TestRegionsMayNameARemovedPeerButNotAMistypedOne(t *testing.T) {
	peers := map[string]string{"v1": "a:1", "v2": "b:1"}
	for _, c := range []struct {
		regions map[string]string
		refused bool
	}{
		{nil, false},
		{map[string]string{"v1": "fra"}, false},
		{map[string]string{"v1": "fra", "v2": "ams", "v5": "ams"}, false},
		{map[string]string{"v1": "fra", "V2": "ams"}, true},
		{map[string]string{"fra": "v1", "ams": "v2"}, true},
	} {
		if err := CheckRegions(peers, c.regions); (err != nil) != c.refused {
			t.Errorf("%v got %v", c.regions, err)
		}
	}
}
