//go:build extras

package operations

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// startWithOldBackups runs one validator, whose backUp writes the format of release 0.4.0.
func startWithOldBackups(t *testing.T) (s *site, dir string) {
	s = start(t, cluster.Options{Validators: 1})
	s.oldBackups = true
	return s, filepath.Join(t.TempDir(), "backup")
}

// inEachFormat runs a test with one validator, for the backups of this release and of the last.
func inEachFormat(t *testing.T, test func(t *testing.T, s *site, dir string)) {
	t.Parallel()
	for name, old := range map[string]bool{"objects": false, "0.4.0": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, dir := startWithOldBackups(t)
			s.oldBackups = old
			test(t, s, dir)
		})
	}
}

// recordFiles and idFiles list a backup's, in order.
func (s *site) recordFiles(dir string) []string {
	return s.backupFiles(dir, "records", "log-segment-*")
}
func (s *site) idFiles(dir string) []string { return s.backupFiles(dir, "ids", "ids-[st][eo]*") }

func (s *site) backupFiles(dir, objects, old string) []string {
	pattern := objects + "/*/*/*/*"
	if s.oldBackups {
		pattern = old
	}
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	s.must(err)
	return paths
}

// fetcher is the first validator as a folder.Source.
type fetcher struct {
	*site
	from endpoint.Endpoint
	base uint64
}

func (f fetcher) fetch(request *wire.Fetch) *wire.Fetched {
	body, err := proto.Marshal(request)
	f.must(err)
	stream, _, err := f.from.Open(f.context(), api.PathFetch, &endpoint.Post{ContentType: "application/octet-stream", Body: body})
	f.must(err)
	answer := new(wire.Fetched)
	body, err = io.ReadAll(stream)
	if f.must(errors.Join(err, stream.Close(), proto.Unmarshal(body, answer))); answer.Error != "" {
		f.t.Fatal(answer.Error)
	}
	return answer
}

func (f fetcher) Entries(_ context.Context, from uint64) ([]*raftpb.Entry, error) {
	return f.fetch(&wire.Fetch{Piece: wire.Fetch_ENTRIES, At: from}).Entries, nil
}

func (f fetcher) IDs(_ context.Context, request []byte) ([]byte, error) {
	return f.fetch(&wire.Fetch{Piece: wire.Fetch_IDS, Ids: request}).Ids, nil
}

func (f fetcher) SealedThrough() uint64 { return f.base }

// backUpAsOld takes the steps of release 0.4.0, whose own program cannot read this release's log.
func (s *site) backUpAsOld(path string, prune bool) (result backup.Result) {
	s.t.Helper()
	source, progress := fetcher{site: s, from: s.Endpoint(0)}, new(folder.Progress)
	now := source.fetch(&wire.Fetch{Piece: wire.Fetch_CHECKPOINT})
	var assembly state.Assembly
	assembly.OnCheckpoint(now.Checkpoint, nil)
	for request := assembly.Next(); request != nil; request = assembly.Next() {
		s.must(assembly.OnPage(int(request.At), source.fetch(request).Page))
	}
	dir, err := disk.OpenDir(path)
	s.must(err)
	defer dir.Close()
	if names, _ := dir.List(); len(names) == 0 {
		s.must(folder.Label{Kind: folder.Backup, LogID: s.LogID(), Epoch: now.Checkpoint.Cluster.Epoch, ID: uuid.New()}.Write(dir))
	}
	f, err := folder.Open(dir, 32<<10, folder.Simulated{})
	s.must(err)
	defer f.Close()
	if source.base = now.Base.Position; f.Label.Finished.IsZero() && now.Base.Index > 0 {
		s.must(f.Log.Reset(now.Base.Value()))
	}
	s.must(f.FillLog(s.context(), source, now.Applied, progress))
	s.must(f.FillIDs(s.context(), source, now.Checkpoint.Cluster, now.Applied.Position, progress))
	s.must(f.SaveSnapshot(assembly.Take()))
	if f.Label.First = f.Log.Base().Position + 1; prune {
		f.Label.First = source.base + 1
		s.must(f.Log.TrimThrough(now.Base.Index))
	}
	f.Label.Finished, f.Label.IDsBefore, f.Label.NewestFile = time.Now(), source.base+1, f.Log.NewestFile()
	s.must(f.Label.Write(dir))
	result.Summary, err = f.Summary()
	s.must(err)
	_, err = s.Admin(s.context(), api.Command{ReportBackup: &api.BackupReport{ID: f.Label.ID, Folder: path, Position: result.Last}})
	result.Relied = err == nil
	return result
}

func TestAnOldBackupIsConvertedWholeThroughAPowerLossAtAnyMoment(t *testing.T) {
	t.Parallel()
	s, dir := startWithOldBackups(t)
	s.backUpInParts(dir, 3)
	s.trim(400, 0)
	s.backUp(dir)
	s.write(batchWrites)
	converted := interrupt(t, s.onDiskInMemory(dir), func(d *memdisk.Disk) error {
		_, err := s.inMemoryOf(64<<10, d, backup.Options{})
		return err
	}, s.holds(600), s.holds(s.last()))
	if names, _ := converted.List(); slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "log-") }) {
		t.Errorf("the old files are left: %v", names)
	}

	s.oldBackups = false
	fed := s.copyOf(dir)
	s.must(os.WriteFile(filepath.Join(fed, "uploads"), nil, 0o600))
	s.refused("weir archive import", "backup", fed)
	if result := s.backUp(s.copyOf(dir), "--prune"); result.Relied || result.First == 1 {
		t.Fatalf("a copy was converted to %+v", result)
	}
	if result := s.backUp(dir); !result.Relied || result.First != 1 || result.Copied != batchWrites {
		t.Fatalf("the backup that retention followed was converted to %+v", result)
	}
	s.restore(dir, s.ledger, "--all-history")
	s.checkWholeHistory()
}

// The old recipe's bucket would lose its history at each prune, also if the folder was begun by this release.
func TestTheOldRecipeCannotPruneANewFolder(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	s.backUp(dir)
	s.must(os.WriteFile(filepath.Join(dir, "uploads"), nil, 0o600))
	s.refused("weir archive import", "backup", dir, "--prune")
}

func TestAnOldBackupThatHasLostAnyRunOfFilesIsMended(t *testing.T) {
	t.Parallel()
	s, dir := startWithOldBackups(t)
	for _, count := range []int{140, 260, 140, 60} {
		s.write(count)
		s.backUp(dir)
	}
	whole, files := s.onDiskInMemory(dir), s.recordFiles(dir)
	for first := range files {
		for end := first + 1; end <= len(files); end++ {
			d := whole.Clone()
			for _, path := range files[first:end] {
				s.must(d.Remove(filepath.Base(path)))
			}
			if _, err := s.inMemory(d, backup.Options{}); errors.Join(err, s.holds(s.last())(d)) != nil {
				t.Fatalf("without the files %d to %d of %d: %v, %v", first+1, end, len(files), err, s.holds(s.last())(d))
			}
		}
	}
}
