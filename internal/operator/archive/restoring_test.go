package archive_test

import (
	"errors"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/archive"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestNoClusterIsTakenForGoneWhileItsArchiveGrows(t *testing.T) {
	w := untrimmed(t)
	seen := &memory{objects: maps.Clone(w.bucket.objects)}
	w.grow(1)
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(12*time.Second, func() {
			seen.mu.Lock()
			defer seen.mu.Unlock()
			maps.Copy(seen.objects, w.bucket.objects)
		})
		o := folder.RestoreOptions{Founder: w.founder()}
		o.Gone = []string{"v1"}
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
