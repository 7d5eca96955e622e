package formats

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/reserve"
)

// What every sample holds.
const (
	records   = 400
	rotatedAt = 300 // later records are signed with the second key
	trimmed   = 200
	readToken = "a token for the samples, and no secret"
)

var write = flag.String("write", "", "first save new samples as testdata/`NAME`, in place of any of that name")

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

func TestSamplesStillOpen(t *testing.T) {
	if *write != "" {
		writeSamples(t, filepath.Join("testdata", *write))
	}
	sets, err := filepath.Glob("testdata/*")
	if err != nil || len(sets) == 0 {
		t.Fatal("there are no samples", err)
	}
	for _, set := range sets {
		t.Run(filepath.Base(set)+"/data", func(t *testing.T) {
			c := start(t)
			must(t, c.Wipe(0))
			must(t, os.CopyFS(c.DataDir(0), os.DirFS(filepath.Join(set, "data"))))
			weir(t, "verify", c.DataDir(0))
			weir(t, "vouch", "--config", c.ConfigPath(0), "--yes")
			check(t, c, trimmed+1, records)
		})
		t.Run(filepath.Base(set)+"/backup continued", func(t *testing.T) { continueBackup(t, set) })
		t.Run(filepath.Base(set)+"/backup", func(t *testing.T) {
			c, backup := start(t), t.TempDir()
			must(t, c.Wipe(0))
			must(t, os.CopyFS(backup, os.DirFS(filepath.Join(set, "backup"))))
			weir(t, "verify", backup)
			weir(t, "restore", backup, "--config", c.ConfigPath(0), "--new-addresses", "--admit-token")
			check(t, c, trimmed+1, records)
		})
	}
}

// continueBackup requires the sample's backup to go on, and retention to follow that and no newer one.
func continueBackup(t *testing.T, set string) {
	c, backup := start(t), t.TempDir()
	must(t, c.Wipe(0))
	must(t, os.CopyFS(c.DataDir(0), os.DirFS(filepath.Join(set, "data"))))
	must(t, os.CopyFS(backup, os.DirFS(filepath.Join(set, "backup"))))
	admit(t, c.DataDir(0), c.Token())
	weir(t, "vouch", "--config", c.ConfigPath(0), "--yes")
	check(t, c, trimmed+1, records)

	weir(t, "backup", t.TempDir(), "--profile", c.ProfilePath())
	awaitStatus(t, connect(t, c, 0), func(status api.Status) bool { return status.BackedUp == records })
	// From the second level on, the log names its backup's folder, and the sample has moved.
	weir(t, "backup", backup, "--profile", c.ProfilePath(), fmt.Sprint("--rely=", filepath.Base(set) != "v1"))
	awaitStatus(t, connect(t, c, 0), func(status api.Status) bool { return status.BackedUp == records+1 })
	weir(t, "verify", backup)
}

// admit plants an admin token in a folder, since the samples' own was never kept.
func admit(t *testing.T, path, token string) {
	dir, err := disk.OpenDir(path)
	must(t, err)
	defer dir.Close()
	snapshot, err := state.Load(dir)
	must(t, err)
	hash, held := sha256.Sum256([]byte(token)), snapshot.Checkpoint.Cluster
	held.Tokens = append(held.Tokens, &wire.Token{Name: "planted", Role: string(api.RoleAdmin), Sha256: hash[:]})
	must(t, snapshot.Save(dir, snapshot))
}

// check starts the validator, which must hold the records from one position through
// another, and know every ID.
func check(t *testing.T, c *cluster.Cluster, first, last int) {
	must(t, c.Restart(0))
	reader := connect(t, c, 0)
	awaitStatus(t, reader, func(status api.Status) bool { return status.Ready })
	checkReads(t, reader, first, last)
	for position := 1; position <= last+1; position++ {
		if e := commit(t, reader, position, position)[0]; e.Result.Duplicate != (position <= last) {
			t.Fatalf("the write for position %d got %+v", position, e.Result)
		}
	}
}

func checkReads(t *testing.T, reader *client.Client, first, last int) {
	t.Helper()
	page, err := reader.Read(t.Context(), client.Query{})
	if must(t, err); len(page.Records) != last+1-first {
		t.Fatalf("want %d records, got %d", last+1-first, len(page.Records))
	}
	for i, r := range page.Records {
		position := first + i
		if want := entryAt(position); r.Position != uint64(position) || r.ID != want.ID ||
			string(r.Payload) != string(want.Payload) || r.KeyVersion != keyAt(position).Version {
			t.Fatalf("position %d holds %+v", position, r)
		}
	}
}

func writeSamples(t *testing.T, set string) {
	c, ctx := start(t), t.Context()
	admin := func(command api.Command) {
		_, err := c.Admin(ctx, command)
		must(t, err)
	}
	hash := sha256.Sum256([]byte(readToken))
	admin(api.Command{AddToken: &api.AddToken{Name: "samples", Role: api.RoleRead, SHA256: hash[:]}})
	admin(api.Command{AddGateways: []api.NewGateway{{Name: "shop", PublicKey: keyAt(1).PublicKey()}}})
	reader := connect(t, c, 0)
	commitBatches(t, reader, 1, rotatedAt)
	admin(api.Command{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: keyAt(rotatedAt + 1).PublicKey()}})
	replica, err := c.AddValidator(ctx, true) // so that the log holds changes of members
	must(t, err)
	must(t, c.WaitReady(ctx, replica))
	must(t, c.RemoveValidator(ctx, replica))
	awaitStatus(t, reader, func(status api.Status) bool { return len(status.Validators) == 1 })
	must(t, c.Kill(replica))
	commitBatches(t, reader, rotatedAt+1, records)
	before, err := reader.Status(ctx)
	must(t, err)
	admin(api.Command{Trim: &api.Through{Position: trimmed}})
	awaitStatus(t, reader, func(status api.Status) bool { return status.Storage.LogBytes < before.Storage.LogBytes*3/4 })

	must(t, os.RemoveAll(set))
	backup := t.TempDir() // the log records this path
	weir(t, "backup", backup, "--profile", c.ProfilePath())
	must(t, os.CopyFS(filepath.Join(set, "backup"), os.DirFS(backup)))
	must(t, c.Stop(ctx, 0))
	reserved, err := filepath.Glob(filepath.Join(c.DataDir(0), reserve.Prefix+"*"))
	must(t, err)
	for _, path := range reserved { // they hold nothing but space
		must(t, os.Remove(path))
	}
	must(t, os.CopyFS(filepath.Join(set, "data"), os.DirFS(c.DataDir(0))))
}

func entryAt(position int) *client.Entry {
	e := &client.Entry{Payload: fmt.Append(nil, "transfer ", position)}
	binary.BigEndian.PutUint64(e.ID[:], uint64(position))
	if position > records {
		// A rising time is never looked up, which would let the rest of its batch go first.
		binary.BigEndian.PutUint64(e.ID[:], uint64(1_800_000_000_000+position)<<16|0x7000)
		e.ID[8] = 0x80
	}
	return e
}

func keyAt(position int) client.Key {
	if position <= rotatedAt {
		return client.Key{Gateway: "shop", Version: 1, Secret: [api.KeyBytes]byte{1}}
	}
	return client.Key{Gateway: "shop", Version: 2, Secret: [api.KeyBytes]byte{2}}
}

// commit sends the writes that belong at some positions, and checks that they are there.
func commit(t *testing.T, c *client.Client, first, last int) (entries []*client.Entry) {
	t.Helper()
	g, err := c.Gateway(keyAt(first))
	must(t, err)
	for position := first; position <= last; position++ {
		entries = append(entries, entryAt(position))
	}
	must(t, g.Write(t.Context(), entries...))
	for i, e := range entries {
		if e.Result.Position != uint64(first+i) {
			t.Fatalf("the write for position %d got %+v", first+i, e.Result)
		}
	}
	return entries
}

// commitBatches sends each twenty as a lone write, a few, and enough to be compressed.
func commitBatches(t *testing.T, c *client.Client, first, last int) {
	t.Helper()
	for next := first; next <= last; next += 20 {
		commit(t, c, next, next)
		commit(t, c, next+1, next+3)
		commit(t, c, next+4, next+19)
	}
}

func start(t *testing.T) *cluster.Cluster {
	return clustertest.Start(t, cluster.Options{Validators: 1, Lab: true, SegmentBytes: 8 << 10, IndexSpan: 128})
}

func connect(t *testing.T, c *cluster.Cluster, validator int) *client.Client {
	t.Helper()
	opened, err := client.New(client.Config{Endpoints: []string{c.URL(validator)}, Token: readToken})
	must(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func awaitStatus(t *testing.T, c *client.Client, met func(api.Status) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		status, err := c.Status(t.Context())
		if err == nil && met(status) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting; the last answer was %+v, %v", status, err)
		}
	}
}

func weir(t *testing.T, args ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), args...).CombinedOutput(); err != nil {
		t.Fatalf("weir %v: %v\n%s", args, err, output)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
