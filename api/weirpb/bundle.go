package weirpb

import "github.com/weirlog/weir/api"

// FromBundle converts an api.BundlePlace, and gives nil for a zero one.
func FromBundle(place api.BundlePlace) *Bundle {
	if place.Count == 0 {
		return nil
	}
	seed := place.Seed
	return &Bundle{Index: uint32(place.Index), Count: uint32(place.Count), Seed: seed[:]}
}

// ParseBundle checks and converts the fields of a Bundle.
func ParseBundle(index, count uint64, seed []byte) (api.BundlePlace, *api.Error) {
	switch {
	case count == 0 || count > api.MaxBundleWrites:
		return api.BundlePlace{}, api.FieldErrorf(api.Malformed, "bundle.count", "must be from 1 to %d", api.MaxBundleWrites)
	case index >= count:
		return api.BundlePlace{}, api.FieldErrorf(api.Malformed, "bundle.index", "must be less than the count")
	case len(seed) != len(api.Seed{}):
		return api.BundlePlace{}, api.FieldErrorf(api.Malformed, "bundle.seed", "must be %d bytes, not %d", len(api.Seed{}), len(seed))
	}
	return api.BundlePlace{Index: uint16(index), Bundle: api.Bundle{Count: uint16(count), Seed: api.Seed(seed)}}, nil
}
