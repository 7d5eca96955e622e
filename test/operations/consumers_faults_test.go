//go:build extras

package operations

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestAWorkerGetsAndKeepsItsLeaseWhileSyncsAreSlow(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1, Lab: true})
	s.weir("consumer", "add", "books", "--shards", "1")
	s.write(batchWrites)
	// Beside a checkpoint a save waits for four syncs. They must outlast its lease, and fit in the ten seconds of a command.
	s.postJSON(0, api.PathLab, `{"sync_micros": 2100000}`)
	c := s.client()
	lease, err := c.Claim(s.context(), api.Claim{Consumer: "books", Worker: "w"})
	s.must(err)
	for position := range uint64(4) {
		s.must(c.Save(s.context(), lease.Save(lease.Cursor.At(position))))
	}
}

func TestAValidatorWithoutTheArchivesKeySendsReadersOn(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	identity, recipient := s.newArchiveKey()
	s.weir("consumer", "add", "books", "--shards", "1")
	s.weir("archive", "set", "file://"+t.TempDir(), "--recipient", recipient)
	s.must(s.Stop(s.context(), 2))
	s.SetArchiveIdentity(identity)
	s.must(s.Restart(2))
	s.awaitVoters(0, 1, 2)
	s.write(2 * batchWrites)
	first, err := s.client().Read(s.context(), client.Query{From: 1, Limit: 1})
	s.must(err)
	s.weir("archive", "status", "--wait", "1m")
	s.trim(batchWrites, 0, 1, 2)
	_, err = s.Endpoint(0).Call(s.context(), api.PathRecords+"?from=1", nil, new(api.Page))
	s.failsWith(api.Repairing, err)
	_, err = s.Endpoint(0).Call(s.context(), api.PathLookup+"?gateway="+s.key.Gateway+"&id="+first.Records[0].ID.String(), nil, new(api.Record))
	s.failsWith(api.Repairing, err)
	s.says("resumed: 0", "consumer", "resume", "books", "--skip-trimmed", "--endpoint", s.URL(0))
	s.must(s.Stop(s.context(), 0, 2))
	s.SetArchiveIdentity("")
	s.must(s.Restart(0)) // which has now never heard from the holder
	s.must(s.WaitReady(s.context(), 0))
	s.says("resumed: 0", "consumer", "resume", "books", "--skip-trimmed", "--endpoint", s.URL(0))
	s.weir("consumer", "add", "audit", "--shards", "1", "--endpoint", s.URL(0))
	s.SetArchiveIdentity(identity)
	s.must(s.Restart(2))
	s.consumesExactly(client.Worker{Consumer: "books"}, 1, s.last())
	s.consumesExactly(client.Worker{Consumer: "audit"}, 1, s.last())
}

func TestALagReachesIntoTheArchive(t *testing.T) {
	t.Parallel()
	const age = 10 * time.Second
	s := start(t, cluster.Options{Validators: 1})
	s.weir("archive", "set", "file://"+t.TempDir(), "--no-encryption")
	s.write(batchWrites)
	written := time.Now()
	time.Sleep(age)
	s.write(batchWrites)
	s.weir("archive", "status", "--wait", "1m")
	s.trim(batchWrites, 0)
	s.must(s.Stop(s.context(), 0)) // so that it forgets when the log's end was there
	s.must(s.Restart(0))
	s.awaitVoters(0)
	s.weir("consumer", "add", "books", "--shards", "1", "--from", "2")
	s.await(0, "the lag of the archived record", func(status api.Status) bool {
		return status.Consumers[0].LagSeconds > (time.Since(written) - age/2).Seconds()
	})
}

func TestACursorOfAnotherShardingIsRefused(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.weir("consumer", "add", "books", "--shards", "4")
	s.write(batchWrites)
	claimAt := func(position uint64) error {
		_, err := s.client().Claim(s.context(), api.Claim{Consumer: "books", Shard: 1, Worker: "w", Cursor: s.lastCursor().At(position)})
		return err
	}
	s.weir("consumer", "remove", "books")
	s.weir("consumer", "add", "books", "--shards", "4")
	s.must(claimAt(9))
	s.weir("consumer", "remove", "books")
	s.weir("consumer", "add", "books", "--shards", "2", "--from", "6")
	s.failsWith(api.ConsumerStopped, claimAt(9))
	s.must(claimAt(5))
	s.must(claimAt(9)) // which this shard's own worker may now have stored
}

func TestAStalledFollowerJudgesNoClaim(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Lab: true})
	s.weir("consumer", "add", "books", "--shards", "1")
	leader := s.leader()
	stalled := (leader + 1) % s.Size()
	lease, err := s.client(stalled).Claim(s.context(), api.Claim{Consumer: "books", Worker: "first"})
	s.must(err)
	isBehind := func(err error) bool { return api.ReasonOf(err) == api.CatchingUp || api.ReasonOf(err) == api.NoLeader }
	s.postJSON(stalled, api.PathLab, `{"disk_full": true}`)
	s.await(stalled, "a stall", func(api.Status) bool {
		s.write(batchWrites, leader)
		_, err := s.Endpoint(stalled).Call(s.context(), api.PathRecords+"?from=1&limit=1", nil, new(api.Page))
		return isBehind(err)
	})
	release := lease.Save(lease.Cursor)
	release.Release = true
	s.must(s.client(leader).Save(s.context(), release))
	_, err = s.Endpoint(stalled).Call(s.context(), api.PathClaim, api.Claim{Consumer: "books", Worker: "standby"}, new(api.Lease))
	if !isBehind(err) {
		t.Fatalf("a claim of a free shard got %v", err)
	}
}
