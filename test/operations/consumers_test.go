//go:build extras

package operations

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/client/unzstd"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/operator/cli"
)

// consume runs a worker until it has passed a position, or fails.
func (s *site) consume(c *client.Client, w client.Worker, through uint64) (records []api.Record, err error) {
	ctx, stop := context.WithCancel(s.context())
	defer stop()
	w.Apply = func(_ context.Context, _ api.Lease, page api.Page) error {
		if records = append(records, page.Records...); page.Cursor.Position >= through {
			stop()
		}
		return nil
	}
	if err = c.Consume(ctx, w); errors.Is(err, context.Canceled) {
		err = nil
	}
	return records, err
}

// consumesExactly is for a consumer with one shard.
func (s *site) consumesExactly(w client.Worker, from, through uint64) {
	s.t.Helper()
	records, err := s.consume(s.client(), w, through)
	if s.must(err); uint64(len(records)) != through+1-from {
		s.t.Fatalf("got %d records, for positions %d to %d", len(records), from, through)
	}
	for i, r := range records {
		if want := s.at(from + uint64(i)); r.ID != want.ID || string(r.Payload) != string(want.Payload) || r.Gateway != s.key.Gateway {
			s.t.Fatalf("record %d is %+v", from+uint64(i), r)
		}
	}
}

// lastCursor is the one that a worker gets with the log's last record.
func (s *site) lastCursor() api.Cursor {
	s.t.Helper()
	page, err := s.client().Read(s.context(), client.Query{})
	s.must(err)
	return page.Records[s.last()-1].Cursor
}

func (s *site) failsWith(reason api.Reason, err error) {
	s.t.Helper()
	if !client.HasReason(err, reason) {
		s.t.Fatalf("got %v, want %s", err, reason)
	}
}

func TestShardsDivideTheGatewaysAndKeepEachOnesOrder(t *testing.T) {
	t.Parallel()
	const shards, gateways, each = 3, 7, 20
	s := start(t, cluster.Options{GRPC: true})
	s.weir("consumer", "add", "books", "--shards", fmt.Sprint(shards))
	for i := range gateways {
		key := seededKey(fmt.Sprint("shop-", i), 1)
		s.must(s.AddGateways(s.context(), []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}))
		s.must(s.gateway(key).Write(s.context(), s.newEntries(each)...))
	}
	overGRPC := s.config()
	transports, err := grpctransport.DialPlain(s.GRPCAddrs(), s.Token())
	s.must(err)
	overGRPC.Transports = transports
	compressed := s.config()
	compressed.Unzstd = unzstd.Reader
	clients := []*client.Client{s.client(), s.connect(overGRPC), s.connect(compressed)}
	if page, err := clients[2].Read(s.context(), client.Query{}); err != nil || len(page.Records) != gateways*each {
		t.Errorf("a compressed page has %d records: %v", len(page.Records), err)
	}

	var positions []uint64
	shardOf := map[string]uint32{}
	for shard := range uint32(shards) {
		records, err := s.consume(clients[shard], client.Worker{Consumer: "books", Shard: shard}, gateways*each)
		if s.must(err); len(records) < gateways/shards*each {
			t.Errorf("shard %d has only %d records", shard, len(records))
		}
		for i, r := range records {
			if other, seen := shardOf[r.Gateway]; seen && other != shard || i > 0 && r.Position <= records[i-1].Position {
				t.Fatalf("position %d is out of place in shard %d", r.Position, shard)
			}
			shardOf[r.Gateway], positions = shard, append(positions, r.Position)
		}
	}
	if slices.Sort(positions); len(positions) != gateways*each || len(slices.Compact(positions)) != gateways*each {
		t.Errorf("the shards have positions %v", positions)
	}
	if c := weirJSON[api.ConsumerList](s, "consumer", "list").Consumers[0]; c.Lag != 0 || c.States[api.ShardIdle] != shards {
		t.Errorf("workers that have left in good order leave %+v", c)
	}
}

func TestAStandbyTakesOverAndTheOldWorkerIsFenced(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	c := s.client()
	s.weir("consumer", "add", "books", "--shards", "1")
	s.write(2 * batchWrites)
	old, err := c.Claim(s.context(), api.Claim{Consumer: "books", Worker: "old"})
	s.must(err)
	s.must(c.Save(s.context(), old.Save(old.Cursor.At(7))))
	s.failsWith(api.Malformed, c.Save(s.context(), old.Save(old.Cursor.At(s.last()+1))))
	_, err = c.Claim(s.context(), api.Claim{Consumer: "books", Worker: "rival"})
	s.failsWith(api.ShardHeld, err)

	s.must(s.Kill(s.leader()))
	s.consumesExactly(client.Worker{Consumer: "books"}, 8, s.last())
	s.failsWith(api.Fenced, c.Save(s.context(), old.Save(old.Cursor.At(9))))
	if lag := weirJSON[api.ConsumerList](s, "consumer", "list").Consumers[0].Lag; lag != 0 {
		t.Errorf("the fenced save has left a lag of %d", lag)
	}
}

func TestRetentionWaitsForOneConsumerAndStopsAnother(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.weir("consumer", "add", "books", "--shards", "1", "--hold-retention")
	s.weir("consumer", "add", "fraud", "--shards", "1")
	_, err := s.Admin(s.context(), api.Command{SetRetention: &api.RetentionChange{MaxBytes: new(int64(1))}})
	s.must(err)
	s.write(20 * batchWrites)
	if _, code := s.run("trim", "--through", fmt.Sprint(s.last()), "--yes"); code != cli.ExitRejected {
		t.Errorf("a trim past the consumer exited with %d", code)
	}
	status := s.await(0, "a lag", func(status api.Status) bool { return status.Consumers[0].LagSeconds >= 1 })
	if status.FirstPosition != 1 || status.Consumers[0].Lag != s.last() {
		t.Fatalf("the log starts at %d, with %+v", status.FirstPosition, status.Consumers)
	}
	s.consumesExactly(client.Worker{Consumer: "books"}, 1, s.last())
	s.await(0, "a trim", func(status api.Status) bool { return status.FirstPosition > 1 })
	_, err = s.Admin(s.context(), api.Command{SetRetention: &api.RetentionChange{MaxBytes: new(int64(0))}})
	s.must(err)
	s.write(batchWrites)
	first := s.status(0).FirstPosition

	_, err = s.consume(s.client(), client.Worker{Consumer: "fraud"}, s.last())
	if failure, _ := errors.AsType[*api.Error](err); failure == nil || failure.Reason != api.Trimmed || failure.Cursor.Position != first-1 {
		t.Fatalf("after a trim to %d: %v", first, err)
	}
	if _, code := s.run("consumer", "resume", "fraud"); code != cli.ExitRejected {
		t.Errorf("a plain resume past a trim exited with %d", code)
	}
	s.weir("consumer", "resume", "fraud", "--skip-trimmed")
	s.consumesExactly(client.Worker{Consumer: "fraud"}, first, s.last())
}

func TestAWorkerGoesOnFromTheArchive(t *testing.T) {
	t.Parallel()
	s, vault := start(t, cluster.Options{Validators: 1}), "file://"+t.TempDir()
	s.weir("consumer", "add", "books", "--shards", "1")
	_, err := s.Admin(s.context(), api.Command{SetArchive: &api.SetArchive{Location: vault, NoEncryption: true}})
	s.must(err)
	s.write(6 * batchWrites)
	s.weir("consumer", "resume", "books", "--from", "4", "--skip-unread")
	s.await(0, "the archive", func(status api.Status) bool { return status.Archive.Position == s.last() })
	s.trim(4*batchWrites, 0)
	s.write(batchWrites)
	s.consumesExactly(client.Worker{Consumer: "books"}, 4, s.last())
	s.weir("consumer", "add", "audit", "--shards", "1", "--from", "2")
	s.consumesExactly(client.Worker{Consumer: "audit"}, 2, s.last())
}

func TestEachRestoreStopsEveryConsumer(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.weir("consumer", "add", "books", "--shards", "1")
	s.weir("consumer", "add", "fraud", "--shards", "1")
	s.write(batchWrites)
	kept, fraud := s.last(), client.Worker{Consumer: "fraud"}
	s.consumesExactly(fraud, 1, kept)
	old, err := s.client().Claim(s.context(), api.Claim{Consumer: "books", Worker: "old"})
	s.must(err)
	s.backUp(dir)
	s.write(batchWrites)

	// The second epoch does not descend from the first, so nothing that was read in that one counts.
	for _, keptForWorker := range []uint64{kept, 0} {
		page, err := s.client().Read(s.context(), client.Query{})
		s.must(err)
		stored := page.Cursor
		s.restore(s.copyOf(dir), s.through(kept))
		s.write(2 * batchWrites)

		s.failsWith(api.Fenced, s.client().Save(s.context(), old.Save(old.Cursor)))
		if _, code := s.run("tail", "--consumer", "fraud"); code != cli.ExitRecovered {
			t.Errorf("weir tail exited with %d", code)
		}
		fraud.Epoch = s.lastCursor().Epoch
		if _, code := s.run("tail", "--consumer", "fraud", "--epoch", fmt.Sprint(fraud.Epoch)); code != cli.ExitRecovered {
			t.Errorf("weir tail in the new epoch exited with %d", code)
		}
		s.weir("consumer", "resume", "fraud", "--position", fmt.Sprint(kept), "--epoch", "1")
		s.consumesExactly(fraud, kept+1, s.last())

		books := client.Worker{Consumer: "books", Cursor: func(context.Context) (api.Cursor, error) { return stored, nil }}
		if _, err := s.consume(s.client(), books, s.last()); !errors.As(err, new(*client.EpochError)) {
			t.Fatalf("a worker that cannot undo got %v", err)
		}
		books.Undo = func(_ context.Context, kept api.Cursor) error {
			stored = kept
			return nil
		}
		s.consumesExactly(books, keptForWorker+1, s.last())
	}
}

func TestAVouchStopsEveryConsumer(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.weir("consumer", "add", "fraud", "--shards", "1")
	s.write(batchWrites)
	read, fraud := s.last(), client.Worker{Consumer: "fraud"}
	s.consumesExactly(fraud, 1, read)
	applied := s.lastCursor()
	s.must(s.Reboot(0, 1, 2))
	s.must(s.Restart(0, 1))
	clustertest.Vouch(t, s.Cluster, 0, 2)
	s.must(s.WaitReady(s.context(), 0, 1))
	s.write(batchWrites, 0, 1)
	_, err := s.consume(s.client(), fraud, s.last())
	s.failsWith(api.ConsumerStopped, err)
	s.weir("consumer", "resume", "fraud", "--cursor", applied.String())
	s.consumesExactly(fraud, read+1, s.last())
}

func TestAPageComesAgainIfItsWorkerLeftItAtAShutdown(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.weir("consumer", "add", "books", "--shards", "1")
	s.write(batchWrites)
	ctx, stop := context.WithCancel(s.context())
	defer stop()
	err := s.client().Consume(ctx, client.Worker{Consumer: "books", Apply: func(ctx context.Context, _ api.Lease, page api.Page) error {
		if len(page.Records) > 0 {
			stop()
			<-ctx.Done()
		}
		return nil
	}})
	if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	s.write(batchWrites)
	s.consumesExactly(client.Worker{Consumer: "books"}, 1, s.last())
}
