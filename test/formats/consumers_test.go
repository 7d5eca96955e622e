//go:build extras

package formats

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
)

// The sample "consumers" is a data folder at level 4, or from v6 on at level 5. Shard 0 of "books" was saved before its trim, and shard 1 after it.
const consumersSample = "consumers"

var savedPositions = [...]uint64{trimmed + 7, records}

func writeConsumers(t *testing.T, set string) {
	c, admin := startWithShop(t)
	admin(api.Command{AddConsumer: &api.AddConsumer{Name: "books", Shards: 2, HoldRetention: true, Tokens: []string{"samples"}}})
	worker := connect(t, c, 0)
	g := gatewayOf(t, worker, keyAt(1))
	for position := 1; position <= records; position++ {
		must(t, g.Write(t.Context(), entryAt(position)))
	}
	save := func(shard uint32, position uint64) {
		lease, err := worker.Claim(t.Context(), api.Claim{Consumer: "books", Shard: shard, Worker: "clerk"})
		must(t, err)
		must(t, worker.Save(t.Context(), lease.Save(lease.Cursor.At(position))))
	}
	save(0, savedPositions[0])
	save(1, trimmed)
	admin(api.Command{Trim: &api.Through{Position: trimmed}})
	awaitStatus(t, worker, func(status api.Status) bool { return status.FirstPosition > 1 })
	save(1, savedPositions[1])
	saveTrimmedFolder(t, c, filepath.Join(set, consumersSample))
}

func TestSampleConsumersKeepTheirCursors(t *testing.T) {
	for _, set := range setsWith(t, consumersSample) {
		c := start(t)
		loadFolder(t, c, set, consumersSample)
		admit(t, c.DataDir(0), c.Token())
		weir(t, "vouch", "--config", c.ConfigPath(0), "--yes")
		must(t, c.Restart(0))
		must(t, c.WaitReady(t.Context(), 0))
		found, err := connect(t, c, 0).Consumers(t.Context(), "books")
		must(t, err)
		if books := found[0]; !books.HoldRetention || [...]uint64{books.Each[0].Cursor.Position, books.Each[1].Cursor.Position} != savedPositions {
			t.Errorf("%s: got %+v", set, books)
		}
		// Only level 5 has kept the consumer's tokens and its shards' start.
		tokens, refusal := "a token named samples", api.Trimmed
		if filepath.Base(set) == "v5" {
			tokens, refusal = "waits for it", api.ConsumerStopped
		}
		result, err := c.Admin(t.Context(), api.Command{SetConsumer: &api.SetConsumer{Name: "books", HoldRetention: true}})
		must(t, err)
		_, err = connect(t, c, 0).Claim(t.Context(), api.Claim{Consumer: "books", Worker: "clerk", Cursor: found[0].Each[0].Cursor.At(0)})
		if !strings.HasSuffix(result.Message, tokens) || api.ReasonOf(err) != refusal {
			t.Errorf("%s: the consumer is described as %q, and a worker with no work yet got %v", set, result.Message, err)
		}
	}
}

// The sample "stopped-shard" is a data folder that was restored from a backup, which stopped the one shard of "books".
const stoppedShardSample = "stopped-shard"

func writeStoppedShard(t *testing.T, set string) {
	c, admin := startWithShop(t)
	admin(api.Command{AddConsumer: &api.AddConsumer{Name: "books", Shards: 1, Tokens: []string{"samples"}}})
	worker, backup := connect(t, c, 0), t.TempDir()
	commitBatches(t, worker, 1, rotatedAt)
	lease, err := worker.Claim(t.Context(), api.Claim{Consumer: "books", Worker: "clerk"})
	must(t, err)
	must(t, worker.Save(t.Context(), lease.Save(lease.Cursor.At(rotatedAt))))
	weir(t, "backup", backup, "--profile", c.ProfilePath())
	must(t, c.Wipe(0))
	weir(t, c.KeepingRights("restore", backup, "--config", c.ConfigPath(0))...)
	must(t, c.Restart(0))
	must(t, c.WaitReady(t.Context(), 0))
	saveFolder(t, c, filepath.Join(set, stoppedShardSample))
}

func TestASampleShardStaysStopped(t *testing.T) {
	for _, set := range setsWith(t, stoppedShardSample) {
		c := start(t)
		loadFolder(t, c, set, stoppedShardSample)
		admit(t, c.DataDir(0), readToken)
		weir(t, "verify", c.DataDir(0))
		weir(t, "vouch", "--config", c.ConfigPath(0), "--yes")
		must(t, c.Restart(0))
		reader := connect(t, c, 0)
		awaitStatus(t, reader, func(status api.Status) bool { return status.Ready })
		found, err := reader.Consumers(t.Context(), "books")
		must(t, err)
		if shard := found[0].Each[0]; shard.State != api.ShardStopped || shard.Cursor.Position != rotatedAt {
			t.Errorf("%s: got %+v", set, shard)
		}
	}
}
