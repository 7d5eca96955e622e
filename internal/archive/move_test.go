package archive_test

import (
	"context"
	"maps"
	"slices"
	"testing"

	"filippo.io/age"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestAMovedOrRolledBackArchiveListsNoIDsThatItLacks(t *testing.T) {
	for _, moved := range []bool{true, false} {
		w, u := newWorld(t, 1), &archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}
		w.setPlainArchive("s3://old")
		w.write(10)
		w.trimAll()
		copied := maps.Clone(w.bucket.objects)
		if w.stepBy(u, w.source()); len(w.bucket.below("ids/")) == 0 {
			t.Fatal("the round saved no IDs")
		}
		if w.bucket = (&memory{objects: copied}); moved {
			w.setPlainArchive("s3://new")
		}
		if problem := w.stepBy(u, w.source()); problem != "" || w.openArchive("").IDs == nil {
			t.Fatalf("the round saved no IDs, and gave the problem %q", problem)
		}
		w.wantSound()
	}
}

// cached is a folder that loses all in a power cut, unless it has been synced.
type cached struct {
	*memory
	synced bool
}

func (c *cached) Sync(context.Context) error { c.synced = true; return nil }

func TestAFolderIsSyncedBeforeTheLogReliesOnWhatWasCopiedThere(t *testing.T) {
	w := withAllKinds(t)
	w.setPlainArchive("file:///new")
	folder := &cached{memory: w.bucket}
	if problem := w.uploadTo(folder); problem != "" || !folder.synced {
		t.Fatalf("a moved archive was not synced, and has the problem %q", problem)
	}
	name := w.bucket.below("records/")[0]
	data := w.bucket.objects[name]
	for delete(w.bucket.objects, name); w.upload() == ""; {
	}
	w.bucket.objects[name], folder.synced = data, false
	if problem := w.uploadTo(folder); problem != "" || !folder.synced {
		t.Fatalf("an object that was put back was not synced, and the problem is %q", problem)
	}
}

func TestARestoredLogTakesTheKeysOfTheArchiveThatItCameFrom(t *testing.T) {
	other, _ := age.GenerateHybridIdentity()
	own, both := []string{key.Recipient().String()}, slices.Sorted(slices.Values([]string{key.Recipient().String(), other.Recipient().String()}))
	for _, c := range []struct {
		used, saved []string
		want        api.ArchiveProblem
	}{{own, nil, ""}, {own, both, ""}, {both, both, ""}, {nil, own, ""}, {both, nil, api.ArchiveWrongKey}} {
		w := newWorld(t, 0)
		w.write(3)
		_, err := (&archive.Uploader{Sizes: tiny}).Import(t.Context(), w.bucket, w.source(), c.used, func(uint64) {})
		w.must(err)
		a, err := archive.Open(t.Context(), w.bucket, []age.Identity{key}[:min(len(c.used), 1)], "")
		w.must(err)
		w.cluster().Archive = a.SettingAt("file:///new/", &wire.Archive{Location: "file:///old", Recipients: c.saved})
		w.write(1)
		if w.wantProblem(c.want); w.cluster().Archive.Location != "file:///new" {
			t.Fatal(w.cluster().Archive)
		}
	}
}
