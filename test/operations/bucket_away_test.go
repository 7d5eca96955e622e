//go:build extras

package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestKeysAreConfirmedWhileTheArchiveIsAway(t *testing.T) {
	t.Parallel()
	s, vault, dir := start(t, cluster.Options{Validators: 1}), t.TempDir(), t.TempDir()
	left := []client.Key{s.register("a"), s.register("b"), s.register("c")}
	s.weir("archive", "set", "file://"+vault, "--no-encryption")
	s.backUp(dir)
	s.wiped()
	s.must(os.RemoveAll(vault))
	next := s.beginWithNoFlags("restore", dir)
	s.refused("the archive does not hold it yet", "gateway", "confirm", s.listOf(s.key), "--yes", "--profile", next.profile)
	s.checkWrite(next, s.key, "")
	for _, key := range left {
		s.checkWrite(next, key, api.RetiredKey)
	}
}

func TestAKeyThatIsRotatedWhileTheArchiveIsAwayWrites(t *testing.T) {
	t.Parallel()
	s, vault, key := start(t, cluster.Options{Validators: 1}), t.TempDir(), filepath.Join(t.TempDir(), "next.key")
	s.weir("archive", "set", "file://"+vault, "--no-encryption")
	s.weir("gateway", "keygen", s.key.Gateway, "--out", key)
	s.must(os.Rename(vault, vault+"-away"))
	s.refused("the archive does not hold it yet", "gateway", "rotate", s.key.Gateway, "--key", key)
	s.weir("write", "--key", key, "hello")
}

func TestARestoreThatWasGivenUpHidesNothingOfTheArchive(t *testing.T) {
	t.Parallel()
	s, location, dir := start(t, cluster.Options{Validators: 1}), "file://"+t.TempDir(), t.TempDir()
	s.weir("archive", "set", location, "--no-encryption")
	s.write(batchWrites)
	s.backUp(dir)
	s.write(batchWrites)
	whole := s.awaitArchived().Manifest
	for range 2 {
		s.restore(dir, s.ledger)
		s.awaitArchived()
		s.refused("--manifest "+whole+" to keep", "restore", location, "--config", s.wiped())
	}
	s.restore(location, s.ledger, "--manifest", whole)
	s.checkLog(0)
}
