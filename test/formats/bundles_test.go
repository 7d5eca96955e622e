//go:build extras

package formats

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// The sample "bundles" is a data folder at level 6, with the records of "voids". Each batch
// has a single write and two bundles, and of the first batches only sealed IDs are left.
const bundlesSample, bundledBatch, bundlesTrimmed = "bundles", 20, 360

// bundledFrom makes the writes of one batch. The seed varies only their signatures.
func bundledFrom(first int, log api.LogID, seed byte) (writes []api.Write) {
	for position := first; position < first+bundledBatch; position++ {
		e := entryOrVoidAt(position)
		writes = append(writes, api.Write{Gateway: "shop", ID: e.ID, Payload: e.Payload, Void: e.Void})
	}
	signer := api.NewSigner(api.Ed25519, keyAt(1).Secret)
	signer.SignBundle(log, api.Seed{seed, 1}, writes[:3])
	writes[3].Signature = new(signer.Sign(writes[3].AppendSigned(nil, log)))[:]
	signer.SignBundle(log, api.Seed{seed, 2}, writes[4:])
	return writes
}

// sendBundled requires each write to be at its position, as a duplicate or not. It sends again what was refused.
func sendBundled(t *testing.T, c *cluster.Cluster, seed byte, duplicate bool) {
	t.Helper()
	info, err := connect(t, c, 0).Info(t.Context())
	must(t, err)
	for first, tries := 1, 0; first <= records; tries++ {
		body, err := json.Marshal(api.Batch{Writes: bundledFrom(first, info.LogID, seed), Order: &api.Order{}})
		must(t, err)
		answer, err := http.Post(fmt.Sprint(c.URL(0), api.PathWrites, "?epoch=", info.Epoch), "application/json", bytes.NewReader(body)) //nolint:noctx // it is answered within seconds
		must(t, err)
		var got api.BatchResult
		must(t, json.NewDecoder(answer.Body).Decode(&got))
		if must(t, answer.Body.Close()); len(got.Results) == 0 || slices.ContainsFunc(got.Results, func(r api.Result) bool { return r.Outcome == api.Refused }) {
			if tries > 1000 {
				t.Fatalf("the writes from position %d got %+v", first, got)
			}
			awaitStatus(t, connect(t, c, 0), func(status api.Status) bool { return status.Ready })
			continue
		}
		for i, r := range got.Results {
			if r.Position != uint64(first+i) || r.Outcome != api.Committed || duplicate && !r.Duplicate || !r.Bundles {
				t.Fatalf("the write for position %d got %+v", first+i, r)
			}
		}
		first += bundledBatch
	}
}

func startWithBundles(t *testing.T) (c *cluster.Cluster, admin func(api.Command)) {
	c, admin = startWithShop(t)
	weir(t, "gateway", "bundles", "shop", "on", "--profile", c.ProfilePath())
	sendBundled(t, c, 1, false)
	return c, admin
}

func writeBundles(t *testing.T, set string) {
	c, admin := startWithBundles(t)
	admin(api.Command{Trim: &api.Through{Position: bundlesTrimmed}})
	saveTrimmedFolder(t, c, filepath.Join(set, bundlesSample))
}

// checkBundles starts the validator, which must hold the bundles from a position on as they were signed, and know every ID.
func checkBundles(t *testing.T, c *cluster.Cluster, first int) {
	t.Helper()
	must(t, c.Restart(0))
	reader, log := connect(t, c, 0), pinHeldLog(t, c)
	awaitStatus(t, reader, func(status api.Status) bool { return status.Ready })
	page, err := reader.Read(t.Context(), client.Query{})
	if must(t, err); len(page.Records) != records+1-first {
		t.Fatalf("want %d records, got %d", records+1-first, len(page.Records))
	}
	for batch := range slices.Chunk(page.Records, bundledBatch) {
		sent := bundledFrom(int(batch[0].Position), log, 1)
		for _, part := range [][2]int{{0, 3}, {4, bundledBatch}} {
			bundle := batch[part[0]:part[1]]
			must(t, api.VerifyBundle(api.Ed25519, (*[api.KeyBytes]byte)(keyAt(1).PublicKey()), log, bundle))
			if !bytes.Equal(bundle[0].Signature, sent[part[0]].Signature) || batch[3].Bundle != (api.BundlePlace{}) {
				t.Fatalf("from position %d on, the log holds %+v", batch[0].Position, batch)
			}
		}
	}
	sendBundled(t, c, 1, true)
	sendBundled(t, c, 2, true)
}

func TestSampleBundlesStillVerifyAndHoldTheirIDs(t *testing.T) {
	for _, set := range setsWith(t, bundlesSample) {
		c := start(t)
		loadFolder(t, c, set, bundlesSample)
		weir(t, "verify", c.DataDir(0))
		weir(t, "vouch", "--config", c.ConfigPath(0), "--yes")
		checkBundles(t, c, bundlesTrimmed+1)
	}
}

func TestBundlesComeBackFromABackupAndAnArchive(t *testing.T) {
	backup, vault := t.TempDir(), t.TempDir()
	// Each cluster has a test of its own, since a restore waits for the ports of the old one.
	saved := t.Run("saved", func(t *testing.T) {
		c, _ := startWithBundles(t)
		weir(t, "backup", backup, "--profile", c.ProfilePath())
		weir(t, "verify", backup)
		weir(t, "archive", "set", "file://"+vault, "--no-encryption", "--profile", c.ProfilePath())
		weir(t, "archive", "status", "--wait", "1m", "--profile", c.ProfilePath())
	})
	if saved {
		t.Run("backup", func(t *testing.T) { checkBundles(t, restoreSample(t, backup), 1) })
		t.Run("archive", func(t *testing.T) { checkBundles(t, restoreArchive(t, vault), 1) })
	}
}
