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

// sparseData has a lone byte with more than a sector of zeros on each side.
var sparseData = record.CommandData(append(append(make([]byte, 1500), '!'), make([]byte, 1500)...))

// writePrefaces saves a log as a power cut leaves it, with no proof that its one append was synced.
func writePrefaces(t *testing.T, set string) {
	written := t.TempDir()
	log, _ := openLog(t, written)
	must(t, log.Append([]*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: sparseData}}, logstore.State{Term: 1}))
	must(t, log.Sync())
	must(t, os.CopyFS(filepath.Join(set, "prefaces"), os.DirFS(written)))
	must(t, os.Remove(filepath.Join(set, "prefaces", disk.LockName)))
}

func TestSamplePrefacesStillRestoreASparseSector(t *testing.T) {
	for _, set := range setsWith(t, "prefaces") {
		path := copyOf(t, set, "prefaces")
		segment := filepath.Join(path, "log-segment-0000000000000001")
		data, err := os.ReadFile(segment)
		must(t, err)
		data[bytes.Index(data, sparseData)+bytes.IndexByte(sparseData, '!')] = 0
		must(t, os.WriteFile(segment, data, 0o600))

		log, found := openLog(t, path)
		if entries, err := log.Entries(1, 2, 0); err != nil || !bytes.Equal(entries[0].Data, sparseData) {
			t.Fatalf("%s: found %+v: %v", set, found, err)
		}
	}
}
