//go:build extras

package operations

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

func (s *site) clientOverGRPC() *client.Client {
	s.t.Helper()
	config := s.config()
	transports, err := grpctransport.DialPlain(s.GRPCAddrs(), s.Token())
	s.must(err)
	config.Transports = transports
	return s.connect(config)
}

func TestACursorOfAnotherShardIsRefusedUnderAnyName(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1, GRPC: true})
	s.write(batchWrites)
	s.weir("consumer", "add", "old", "--shards", "2")
	s.weir("consumer", "add", "renamed", "--shards", "2")
	s.weir("consumer", "add", "split", "--shards", "4")
	s.weir("consumer", "add", "after", "--shards", "4", "--from", "6")
	for _, c := range []*client.Client{s.client(), s.clientOverGRPC()} {
		claim := func(consumer string, shard uint32, cursor api.Cursor) (api.Lease, error) {
			return c.Claim(s.context(), api.Claim{Consumer: consumer, Shard: shard, Worker: "w", Cursor: cursor})
		}
		lease, err := claim("old", 0, api.Cursor{})
		s.must(err)
		page, err := c.Read(s.context(), client.Query{Cursor: lease.Cursor, Filter: lease.Filter()})
		s.must(err)
		_, err = claim("renamed", 0, page.Cursor)
		s.must(err)
		_, err = claim("after", 3, page.Cursor.At(5))
		s.must(err)
		_, err = claim("split", 0, page.Cursor)
		s.failsWith(api.ConsumerStopped, err)
		_, err = claim("old", 1, page.Cursor)
		s.failsWith(api.ConsumerStopped, err)
		other, err := claim("old", 1, api.Cursor{})
		s.must(err)
		s.failsWith(api.Malformed, c.Save(s.context(), other.Save(page.Cursor)))
		_, err = c.Read(s.context(), client.Query{Cursor: page.Cursor, Filter: other.Filter()})
		s.failsWith(api.Malformed, err)
	}
}

func TestACursorKeepsItsFilterThroughABackupAndARestore(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.weir("consumer", "add", "books", "--shards", "2")
	s.write(batchWrites)
	s.backUp(dir)
	kept, shard := s.through(s.last()), api.Filter{Shard: api.Shard{Of: 2}}
	fromBackup := weirJSON[api.Record](s, "read", "--backup", dir, "--gateway", s.key.Gateway, "--limit", "1").Cursor.String()
	s.weir("read", "--backup", dir, "--gateway", s.key.Gateway, "--cursor", fromBackup)
	s.fails("read", "--backup", dir, "--cursor", fromBackup)
	s.fails("read", "--cursor", fromBackup)

	s.write(batchWrites)
	page, err := s.client().Read(s.context(), client.Query{Filter: shard})
	s.must(err)
	s.restore(dir, kept)
	_, err = s.client().Read(s.context(), client.Query{Cursor: page.Cursor, Filter: shard})
	if lost, ok := errors.AsType[*client.EpochError](err); !ok || lost.Resume.Tag != shard.Tag() {
		t.Fatalf("a reader of lost records got %#v", err)
	}
	held := page.Cursor.At(batchWrites).String()
	if output, code := s.run("consumer", "resume", "books", "--shard", "1", "--cursor", held); code != cli.ExitRejected {
		t.Fatalf("a resume from another shard's record exited with %d: %s", code, output)
	}
	s.weir("consumer", "resume", "books", "--shard", "0", "--cursor", held)
}

func TestAWorkersOwnCursorDoesNotUndoAMove(t *testing.T) {
	t.Parallel()
	s, stored := start(t, cluster.Options{Validators: 1}), new(api.Cursor)
	s.weir("consumer", "add", "books", "--shards", "1")
	s.write(batchWrites)
	for _, c := range []struct {
		at, from uint64
		move     []string
	}{{9, 4, []string{"--from", "4"}}, {2, 8, []string{"--from", "8", "--skip-unread"}}} {
		*stored = s.lastCursor().At(c.at)
		s.consumesExactly(withCursor("books", stored), c.at+1, s.last())
		s.weir(append([]string{"consumer", "resume", "books"}, c.move...)...)
		records, err := s.consume(s.client(), withCursor("books", stored), s.last())
		stop, ok := errors.AsType[*api.Error](err)
		if !ok || stop.Reason != api.ConsumerStopped || len(records) > 0 {
			t.Fatalf("after %v, a worker at position %d got %d records, and %v", c.move, c.at, len(records), err)
		}
		*stored = stop.Cursor
		s.consumesExactly(withCursor("books", stored), c.from, s.last())
	}
}

func TestAWorkerNoticesThatARestoreOnOtherHostsWasGivenUp(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{GRPC: true}), filepath.Join(t.TempDir(), "backup")
	worker := client.Worker{Consumer: "books"}
	stops := func() {
		t.Helper()
		for _, c := range []*client.Client{s.client(), s.clientOverGRPC()} {
			_, err := c.Claim(s.context(), api.Claim{Consumer: "books", Worker: "w", Epoch: worker.Epoch})
			s.failsWith(api.ConsumerStopped, err)
		}
	}
	s.weir("consumer", "add", "books", "--shards", "1")
	s.write(batchWrites)
	s.backUp(dir)
	kept, common := s.through(s.last()), s.lastCursor()
	s.write(batchWrites)
	s.consumesExactly(worker, 1, s.last())
	s.must(s.Stop(s.context(), 0, 1, 2))
	for i := range s.Size() {
		s.must(os.Rename(s.DataDir(i), s.DataDir(i)+"-aside"))
		s.must(os.Mkdir(s.DataDir(i), 0o700))
	}
	s.restore(dir, kept)
	s.weir("consumer", "resume", "books", "--cursor", common.String())
	stops()
	worker.Epoch = s.lastCursor().Epoch
	s.consumesExactly(worker, 1, s.last())

	s.must(s.Reboot(0, 1, 2))
	for i := range s.Size() {
		s.must(errors.Join(os.RemoveAll(s.DataDir(i)), os.RemoveAll(s.DataDir(i)+"-host"), os.Rename(s.DataDir(i)+"-aside", s.DataDir(i))))
	}
	s.must(s.Restart(0, 1, 2))
	s.awaitVoters(0, 1, 2)
	stops()
}

func TestAJobThatIsStoppedInAPageKeepsWhatItHasFinished(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.write(2 * batchWrites)
	const lastFinished = 12
	// Unless it says so, what it has finished is the pages of 1, 2 and 4 records.
	for name, next := range map[string]uint64{"silent": 8, "telling": lastFinished + 1} {
		s.weir("consumer", "add", name, "--shards", "1")
		ctx, stop := context.WithCancel(s.context())
		err := s.client().Consume(ctx, client.Worker{Consumer: name, Apply: func(ctx context.Context, _ api.Lease, page api.Page) error {
			for _, record := range page.Records {
				if record.Position > lastFinished {
					stop()
					<-ctx.Done()
					break
				} else if name == "telling" {
					client.Done(ctx, record)
				}
			}
			return nil
		}})
		if stop(); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		s.consumesExactly(client.Worker{Consumer: name}, next, s.last())
	}
}
