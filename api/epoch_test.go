package api_test

import (
	"math"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestKeptSince(t *testing.T) {
	// Release 0.1.0 began epoch 20, and left no record. Epoch 40 dropped some of what 30 had kept.
	info := api.Info{Epoch: 50, Recoveries: []api.Recovery{
		{Epoch: 10, FromEpoch: 1, KeptThrough: 5},
		{Epoch: 30, FromEpoch: 20, KeptThrough: 100},
		{Epoch: 40, FromEpoch: 30, KeptThrough: 90},
		{Epoch: 50, FromEpoch: 40, KeptThrough: 200},
	}}
	for _, c := range []struct {
		since, want uint64
		known       bool
	}{
		{50, math.MaxUint64, true}, {40, 200, true}, {30, 90, true}, {20, 90, true},
		{10, 0, false}, {1, 0, false}, {45, 0, false}, {60, 0, false},
	} {
		if got, known := info.KeptSince(c.since); got != c.want || known != c.known {
			t.Errorf("since epoch %d: got %d, %t; want %d, %t", c.since, got, known, c.want, c.known)
		}
	}
}

func TestGrownSince(t *testing.T) {
	info := api.Info{Epoch: 4, Recoveries: []api.Recovery{{Epoch: 2, FromEpoch: 1}, {Epoch: 3, FromEpoch: 2, Lossless: true}, {Epoch: 4, FromEpoch: 3}}}
	for epoch, want := range map[uint64]bool{1: true, 2: true, 3: false, 4: false} {
		if got := info.GrownSince(epoch); got != want {
			t.Errorf("since epoch %d it says %v", epoch, got)
		}
	}
}
