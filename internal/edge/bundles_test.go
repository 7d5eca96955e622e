package edge

import (
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/submit"
	"github.com/weirlog/weir/internal/network/writepb"
)

func TestNoStepEndsInsideABundle(t *testing.T) {
	for name, c := range map[string]struct {
		bundles      []int
		payload      int
		firstAtMost  int
		wantedCounts []int
	}{
		"a sample":                        {[]int{10, 10, 10}, 0, sampleWrites, []int{10, 20}},
		"a sample within the first":       {[]int{40, 10}, 0, sampleWrites, []int{40, 10}},
		"a sample of the only one":        {[]int{40}, 0, sampleWrites, []int{40}},
		"a request that grows too large":  {slices.Repeat([]int{200}, 19), 1000, 3800, []int{1800, 2000}},
		"a bundle that no request can be": {[]int{32}, 200 << 10, 32, []int{16, 16}},
	} {
		b := submit.New(api.MaxRequestWrites)
		for _, count := range c.bundles {
			for range count {
				*b.Add() = api.Write{Gateway: "a-gateway-with-a-rather-long-name", ID: api.ID{1}, Payload: make([]byte, c.payload)}
			}
			api.NewSigner(api.Synthetic, [api.KeyBytes]byte{}).SignBundle(api.LogID{}, api.Seed{1}, b.Writes[len(b.Writes)-count:])
		}
		var counts []int
		for m := inSteps(b, 0, c.firstAtMost); m != nil; m = m.shares[0].then {
			var first api.Write
			encoded, _ := writepb.NextWrite(*m.encoded)
			if cause := writepb.ParseWrite(encoded, &first); cause != nil || first.Bundle != b.Writes[m.shares[0].first].Bundle {
				t.Errorf("%s: a step begins with the bundle %+v: %v", name, first.Bundle, cause)
			}
			counts = append(counts, m.writes)
		}
		if !slices.Equal(counts, c.wantedCounts) {
			t.Errorf("%s: the steps have %v writes, want %v", name, counts, c.wantedCounts)
		}
	}
}
