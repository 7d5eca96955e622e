package state

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
)

func nthKey(n int) []byte {
	key := sha256.Sum256(fmt.Append(nil, n))
	return key[:]
}

// registryOf gives gateway gN the Nth key, and some gateways a second.
func registryOf(count int, second map[int][]byte) *Gateways {
	var gateways []Gateway
	for n := 1; n <= count; n++ {
		gateways = append(gateways, Gateway{Name: fmt.Sprint("g", n), Number: uint32(n), keys: append(nthKey(n), second[n]...)})
	}
	t := &Gateways{}
	t.put(1, gateways...)
	return t
}

func TestMatchFindsNamesAndTwoHoldersOfEachKey(t *testing.T) {
	const last = 2*pageGateways + 1
	registry := registryOf(last, map[int][]byte{5000: nthKey(7), 6000: nthKey(7)})
	almost := nthKey(9)
	almost[api.KeyBytes-1]++
	found, err := registry.Match(&api.GatewayMatch{Names: []string{"g8", "g7", "nobody"}, Keys: [][]byte{nthKey(last), nthKey(7), almost}})
	var names []string
	for _, g := range found {
		names = append(names, g.Name)
	}
	if want := []string{"g7", "g8", "g5000", fmt.Sprint("g", last)}; err != nil || !slices.Equal(names, want) {
		t.Errorf("got %q, %v; want %q", names, err, want)
	}
	for _, bad := range []api.GatewayMatch{{Keys: [][]byte{{1}}}, {Names: make([]string, api.MaxNewGateways+1)}} {
		if _, err := registry.Match(&bad); err == nil {
			t.Errorf("%d names and the keys %v passed", len(bad.Names), bad.Keys)
		}
	}
}

func BenchmarkMatchAmongAMillionGateways(b *testing.B) {
	registry, match := registryOf(1_000_000, nil), &api.GatewayMatch{Names: []string{"new"}, Keys: [][]byte{nthKey(0)}}
	for b.Loop() {
		if found, err := registry.Match(match); len(found) > 0 || err != nil {
			b.Fatal(found, err)
		}
	}
}
