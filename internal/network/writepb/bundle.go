package writepb

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	pf "github.com/weirlog/weir/internal/base/protofields"
)

const (
	// A Write and a Record both have this one.
	fieldBundle = 11

	bundleCount, bundleSeed, bundleIndex = 1, 2, 3

	// MaxBundleBytes is the most that AppendBundle adds.
	MaxBundleBytes = 28
)

// AppendBundle adds that field to a Write or a Record, unless the place is zero.
func AppendBundle(dst []byte, place api.BundlePlace) []byte {
	if place.Count == 0 {
		return dst
	}
	count, index := uint64(place.Count), uint64(place.Index)
	dst = pf.AppendLength(dst, fieldBundle, pf.SizeVarint(count)+pf.SizeBytes(len(place.Seed))+pf.SizeVarint(index))
	return pf.AppendVarint(pf.AppendBytes(pf.AppendVarint(dst, bundleCount, count), bundleSeed, place.Seed[:]), bundleIndex, index)
}

// ParseBundle reads a Bundle.
func ParseBundle(message []byte) (api.BundlePlace, *api.Error) {
	var index, count uint64
	var seed []byte
	f := pf.Scanner{Rest: message}
	for f.Next() {
		switch {
		case f.IsVarint(bundleCount):
			count = f.Varint
		case f.IsBytes(bundleSeed):
			seed = f.Bytes
		case f.IsVarint(bundleIndex):
			index = f.Varint
		}
	}
	if f.Broken {
		return api.BundlePlace{}, ErrNotProtobuf
	}
	return weirpb.ParseBundle(index, count, seed)
}

var errIndexInWrite = api.FieldErrorf(api.Malformed, "bundle.index", "must be zero in a write, since only a bundle's first has this field")

func parseBundleOfWrite(message []byte) (api.Bundle, *api.Error) {
	place, cause := ParseBundle(message)
	if place.Index != 0 {
		cause = errIndexInWrite
	}
	return place.Bundle, cause
}
