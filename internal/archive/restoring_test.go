package archive_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestNoClusterIsTakenForGoneWhileItsArchiveGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, location := newWorld(t, 0), "file://"+t.TempDir()
		seen, err := bucket.Open(location)
		w.must(err)
		w.setPlainArchive(location)
		w.uploadTo(seen)
		o := folder.RestoreOptions{Founder: w.founder()}
		o.Gone, o.Inquire = []string{"v1"}, func(context.Context, string) (wire.Standing, error) { return wire.Standing{}, errFault }
		w.write(1)
		source := w.source()
		time.AfterFunc(12*time.Second, func() { (&archive.Uploader{Name: "v1", Sizes: tiny}).Step(t.Context(), seen, source) })
		for _, want := range []error{folder.ErrLive, nil} {
			a, err := archive.Open(t.Context(), seen, nil, "")
			if err == nil {
				_, err = folder.RestoreArchive(t.Context(), a, memdisk.New(), o, &folder.Progress{})
			}
			if !errors.Is(err, want) {
				t.Fatalf("want %v, got %v", want, err)
			}
		}
	})
}

func TestAnIdleClusterIsTakenForGoneOnlyIfItDoesNotWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, location := newWorld(t, 0), "file://"+t.TempDir()
		seen, err := bucket.Open(location)
		w.must(err)
		w.setPlainArchive(location)
		w.uploadTo(seen)
		cluster := w.source().State.Checkpoint.Cluster
		o := folder.RestoreOptions{Founder: w.founder()}
		o.Gone, o.Inquire = []string{"v1"}, func(context.Context, string) (wire.Standing, error) { return wire.Standing{}, errFault }
		time.Sleep(30 * 24 * time.Hour)
		for _, works := range []bool{false, true, false, true} { // so that an earlier call and an earlier answer are both there
			answered := make(chan error, 1)
			time.AfterFunc(12*time.Second, func() {
				answered <- archive.AnswerCall(t.Context(), bucket.Open, cluster, func() bool { return works })
			})
			a, err := archive.Open(t.Context(), seen, nil, "")
			w.must(err)
			if _, err = folder.RestoreArchive(t.Context(), a, memdisk.New(), o, &folder.Progress{}); errors.Is(err, folder.ErrLive) != works || !works && err != nil {
				t.Fatalf("beside a cluster that works (%t), the restore got %v", works, err)
			}
			w.must(<-answered) // the restore may see the answer before that has been synced
		}
	})
}

func TestACursorThatMovesAfterTheLastRecordIsArchivedInSeconds(t *testing.T) {
	w, duty, u := untrimmed(t), archive.Duty{Name: "v1"}, &archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}
	now, rounds := founding, 0
	pass := func(seconds int) {
		for range seconds {
			if now = now.Add(time.Second); duty.Due(now, new(w.source()), []string{"v1"}, "v1", false) {
				w.stepBy(u, w.source())
				rounds++
			}
		}
	}
	w.must(w.command(api.Command{AddConsumer: &api.AddConsumer{Name: "books", Shards: 1}}))
	pass(20)
	w.must(w.send(&wire.Command{ShardUpdates: &wire.ShardUpdates{Epoch: 1, Updates: []*wire.ShardUpdate{
		{Consumer: "books", Position: w.last(), Claim: &wire.ShardClaim{Worker: "clerk", OwnPosition: true}},
	}}}))
	rounds = 0
	pass(30)
	if saved := w.openArchive("").Snapshot.Checkpoint.Consumers[0].Shards[0].Position; saved != w.last() || rounds > 2 {
		t.Fatalf("after %d rounds the archive has the cursor at %d, and not %d", rounds, saved, w.last())
	}
}

func TestARestoreThatWasGivenUpHidesTheLastEpochThatHadRecords(t *testing.T) {
	first := untrimmed(t)
	early := first.openArchive("").Name
	first.grow(5)
	second := first.restore(early, false)
	second.write(1)
	second.wantProblem("")
	want := second.openArchive("").Name
	for range 2 {
		first.restore(early, false).wantProblem("")
		if e, hides := first.openArchive("").Hides(t.Context()); !hides || e.Manifest != want {
			t.Fatalf("want %s, got %+v", want, e)
		}
	}
}
