//go:build extras

package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// snapshot acts as one of a stopped validator's disk. Its links keep the files' birth times.
func (s *site) snapshot(i int) (rollBack func()) {
	dir, kept, contents := s.DataDir(i), s.t.TempDir(), map[string][]byte{}
	list := func() []os.DirEntry {
		files, err := os.ReadDir(dir)
		s.must(err)
		return files
	}
	for _, file := range list() {
		name := file.Name()
		data, err := os.ReadFile(filepath.Join(dir, name))
		s.must(err)
		contents[name] = data
		s.must(os.Link(filepath.Join(dir, name), filepath.Join(kept, name)))
	}
	return func() {
		for _, file := range list() {
			s.must(os.Remove(filepath.Join(dir, file.Name())))
		}
		for name, data := range contents {
			s.must(os.Link(filepath.Join(kept, name), filepath.Join(dir, name)))
			s.must(os.WriteFile(filepath.Join(dir, name), data, 0o600))
		}
	}
}

func TestAForkedSoleVoterIsShownUpByABackupAndByAReplica(t *testing.T) {
	t.Parallel()
	s, backup := start(t, cluster.Options{Validators: 1}), t.TempDir()
	replica, err := s.AddValidator(s.context(), true)
	s.must(err)
	restart := func() {
		s.must(s.Restart(0))
		s.must(s.WaitReady(s.context(), 0))
	}
	s.await(replica, "its place", func(status api.Status) bool { return status.Phase == api.PhaseReplica })
	s.write(batchWrites, 0)
	s.weir("backup", backup)
	s.must(s.Stop(s.context(), 0))
	rollBack, last := s.snapshot(0), s.last()
	restart()
	s.write(batchWrites, 0)
	s.weir("backup", backup)
	s.await(replica, "every write", func(status api.Status) bool { return status.LastPosition == s.last() })
	s.must(s.Stop(s.context(), 0, replica))

	// Alone, it writes until its counter has passed the replica's note, and then starts again.
	rollBack()
	restart()
	s.ledger = s.through(last)
	s.write(batchWrites, 0)
	s.weir("gateway", "weight", "shop", "2") // in the place of the backup's report, so that the two logs have one shape
	for range 30 {
		s.write(batchWrites, 0)
	}
	s.must(s.Stop(s.context(), 0))
	restart()

	if output, code := s.run("backup", backup); code <= 0 || !strings.Contains(output, "gone back in time") {
		t.Errorf("a backup of the other log ended with code %d:\n%s", code, output)
	}
	s.must(s.Stop(s.context(), 0))
	s.must(s.Restart(replica))
	held := s.await(replica, "its log", func(status api.Status) bool { return status.Phase == api.PhaseChecking }).LastPosition
	if output, code := s.run("serve", "--config", s.ConfigPath(0)); code <= 0 || !strings.Contains(output, "held the only vote") {
		t.Errorf("the voter ended with code %d:\n%s", code, output)
	}
	if now := s.status(replica).LastPosition; now != held {
		t.Errorf("the replica has followed position %d with another log's records, through %d", held, now)
	}
}
