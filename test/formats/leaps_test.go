//go:build extras

package formats

import (
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
)

const leapsFolder = "checkpoint-leaps"

var sampleLeap = &wire.DateStep{Position: 5, From: 1_700_000_000_000, To: 1_700_086_400_000}

// writeLeaps saves the state of a sample backup, with a day in which the log had no record.
func writeLeaps(t *testing.T, set string) {
	snapshot := inspect(t, openSample(t, "file-ends")).Snapshot
	snapshot.Checkpoint.DateLeaps = []*wire.DateStep{sampleLeap}
	must(t, os.MkdirAll(filepath.Join(set, leapsFolder), 0o700))
	path := t.TempDir()
	dir, err := disk.OpenDir(path)
	must(t, err)
	must(t, snapshot.Save(dir, state.Snapshot{}))
	names, err := filepath.Glob(filepath.Join(path, "state-*"))
	must(t, err)
	for _, name := range names {
		data, err := os.ReadFile(name)
		must(t, err)
		must(t, os.WriteFile(filepath.Join(set, leapsFolder, filepath.Base(name)), data, 0o600))
	}
	must(t, dir.Close())
}

func TestASampleCheckpointStillSaysWhereItsDatesLeapt(t *testing.T) {
	for _, set := range setsWith(t, leapsFolder) {
		dir, err := disk.OpenDir(copyOf(t, set, leapsFolder))
		must(t, err)
		snapshot, err := state.Load(dir)
		must(t, err)
		must(t, dir.Close())
		var s state.State
		s.Restore(snapshot)
		if leaps := s.Leaps(); len(leaps) != 1 || !proto.Equal(leaps[0], sampleLeap) {
			t.Errorf("%s: its leaps are %v", set, leaps)
		}
	}
}
