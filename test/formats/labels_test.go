//go:build extras

package formats

import (
	"context"
	"math"
	"os"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
)

func openSample(t *testing.T, kind string) *disk.Dir {
	t.Helper()
	dir, err := disk.OpenDir(copyOf(t, "testdata/v4", kind))
	must(t, err)
	t.Cleanup(func() { must(t, dir.Close()) })
	return dir
}

func inspect(t *testing.T, dir disk.FS) *folder.Folder {
	t.Helper()
	f, err := folder.Inspect(dir)
	must(t, err)
	t.Cleanup(func() { must(t, f.Close()) })
	return f
}

// entriesOf is a source of nothing but a folder's entries.
type entriesOf struct {
	folder.Source
	whole *folder.Folder
}

func (e entriesOf) Entries(_ context.Context, from uint64) ([]*raftpb.Entry, error) {
	return e.whole.Log.Entries(from, math.MaxUint64, 1<<20)
}

// This sample is a backup of ten records in four files, from a cluster of three that had been restored.
func TestASampleBackupKnowsWhereItsFilesEnded(t *testing.T) {
	whole, broken := inspect(t, openSample(t, "file-ends")), openSample(t, "file-ends")
	if label := whole.Label; label.IDsBefore != 1 || label.NewestFile != 4 || !slices.Equal(label.FileEnds, []uint64{13, 17, 21}) {
		t.Errorf("its label is %+v", label)
	}
	for _, m := range whole.Snapshot.Checkpoint.Cluster.Roster.Members {
		if !m.Recovered {
			t.Errorf("%s was listed when the epoch began, and is %v", m.Name, m)
		}
	}
	for _, number := range []string{"2", "3", "4"} {
		must(t, broken.Remove("log-segment-000000000000000"+number))
	}
	must(t, folder.MendFiles(t.Context(), broken, entriesOf{whole: whole}, 0, folder.Simulated{}, new(folder.Progress)))
	mended := inspect(t, broken).Log.Segments()
	for i, was := range whole.Log.Segments() {
		if i >= len(mended) || mended[i].Last != was.Last {
			t.Fatalf("file %d ended at %+v, and the files are now %+v", i+1, was.Last, mended)
		}
	}
}

func TestSampleLabelsOfInterruptedJobsStillOpen(t *testing.T) {
	if label := inspect(t, openSample(t, "label-mending")).Label; label.Kind != folder.Backup || label.Checks.Mending != 7 {
		t.Errorf("that of a mend is %+v", label)
	}
	if label := inspect(t, openSample(t, "label-recovering")).Label; label.Kind != folder.Recovering || label.Committed != 42 {
		t.Errorf("that of a recovery is %+v", label)
	}
}

func TestASampleOfALocalStateWhoseEpochWasOutlivedStillOpens(t *testing.T) {
	stored, err := os.ReadFile("testdata/v4/local-outlived")
	must(t, err)
	if local, err := wire.DecodeLocal(stored); err != nil || local.Name != "v1" {
		t.Errorf("it is %v, %v", local, err)
	}
}

func TestSamplesStillMarkANewcomer(t *testing.T) {
	var command wire.Command
	var member wire.Member
	for name, into := range map[string]proto.Message{"command-newcomer": &command, "member-newcomer": &member} {
		stored, err := os.ReadFile("testdata/v4/" + name)
		must(t, err)
		must(t, proto.Unmarshal(stored, into))
	}
	if !command.Guard.GetMarksNewcomer() || member.Name != "v4" || member.NewInEpoch != 2 {
		t.Errorf("they are %v and %v", &command, &member)
	}
}
