package state

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/weirlog/weir/api"
)

// holdersShown lets a caller find a holder of a key other than the gateway that it has in mind.
const holdersShown = 2

// Match answers an api.GatewayMatch, in the order of registration. Any goroutine
// may call it. It passes over the keys in memory, which takes milliseconds, where
// an index of them would take every validator's memory and start-up time.
func (t *Gateways) Match(match *api.GatewayMatch) ([]api.Gateway, error) {
	if len(match.Names) > api.MaxNewGateways {
		return nil, malformed("names", "may be at most %d", api.MaxNewGateways)
	}
	wanted, err := newWantedKeys(match.Keys)
	if err != nil {
		return nil, err
	}
	found := map[uint32]api.Gateway{}
	for _, name := range match.Names {
		if g := t.ByName(name); g != nil {
			found[g.Number] = g.Public()
		}
	}
	if len(wanted.left) > 0 {
		for _, page := range t.View().pages {
			page.match(wanted, found)
		}
	}
	gateways := make([]api.Gateway, 0, len(found))
	for _, number := range slices.Sorted(maps.Keys(found)) {
		gateways = append(gateways, found[number])
	}
	return gateways, nil
}

func (p *Page) match(wanted *wantedKeys, found map[uint32]api.Gateway) {
	for at := range p.count() {
		for keys := p.keysOf(at); len(keys) > 0; keys = keys[api.KeyBytes:] {
			if wanted.take((*[api.KeyBytes]byte)(keys)) {
				g := p.gateway(at)
				found[g.Number] = g.Public()
			}
		}
	}
}

// wantedKeys counts how many more holders of each key to show. Its first two bytes
// rule out nearly every other key without hashing it.
type wantedKeys struct {
	starts [1 << 16]bool
	left   map[[api.KeyBytes]byte]int
}

func newWantedKeys(keys [][]byte) (*wantedKeys, error) {
	if len(keys) > api.MaxNewGateways {
		return nil, malformed("keys", "may be at most %d", api.MaxNewGateways)
	}
	w := &wantedKeys{left: make(map[[api.KeyBytes]byte]int, len(keys))}
	for _, key := range keys {
		if len(key) != api.KeyBytes {
			return nil, malformed("keys", "must each be %d bytes, not %d", api.KeyBytes, len(key))
		}
		w.starts[binary.BigEndian.Uint16(key)], w.left[[api.KeyBytes]byte(key)] = true, holdersShown
	}
	return w, nil
}

func (w *wantedKeys) take(key *[api.KeyBytes]byte) bool {
	if !w.starts[binary.BigEndian.Uint16(key[:])] || w.left[*key] == 0 {
		return false
	}
	w.left[*key]--
	return true
}
