package state

import (
	"slices"

	"github.com/weirlog/weir/api"
)

// Gateway is a copy of all that is registered about one gateway.
type Gateway struct {
	Name    string
	Number  uint32
	Retired uint32 // key versions up to this one sign no new writes
	Weight  float64
	// IDLimit, unless zero, is the highest UUIDv7 that may have been answered too_old.
	IDLimit api.ID
	// Spelling is zero until one is declared.
	Spelling api.StatedSpelling
	// SpelledAt is when, in Unix milliseconds.
	SpelledAt int64
	// Bundles says that it is allowed them.
	Bundles bool
	keys    []byte
}

// Brief is the little that each write needs to know of its gateway. It is zero for an unknown one.
type Brief struct {
	Weight            float32
	Versions, Retired uint16
}

// Versions is how many keys the gateway has had.
func (g *Gateway) Versions() uint32 { return uint32(len(g.keys) / api.KeyBytes) }

// Key returns the key of a version, or nil.
func (g *Gateway) Key(version uint32) *[api.KeyBytes]byte { return keyAmong(g.keys, version) }

func keyAmong(keys []byte, version uint32) *[api.KeyBytes]byte {
	if version == 0 || version > uint32(len(keys)/api.KeyBytes) {
		return nil
	}
	return (*[api.KeyBytes]byte)(keys[(version-1)*api.KeyBytes:])
}

// Public is the gateway as the API shows it.
func (g *Gateway) Public() api.Gateway {
	keys := slices.Collect(slices.Chunk(g.keys, api.KeyBytes))
	return api.Gateway{Name: g.Name, Weight: g.Weight, Keys: keys, Retired: g.Retired, Spelling: g.Spelling, Bundles: g.Bundles}
}
