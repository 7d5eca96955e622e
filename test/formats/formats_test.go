//go:build extras

package formats

import (
	"crypto/sha256"
	"encoding/binary"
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
)

// What every sample holds.
const (
	records   = 400
	rotatedAt = 300 // later records are signed with the second key
	trimmed   = 200
	readToken = "a token for the samples, and no secret"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

// setsWith lists the sets that have a kind of sample.
func setsWith(t *testing.T, kind string) (sets []string) {
	samples, err := filepath.Glob(filepath.Join("testdata", "*", kind))
	if err != nil || len(samples) == 0 {
		t.Fatal("there is no sample of", kind, err)
	}
	for _, sample := range samples {
		sets = append(sets, filepath.Dir(sample))
	}
	return sets
}

func copyOf(t *testing.T, set, kind string) string {
	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(filepath.Join(set, kind))))
	return copied
}

// restored returns a validator that has been restored from a set's backup, and not started.
func restored(t *testing.T, set string) *cluster.Cluster {
	backup := copyOf(t, set, "backup")
	weir(t, "verify", backup)
	return restoreSample(t, backup)
}

func TestSamplesStillOpen(t *testing.T) {
	for _, set := range setsWith(t, "data") {
		t.Run(filepath.Base(set)+"/data", func(t *testing.T) {
			c := start(t)
			loadFolder(t, c, set, "data")
			weir(t, "verify", c.DataDir(0))
			weir(t, "vouch", "--config", c.ConfigPath(0), "--yes")
			check(t, c, trimmed+1, records)
		})
		t.Run(filepath.Base(set)+"/backup continued", func(t *testing.T) { continueBackup(t, set) })
	}
	for _, set := range setsWith(t, "backup") {
		t.Run(filepath.Base(set)+"/backup", func(t *testing.T) { check(t, restored(t, set), trimmed+1, records) })
	}
}

// continueBackup requires the sample's backup to go on, and retention to follow that and no newer one.
func continueBackup(t *testing.T, set string) {
	c, backup := start(t), copyOf(t, set, "backup")
	loadFolder(t, c, set, "data")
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
	info, err := reader.Info(t.Context())
	must(t, err)
	if _, known := info.KeptSince(1); !known {
		t.Fatalf("the log has forgotten how its epoch began: %+v", info)
	}
	g := gatewayOf(t, reader, keyAt(last+1)) // since the first key is retired
	for position := 1; position <= last+1; position++ {
		e := entryAt(position)
		if must(t, g.Write(t.Context(), e)); e.Result.Position != uint64(position) || e.Result.Duplicate != (position <= last) {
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

func entryAt(position int) *client.Entry {
	e := &client.Entry{Payload: fmt.Append(nil, "transfer ", position)}
	binary.BigEndian.PutUint64(e.ID[:], uint64(position))
	return e
}

func keyAt(position int) client.Key {
	if position <= rotatedAt {
		return client.Key{Gateway: "shop", Version: 1, Secret: [api.KeyBytes]byte{1}}
	}
	return client.Key{Gateway: "shop", Version: 2, Secret: [api.KeyBytes]byte{2}}
}

// gatewayOf writes in the log's present epoch, whatever recoveries a sample has had.
func gatewayOf(t *testing.T, c *client.Client, key client.Key) *client.Gateway {
	t.Helper()
	if info, err := c.Info(t.Context()); err == nil { // otherwise the write will say why
		c.AcceptEpoch(info.Epoch)
	}
	g, err := c.Gateway(key)
	must(t, err)
	return g
}

// commit sends the writes that belong at some positions, and checks that they are there.
func commit(t *testing.T, c *client.Client, first, last int) {
	t.Helper()
	var entries []*client.Entry
	g := gatewayOf(t, c, keyAt(first))
	for position := first; position <= last; position++ {
		entries = append(entries, entryAt(position))
	}
	must(t, g.WriteOrdered(t.Context(), entries...))
	for i, e := range entries {
		if e.Result.Position != uint64(first+i) {
			t.Fatalf("the write for position %d got %+v", first+i, e.Result)
		}
	}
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
	return clustertest.Start(t, cluster.Options{Validators: 1, Lab: true, SegmentBytes: 8 << 10, IndexSpan: 128, OutboxTurn: time.Second, TrustOwnDisk: true})
}

// pinHeldLog returns the log that the first validator holds, and names it in the profile.
// A sample's is not the one that the cluster was founded with.
func pinHeldLog(t *testing.T, c *cluster.Cluster) api.LogID {
	t.Helper()
	asker, err := client.New(client.Config{Endpoints: []string{c.URL(0)}})
	must(t, err)
	defer asker.Close()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if info, err := asker.Info(t.Context()); info.LogID != (api.LogID{}) {
			must(t, c.SetLogID(info.LogID))
			return info.LogID
		} else if time.Now().After(deadline) {
			t.Fatal("the validator names no log:", err)
		}
	}
}

func connect(t *testing.T, c *cluster.Cluster, validator int) *client.Client {
	t.Helper()
	opened, err := client.New(client.Config{LogID: pinHeldLog(t, c), Endpoints: []string{c.URL(validator)}, Token: readToken})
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

// loadFolder stops the validator, and gives it a sample for its data folder.
func loadFolder(t *testing.T, c *cluster.Cluster, set, sample string) {
	must(t, c.Wipe(0))
	must(t, c.Reboot(0)) // the marker is another log's
	must(t, os.CopyFS(c.DataDir(0), os.DirFS(filepath.Join(set, sample))))
}

// startWithShop founds a log that has the samples' token and one gateway.
func startWithShop(t *testing.T) (c *cluster.Cluster, admin func(api.Command)) {
	c, hash := start(t), sha256.Sum256([]byte(readToken))
	admin = func(command api.Command) {
		_, err := c.Admin(t.Context(), command)
		must(t, err)
	}
	admin(api.Command{AddToken: &api.AddToken{Name: "samples", Role: api.RoleRead, SHA256: hash[:]}})
	admin(api.Command{AddGateways: []api.NewGateway{{Name: "shop", PublicKey: keyAt(1).PublicKey()}}})
	return c, admin
}
