//go:build extras

package formats

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// The sample "archive" is an encrypted bucket, beside its key. It was begun after a trim.
const archiveSample = "archive"

func writeArchive(t *testing.T, set string) {
	vault, hash := t.TempDir(), sha256.Sum256([]byte(readToken))
	c := start(t)
	admin := func(command api.Command) {
		_, err := c.Admin(t.Context(), command)
		must(t, err)
	}
	upload := func() { weir(t, "archive", "status", "--wait", "1m", "--profile", c.ProfilePath()) }
	key, err := age.GenerateHybridIdentity()
	must(t, err)
	admin(api.Command{AddToken: &api.AddToken{Name: "samples", Role: api.RoleRead, SHA256: hash[:]}})
	admin(api.Command{AddGateways: []api.NewGateway{{Name: "shop", PublicKey: keyAt(1).PublicKey()}}})
	commitBatches(t, connect(t, c, 0), 1, rotatedAt)
	admin(api.Command{Trim: &api.Through{Position: trimmed / 2}})
	weir(t, "archive", "set", "file://"+vault, "--recipient", key.Recipient().String(), "--profile", c.ProfilePath())
	upload()
	admin(api.Command{Trim: &api.Through{Position: trimmed}})
	admin(api.Command{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: keyAt(rotatedAt + 1).PublicKey()}})
	for position := rotatedAt + 1; position <= records; position += 3 { // enough objects to need a list
		commit(t, connect(t, c, 0), position, min(position+2, records))
		upload()
	}
	must(t, c.Stop(t.Context(), 0))
	must(t, os.CopyFS(filepath.Join(set, archiveSample), os.DirFS(vault)))
	must(t, os.WriteFile(filepath.Join(set, archiveSample, "identity"), []byte("# This key guards only the sample.\n"+key.String()+"\n"), 0o644))
}

func restoreArchive(t *testing.T, vault string, flags ...string) *cluster.Cluster {
	args := []string{"file://" + vault}
	var keys []age.Identity
	if text, err := os.ReadFile(filepath.Join(vault, "identity")); err == nil {
		keys, err = age.ParseIdentities(bytes.NewReader(text))
		must(t, err)
		args = append(args, "--identity", filepath.Join(vault, "identity"))
	}
	weir(t, append([]string{"verify"}, args...)...)
	b, err := bucket.Open(args[0])
	must(t, err)
	a, err := archive.Open(t.Context(), b, keys, "")
	must(t, err)
	return restoreFrom(t, a.Snapshot, append(args, flags...)...)
}

func TestSampleArchivesStillRestore(t *testing.T) {
	for _, set := range setsWith(t, archiveSample) {
		// Each restored cluster goes on in its own copy.
		t.Run(filepath.Base(set), func(t *testing.T) {
			check(t, restoreArchive(t, copyOf(t, set, archiveSample)), trimmed+1, records)
			check(t, restoreArchive(t, copyOf(t, set, archiveSample), "--all-history"), trimmed/2+1, records)
		})
	}
}

func TestEverySampleBackupCanBeImported(t *testing.T) {
	for _, set := range setsWith(t, "backup") {
		t.Run(filepath.Base(set), func(t *testing.T) {
			vault := t.TempDir()
			weir(t, "archive", "import", copyOf(t, set, "backup"), "file://"+vault, "--no-encryption")
			check(t, restoreArchive(t, vault), trimmed+1, records)
		})
	}
}
