//go:build extras

package formats

import (
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
)

func openSample(t *testing.T, kind string) *disk.Dir {
	t.Helper()
	return openDir(t, copyOf(t, "testdata/v4", kind))
}

func inspect(t *testing.T, dir disk.FS) *folder.Folder {
	t.Helper()
	f, err := folder.Inspect(dir)
	must(t, err)
	t.Cleanup(func() { must(t, f.Close()) })
	return f
}

// This sample is a backup of ten records in four files, from a cluster of three that had been restored.
func TestASampleBackupOfARestoredClusterStillOpens(t *testing.T) {
	if verdict, err := folder.Verify(t.Context(), openSample(t, "file-ends"), new(folder.Progress)); err != nil || verdict.ProblemCount > 0 || verdict.Signatures != 10 {
		t.Errorf("its verdict is %+v, %v", verdict, err)
	}
	whole := inspect(t, openSample(t, "file-ends"))
	if label := whole.Label; label.IDsBefore != 1 || label.NewestFile != 4 {
		t.Errorf("its label is %+v", label)
	}
	for _, m := range whole.Snapshot.Checkpoint.Cluster.Roster.Members {
		if !m.Recovered {
			t.Errorf("%s was listed when the epoch began, and is %v", m.Name, m)
		}
	}
}

func TestSampleLabelsOfInterruptedJobsStillOpen(t *testing.T) {
	if label := inspect(t, openSample(t, "label-mending")).Label; label.Kind != folder.Backup {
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
