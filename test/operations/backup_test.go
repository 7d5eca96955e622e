//go:build extras

package operations

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/backup/backuptest"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func (s *site) backUp(dir string, flags ...string) backup.Result {
	s.t.Helper()
	if s.oldBackups {
		return s.backUpAsOld(dir, slices.Contains(flags, "--prune"))
	}
	return weirJSON[backup.Result](s, append([]string{"backup", dir, "--file-size", "32KiB"}, flags...)...)
}

// restore replaces the whole cluster by a backup that ends at a position of a ledger.
func (s *site) restore(dir string, kept *ledger, flags ...string) {
	s.t.Helper()
	all := upTo(s.Size())
	s.must(s.Wipe(all...))
	s.weir(append([]string{"restore", dir, "--config", s.ConfigPath(0)}, flags...)...)
	s.must(s.Restart(all...))
	s.ledger = kept
	s.awaitVoters(all...)
}

func TestARestoredBackupReadsTheSameAndKnowsEveryID(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	s.write(1200)
	s.trim(600, 0, 1, 2)

	stop := s.load()
	acknowledged := s.last()
	first := s.backUp(dir)
	if first.First == 1 || first.Last < acknowledged {
		t.Fatalf("after a trim and %d writes, the first backup holds %d to %d", acknowledged, first.First, first.Last)
	}
	s.weir("gateway", "weight", "shop", "3")
	s.awaitWrites(600)
	s.must(s.Kill(0)) // the validator that a backup asks first
	stop()
	trimPoint := s.trim(first.Last-batchWrites, 1, 2)
	second := s.backUp(dir)
	if second.First != first.First || second.Last != s.last() || second.Copied != second.Last-first.Last {
		t.Fatalf("at position %d, the backup went from %+v to %+v", s.last(), first, second)
	}
	if told := s.await(1, "the backup's report", func(status api.Status) bool { return status.BackedUp > first.Last }); told.BackedUp != second.Last {
		t.Fatalf("the cluster was told of a backup through %d, not %d", told.BackedUp, second.Last)
	}
	if verdict := weirJSON[folder.Verdict](s, "verify", dir); verdict.Signatures != second.Last+1-second.First {
		t.Fatalf("the backup was not checked whole: %+v", verdict)
	}
	original, err := s.client().Read(s.context(), client.Query{Limit: api.MaxPageRecords})
	s.must(err)
	s.must(s.Kill(1, 2))

	// Other addresses, certificates and token, and another number of validators.
	other := start(t, cluster.Options{Validators: 2})
	other.refused("another log", "backup", dir)
	s.must(other.SetLogID(s.LogID()))
	other.restore(dir, s.through(second.Last), "--new-members")
	restored, err := other.client().Read(s.context(), client.Query{Limit: api.MaxPageRecords})
	s.must(err)
	for i := range min(len(original.Records), len(restored.Records)) {
		restored.Records[i].Cursor = original.Records[i].Cursor // which names the epoch
	}
	if restored.Cursor = original.Cursor; !equalJSON(original, restored) || restored.Records[0].Position != trimPoint {
		t.Fatalf("the restored log starts at %d, not %d, or reads differently", restored.Records[0].Position, trimPoint)
	}
	if g, err := other.client().FindGateway(s.context(), "shop"); err != nil || g.Weight != 3 {
		t.Fatalf("the restored gateway is %+v, %v", g, err)
	}
	other.checkRetries(second.Last)
	other.write(100)
	other.checkLog(0, 1)
	other.refused("epoch", "backup", dir)

	// The same backup again loses those writes, so clients must be able to tell.
	knowing := other.config()
	knowing.Epoch = other.status(0).Epoch
	other.restore(dir, s.through(second.Last), "--new-members", "--all-history")
	if _, err := other.connect(knowing).Identity(s.context()); !errors.As(err, new(*client.EpochError)) {
		t.Fatalf("a client of the first restore got %v from the second", err)
	}
	if got := other.status(0).FirstPosition; got != first.First {
		t.Fatalf("with all history the log starts at %d, but the backup at %d", got, first.First)
	}
	other.checkRetries(second.Last)
	other.checkLog(0, 1)
}

func TestABackupThatTheClusterHasTrimmedPastIsKept(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	s.write(200)
	before := s.backUp(dir)
	s.write(1000)
	s.weir("retention", "--only-backed-up=false")
	s.trim(1000, 0, 1, 2)
	s.refused("ends at position 200, and cannot go on without a gap", "backup", dir)
	if after := weirJSON[folder.Verdict](s, "verify", dir); after.First != 1 || after.Last != before.Last {
		t.Fatalf("the backup went from %+v to %+v", before, after)
	}
	s.restore(dir, s.through(before.Last))
	s.checkLog(0, 1, 2)
}

func TestAPrunedBackupStillKnowsEveryID(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	for range 4 {
		s.write(400)
		s.backUp(dir)
	}
	trimPoint := s.trim(1400, 0)
	if pruned := s.backUp(dir, "--prune"); pruned.First == 1 || pruned.First > trimPoint {
		t.Fatalf("the cluster starts at %d, and the pruned backup at %d", trimPoint, pruned.First)
	}
	s.restore(dir, s.ledger)
	s.checkRetries(s.last())
	s.checkLog(0)
}

func TestABackupsTokenCanDoNothingElseThatAnAdministratorCan(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), memdisk.New()
	s.write(batchWrites)
	backUp := func(role string) (client.Config, error) {
		cfg := s.config()
		cfg.Token = strings.TrimSpace(s.weir("token", "add", "for-"+role, "--role", role))
		_, err := backup.Run(t.Context(), backuptest.On(dir), cfg, backup.Options{Path: "memory"}, new(folder.Progress))
		return cfg, err
	}
	_, err := backUp("read")
	s.failsWith(api.Forbidden, err)
	cfg, err := backUp("backup")
	s.must(err)
	s.checkBackedUp(batchWrites)
	for _, command := range []api.Command{
		{Trim: &api.Through{Position: 1}}, {RemoveToken: &api.Named{Name: "for-read"}}, {Found: &api.Found{}},
		{AddToken: &api.AddToken{Name: "mine", Role: api.RoleAdmin, SHA256: make([]byte, 32)}},
	} {
		_, err = s.connect(cfg).Admin(s.context(), command)
		s.failsWith(api.Forbidden, err)
	}
	_, err = s.connect(cfg).FindGateway(s.context(), "shop")
	s.failsWith(api.Forbidden, err)
}

func TestFoldersAreNotMistakenForOneAnother(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(100)
	s.backUp(dir)
	config, data := s.ConfigPath(0), s.DataDir(0)

	papers := t.TempDir()
	s.must(os.WriteFile(filepath.Join(papers, "notes.txt"), nil, 0o600))
	s.refused("neither empty nor a backup", "backup", papers)
	s.refused("neither empty nor a backup", "backup", s.copyOf(data))
	vault := t.TempDir()
	s.weir("archive", "import", dir, "file://"+vault, "--no-encryption")
	s.refused("neither empty nor a backup", "backup", vault)
	s.refused("or is a backup", "archive", "set", "file://"+dir, "--no-encryption")
	s.refused("holds no log", "verify", papers)
	s.refused("no such file", "verify", filepath.Join(papers, "missing"))
	s.refused("in use", "verify", data)
	s.refused("in use", "recover", "--config", config, "--yes")

	s.must(s.Stop(s.context(), 0))
	s.refused("already holds a log", "restore", dir, "--config", config)
	s.refused("not a backup", "restore", s.copyOf(data), "--config", config)

	s.must(os.RemoveAll(data))
	s.must(os.CopyFS(data, os.DirFS(dir)))
	s.refused("is a backup", "serve", "--config", config)
	s.refused("is a backup", "vouch", "--config", config, "--yes")
	s.refused("is a backup", "recover", "--config", config, "--yes")
}
