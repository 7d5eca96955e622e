//go:build extras

package formats

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// The segments of the sample data folders are too small to have waypoints.
const waypointEntries = 20

var waypointOptions = logstore.Options{SegmentBytes: 16 << 10}

func waypointEntry(index uint64) *raftpb.Entry {
	return &raftpb.Entry{Index: new(index), Term: new(1 + index/4), Data: record.CommandData(bytes.Repeat([]byte{byte(index)}, 500))}
}

func openLog(t *testing.T, path string) (*logstore.Log, logstore.Recovery) {
	dir, err := disk.OpenDir(path)
	must(t, err)
	log, found, err := logstore.Open(dir, waypointOptions)
	must(t, err)
	t.Cleanup(func() { _, _ = log.Close(), dir.Close() })
	return log, found
}

func writeWaypoints(t *testing.T, set string) {
	log, _ := openLog(t, filepath.Join(set, "waypoints"))
	local := []byte("identity")
	for index := uint64(1); index <= waypointEntries; index++ {
		e := waypointEntry(index)
		must(t, log.Append([]*raftpb.Entry{e}, logstore.State{Term: e.GetTerm(), Local: local}))
		must(t, log.Sync())
		local = nil
	}
}

func TestSampleWaypointsAreStillRead(t *testing.T) {
	for _, set := range setsWith(t, "waypoints") {
		// A scan of the whole segment would not get past this hole in its second entry.
		path := copyOf(t, set, "waypoints")
		segment := filepath.Join(path, "log-segment-0000000000000001")
		data, err := os.ReadFile(segment)
		must(t, err)
		dataAt := bytes.Index(data, waypointEntry(2).Data)
		clear(data[dataAt-8 : dataAt])
		must(t, os.WriteFile(segment, data, 0o600))

		log, found := openLog(t, path)
		entries, err := log.Entries(3, waypointEntries+1, 1<<20)
		if err != nil || len(entries) != waypointEntries-2 || string(found.State.Local) != "identity" {
			t.Fatalf("%s: found %+v and %d entries: %v", set, found, len(entries), err)
		}
		for _, e := range entries {
			if want := waypointEntry(e.GetIndex()); e.GetTerm() != want.GetTerm() || !bytes.Equal(e.Data, want.Data) {
				t.Fatalf("%s: entry %d has changed", set, e.GetIndex())
			}
		}
	}
}
