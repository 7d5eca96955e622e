//go:build extras

package formats

import (
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// writeNotedTrim saves a log whose one entry was trimmed on a peer's word.
func writeNotedTrim(t *testing.T, set string) {
	written := t.TempDir()
	log, _ := openLog(t, written)
	must(t, log.Append([]*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: record.CommandData([]byte("!"))}}, logstore.State{Term: 1, Commit: 1}))
	must(t, log.Rotate())
	must(t, log.Sync())
	must(t, log.TrimAndNote(1))
	must(t, os.CopyFS(filepath.Join(set, "noted-trim"), os.DirFS(written)))
	must(t, os.Remove(filepath.Join(set, "noted-trim", disk.LockName)))
}

func TestASampleNoteOfATrimIsStillFound(t *testing.T) {
	for _, set := range setsWith(t, "noted-trim") {
		if log, found := openLog(t, copyOf(t, set, "noted-trim")); found.Trimmed != 1 || log.Base().Index != 1 {
			t.Fatalf("%s: found %+v in a log that starts after %+v", set, found, log.Base())
		}
	}
}
