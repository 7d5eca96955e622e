//go:build extras

package operations

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/outbox"
)

// merchant has an outbox. Its transfers are numbered from 0, and it cancels a few.
type merchant struct {
	*outbox.Outbox
	key  client.Key
	made uint64
	// settled has every transfer, and positions what the outbox said of each.
	settled   []*client.Entry
	positions map[api.ID]uint64
}

func (s *site) newMerchant(name string) *merchant {
	key := s.register(name)
	box, err := outbox.Open(outbox.Config{Dir: s.t.TempDir(), Init: true, Cluster: s.config(), Key: key, CheckEvery: outbox.DefaultCheckEvery / 2, Log: slog.New(slog.DiscardHandler)})
	s.must(err)
	s.t.Cleanup(func() { s.must(box.Close()) })
	return &merchant{Outbox: box, key: key}
}

func (m *merchant) putNext() (outbox.Name, error) {
	name := transferNamed(fmt.Sprint(m.made))
	_, err := m.Put(name, entryFor(m.made).Payload)
	m.made++
	return name, err
}

// rush keeps a backlog in the outbox until ctx ends.
func (m *merchant) rush(ctx context.Context, backlog int) error {
	for pause.For(ctx, loadPause) {
		for range backlog - int(m.Status().Waiting) {
			if name, err := m.putNext(); err != nil {
				return err
			} else if m.made%25 == 0 {
				_, _ = m.Cancel(name) // it may be too late
			}
		}
	}
	return nil
}

// settle waits for every transfer.
func (s *site) settle(ctx context.Context, m *merchant) {
	_, err := m.putNext() // which commits only once the outbox has gone back for the lost ones
	s.must(err)
	m.positions = map[api.ID]uint64{}
	for number := m.made; number > 0; number-- {
		transfer, err := m.Wait(ctx, transferNamed(fmt.Sprint(number-1)))
		s.must(err)
		e := &client.Entry{ID: transfer.ID, Void: transfer.State == outbox.Cancelled}
		if !e.Void {
			e.Payload = entryFor(number - 1).Payload
		}
		m.settled, m.positions[e.ID] = append(m.settled, e), transfer.Position
	}
}

// retry requires a retry of each settled transfer to get the same position.
func (m *merchant) retry(ctx context.Context, g *client.Gateway) error {
	if err := g.Write(ctx, m.settled...); err != nil {
		return err
	}
	for _, e := range m.settled {
		if !e.Result.Duplicate || e.Result.Position != m.positions[e.ID] {
			return fmt.Errorf("the retry of position %d got %+v", m.positions[e.ID], e.Result)
		}
	}
	return nil
}

func (s *site) holdsTrimmedIDs(location, identity string) bool {
	b, err := bucket.Open(location)
	s.must(err)
	identities, err := archive.ReadIdentities(identity)
	s.must(err)
	a, err := archive.Open(s.context(), b, identities, "")
	s.must(err)
	return a.IDs != nil && a.IDs.Through.Position > 0
}

func TestAllNineDisksAreLostAndTheBucketRestoresEveryTransferOnce(t *testing.T) {
	t.Parallel()
	const bound = 100
	s := startWithS3Key(t, cluster.Options{
		Validators: 9, Disk: cluster.Disk{Sync: 100 * time.Millisecond}, Bound: api.Bound{MaxBacklog: bound}, OutboxTurn: 20 * time.Second,
		Retention: api.Retention{MaxBytes: 64 << 10, RememberIDSeconds: new(int64(api.RememberIDs.Seconds()))},
	})
	endpoint, down := s.startBreakableS3()
	location := "s3://vault/weir?endpoint=" + endpoint
	identity, recipient := s.newArchiveKey()
	s.weir("archive", "set", location, "--recipient", recipient)

	rushing, lose := context.WithCancel(t.Context())
	defer lose()
	var tills errgroup.Group
	merchants := []*merchant{s.newMerchant("baker"), s.newMerchant("grocer"), s.newMerchant("tailor")}
	for _, m := range merchants {
		tills.Go(func() error { return m.rush(rushing, bound) })
	}
	first := s.await(0, "a trim", func(status api.Status) bool { return status.FirstPosition > 1 })
	uploader := slices.IndexFunc(upTo(9), func(i int) bool { return s.Name(i) == first.Archive.Uploader })
	other := (uploader + 1) % 9
	s.must(s.Kill(uploader))
	second := s.await(other, "another uploader", func(status api.Status) bool {
		return status.Archive.Uploader != first.Archive.Uploader && status.FirstPosition > first.Archive.Position
	})
	// A restore begins at a trim only once its IDs have been sealed and uploaded.
	s.await(other, "a trim's IDs in the bucket", func(api.Status) bool { return s.holdsTrimmedIDs(location, identity) })
	down.Store(true)
	acknowledged := s.status(other).LastPosition + 3*bound
	s.await(other, "writes that the bucket lacks", func(status api.Status) bool { return status.LastPosition > acknowledged })
	s.must(s.Wipe(upTo(9)...))
	lose()
	s.must(tills.Wait())

	down.Store(false)
	s.fails("restore", location, "--config", s.ConfigPath(0))
	s.weir("restore", location, "--config", s.ConfigPath(0), "--identity", identity)
	kept := weirJSON[folder.Verdict](s, "verify", s.DataDir(0))
	if kept.First == 1 || kept.Last < second.Archive.Position || kept.Last >= acknowledged {
		t.Fatalf("the archive had reached %d of %d, and the restored log holds %d to %d", second.Archive.Position, acknowledged, kept.First, kept.Last)
	}
	s.must(s.Restart(upTo(9)...))
	s.awaitVoters(upTo(9)...)
	settling := s.context() // the outboxes' turns take 40 s of it
	for _, m := range merchants {
		s.settle(settling, m)
	}
	retries, retrying := errgroup.WithContext(s.context())
	for _, m := range merchants {
		g := s.gateway(m.key)
		retries.Go(func() error { return m.retry(retrying, g) })
	}
	s.must(retries.Wait())
	var made uint64
	told := map[uint64]*client.Entry{}
	for _, m := range merchants {
		for _, e := range m.settled {
			told[e.Result.Position] = e
		}
		made += m.made
	}
	s.awaitArchived()
	if verdict := weirJSON[folder.Verdict](s, "verify", location, "--identity", identity); uint64(len(told)) != made || verdict.Signatures != made {
		t.Fatalf("%d transfers have %d positions, and the archive is %+v", made, len(told), verdict)
	}
	t.Logf("of %d transfers, the bucket had %d; the restore copied them from %d on", made, kept.Last, kept.First)

	s.restore(location, s.ledger, "--identity", identity, "--all-history")
	for reader, query := s.client(0), (client.Query{}); len(told) > 0; {
		page, err := reader.Read(s.context(), query)
		if s.must(err); len(page.Records) == 0 {
			t.Fatalf("the log lacks %d transfers", len(told))
		}
		for _, r := range page.Records {
			if e := told[r.Position]; e == nil || r.ID != e.ID || r.Void != e.Void || !slices.Equal(r.Payload, e.Payload) {
				t.Fatalf("the log holds %+v for %+v", r, e)
			}
			delete(told, r.Position)
		}
		query.Cursor = page.Cursor
	}
}

func TestAnArchiveGoesOnInAnEpochThatWasVouchedFor(t *testing.T) {
	t.Parallel()
	s, location := start(t, cluster.Options{}), "file://"+t.TempDir()
	s.awaitVoters(0, 1, 2)
	s.weir("archive", "set", location, "--no-encryption")
	s.write(200)
	clustertest.Fork(t, s.Cluster, func() {
		s.ledger = s.through(200)
		s.write(100)
		s.awaitArchived()
	})
	s.must(s.Kill(1))
	s.trim(300, 0, 2)
	if verdict := weirJSON[folder.Verdict](s, "verify", location); verdict.Last != 300 || verdict.Signatures < 400 {
		t.Fatalf("the archive must hold the undone records too: %+v", verdict)
	}
	s.restore(location, s.ledger, "--all-history")
	s.checkWholeHistory()
}

func TestNoTrimPassesRecordsThatTheBucketHasLostSinceTheirUpload(t *testing.T) {
	t.Parallel()
	s, vault := start(t, cluster.Options{}), t.TempDir()
	s.weir("archive", "set", "file://"+vault, "--no-encryption")
	for _, trim := range [][]string{{"trim", "--through", "400", "--yes"}, {"retention", "--max-age", "1s", "--yes"}} {
		earlier, before := s.copyOf(vault), s.last()
		s.write(400)
		s.awaitArchived()
		s.must(os.Rename(vault, t.TempDir()+"/lost"))
		s.must(os.Rename(earlier, vault))
		s.weir(trim...)
		s.await(0, "the trim", func(status api.Status) bool { return status.FirstPosition > before+1 })
	}
	s.restore("file://"+vault, s.ledger, "--all-history")
	s.checkWholeHistory()
}

func TestATrimThatIsRepeatedLaterReadsTheArchiveAnew(t *testing.T) {
	t.Parallel()
	s, vault, away := start(t, cluster.Options{}), t.TempDir(), t.TempDir()+"/away"
	s.weir("archive", "set", "file://"+vault, "--no-encryption")
	s.write(400)
	s.awaitArchived()
	trim := []string{"trim", "--through", "400", "--yes"}
	s.must(os.Rename(vault, away))
	s.fails(trim...)
	s.awaitArchiveProblem(api.ArchiveUnavailable)
	s.must(os.Rename(away, vault))
	s.awaitArchiveProblem("")    // and that round has read for the trim that failed
	time.Sleep(15 * time.Second) // a reading counts for ten
	s.must(os.Rename(vault+"/records", away))
	s.weir(trim...)
	s.restore("file://"+vault, s.ledger, "--all-history")
	s.checkWholeHistory()
}
