//go:build extras

package operations

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// removeAll deletes the files of a folder that match a pattern, of which there may be none.
func (s *site) removeAll(dir, pattern string) {
	s.t.Helper()
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	s.must(err)
	for _, path := range paths {
		s.must(os.Remove(path))
	}
}

// For some seconds after a trim, no checkpoint holds it.
func TestARecoveryUndoesNoTrimThatItsCheckpointLacks(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.weir("retention", "--remember-ids", "forever", "--yes")
	s.extend(nil, 100, client.NewID)
	s.must(s.Stop(s.context(), 0))
	before := s.copyOf(s.DataDir(0))
	s.must(s.Restart(0))
	s.awaitVoters(0)
	s.weir("trim", "--through", "80", "--yes")
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		if sealed, _ := filepath.Glob(filepath.Join(s.DataDir(0), "ids-sealed-*")); len(sealed) > 0 {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the IDs were not sealed")
		}
	}
	s.must(s.Stop(s.context(), 0))
	for _, path := range s.files(before, "state-*") {
		s.must(os.Rename(path, filepath.Join(s.DataDir(0), filepath.Base(path))))
	}
	after, recovery := s.copyOf(s.DataDir(0)), []string{"recover", "--config", s.ConfigPath(0), "--yes", "--drop-from-damage"}

	// Only the entry tells of the trim.
	s.removeAll(s.DataDir(0), "ids-*")
	s.damage(s.DataDir(0), 10)
	s.refused("trimmed writes must not commit again", recovery...)

	// Only the sealed IDs do.
	s.wiped()
	s.must(os.CopyFS(s.DataDir(0), os.DirFS(after)))
	s.removeAll(s.DataDir(0), "log-segment-*")
	s.refused("trimmed writes must not commit again", recovery...)
}

func TestAStartDoesNotHideLostFilesFromARecovery(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	h := s.extend(nil, 400, client.NewID)
	s.must(s.Stop(s.context(), 0))
	files := s.files(s.DataDir(0), "log-segment-*")
	for _, path := range files[len(files)-2:] {
		s.must(os.Remove(path))
	}
	s.must(s.Restart(0))
	s.await(0, "a new Raft ID", func(status api.Status) bool { return status.Phase == api.PhaseJoining })
	s.must(s.Stop(s.context(), 0))

	recovery := []string{"recover", "--config", s.ConfigPath(0), "--yes"}
	s.refused("--drop-from-damage", recovery...)
	s.weir(append(recovery, "--drop-from-damage")...)
	if kept := s.startAgain(); s.checkEpoch(h, kept) > 0 || kept == 0 {
		t.Fatalf("the recovery kept all through position %d, or bars later writes", kept)
	}
}

func TestAStartDoesNotHideATrimFromARecovery(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.extend(nil, 100, client.NewID)
	s.must(s.Stop(s.context(), 0))
	early := s.copyOf(s.DataDir(0))
	s.must(s.Restart(0))
	s.awaitVoters(0)
	s.extend(nil, 100, client.NewID)
	s.weir("trim", "--through", "200", "--yes")
	s.backUpAsOld(dir, false)

	// The checkpoint has the trim, the log has lost its end, and a start has taken a new Raft ID.
	s.wiped()
	s.must(os.CopyFS(s.DataDir(0), os.DirFS(early)))
	for _, path := range s.files(dir, "state-*") {
		s.must(os.Rename(path, filepath.Join(s.DataDir(0), filepath.Base(path))))
	}
	s.withEntry(s.DataDir(0), 100, func(log *logstore.Log, stored logstore.State, _ uint64) (err error) {
		stored.Local, err = (&wire.Local{Name: "v1", RaftId: 1}).Encode()
		s.must(err)
		return log.Append(nil, stored)
	})
	s.refused("trimmed writes must not commit again", "recover", "--config", s.ConfigPath(0), "--yes", "--drop-from-damage")
}
