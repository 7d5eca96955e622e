package archive_test

import (
	"testing"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/bucket"
)

func TestTheRecordsOfAnotherEpochCountOnlyAgainstANewOne(t *testing.T) {
	old, location := newWorld(t, 0), "file://"+t.TempDir()
	vault, err := bucket.Open(location)
	old.must(err)
	upload := func(w *world, batches int) {
		t.Helper()
		if w.write(batches); w.uploadTo(old.bucket) != "" {
			t.Fatal(w.cluster().Archive.Problem)
		}
		for name, data := range old.bucket.objects {
			w.must(vault.Put(t.Context(), name, data))
		}
	}
	want := func(step string, w *world, holdsMore bool) {
		t.Helper()
		committed, furthest, err := archive.LastCommitted(t.Context(), bucket.Open, w.cluster())
		if end := w.log.Last(); err != nil || wire.CompareEnds(committed, end) > 0 || wire.CompareEnds(furthest, end) > 0 != holdsMore {
			t.Errorf("%s: the log ends at %v, and the archive gives %v, %v, %v", step, end, committed, furthest, err)
		}
	}
	old.setPlainArchive(location)
	upload(old, 3)
	early := old.openArchive("").Name
	upload(old, 3)
	restored, sibling := old.restore(early, false), old.restore(early, false)
	want("a restore has given up its parent's later records", restored, false)
	upload(restored, 0)
	want("the restore has taken no write", old, false)
	upload(restored, 1)
	want("it has taken fewer writes than it undid", old, true)
	want("a second restore has archived nothing", sibling, true)
	want("the restore itself", restored, false)
	upload(sibling, 0)
	want("an epoch with no records follows it", old, true)
	old.setPlainArchive(location)
	upload(old, 1)
	want("the first epoch has taken the archive back", old, false)
	want("and has written since", restored, true)
}
