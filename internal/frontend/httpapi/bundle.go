package httpapi

import (
	"bytes"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
)

// bundle parses the member that makes a write the first of a bundle. It leaves the scanner at the value's end.
func (p *parser) bundle() (api.Bundle, *api.Error) {
	if p.token.Delim != '{' {
		isNull := p.token.Value.Null()
		if p.skip(); isNull {
			return api.Bundle{}, nil
		}
		return api.Bundle{}, malformed("bundle", "must be an object")
	}
	var (
		count                     uint64
		seed                      []byte
		hasCount, hasSeed, isZero bool
		cause                     *api.Error
	)
	for name := range p.members() {
		var problem string
		switch {
		case string(name) == "count" && !hasCount:
			hasCount, isZero = true, string(p.token.Value) == "0"
			count, _ = p.wholeNumber(api.MaxBundleWrites) // anything else reads as zero, which fails below
		case string(name) == "seed" && !hasSeed:
			if hasSeed, problem = true, "must be a string"; p.atString() {
				seed, problem = p.base64(p.token.String())
			}
		default:
			problem = "is not a field of a bundle, which has one count and one seed"
		}
		if cause == nil && problem != "" {
			cause = malformed("bundle."+clip(name), problem)
		}
		p.skip()
	}
	if cause != nil || isZero && bytes.Equal(seed, make([]byte, len(api.Seed{}))) { // as encoders that ignore omitzero write no bundle
		return api.Bundle{}, cause
	}
	place, cause := weirpb.ParseBundle(0, count, seed)
	return place.Bundle, cause
}
