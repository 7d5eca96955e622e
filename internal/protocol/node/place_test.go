package node

import (
	"testing"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/marker"
)

func TestAFolderIsOutlivedByAnyRestoreThatItDoesNotDescendFrom(t *testing.T) {
	twiceRestored := &wire.Cluster{LogId: []byte("sixteen bytes id"), Epoch: 30, Recoveries: []*wire.Recovery{{Epoch: 20, FromEpoch: 1}, {Epoch: 30, FromEpoch: 20}}}
	log := historyOf(twiceRestored).Log
	for served, outlived := range map[marker.History]bool{
		{Log: log, Epoch: 1}:                   false,
		{Log: log, Epoch: 20, Restores: 1}:     false,
		{Log: log, Epoch: 30, Restores: 2}:     false,
		{Log: log, Epoch: 40, Restores: 3}:     true,
		{Log: log, Epoch: 40, Restores: 1}:     true, // of a backup from before both
		{Log: log + 2, Epoch: 40, Restores: 3}: false,
	} {
		n := &Node{options: Options{Marker: new(marker.Marker)}}
		if n.options.Marker.SetServed(served); n.outlivedByRestore(twiceRestored) != outlived {
			t.Errorf("after %+v, it is outlived: %v", served, !outlived)
		}
	}
}
