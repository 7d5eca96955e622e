package archive_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/archive"
)

func TestACopyOfAnOldManifestIsNotTakenForTheNewest(t *testing.T) {
	w, u := newWorld(t, 1), &archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}
	w.setPlainArchive("s3://vault")
	for range 3 {
		w.write(2)
		if problem := w.stepBy(u, w.source()); problem != "" {
			t.Fatalf("the round gave the problem %q", problem)
		}
		if end := w.openArchive("").End.Position; end != w.last() {
			t.Fatalf("the archive ends at position %d, and the log at %d", end, w.last())
		}
		for name, data := range maps.Clone(w.bucket.objects) {
			w.bucket.objects[strings.Replace(name, "manifests/", "manifests/daily/", 1)] = data
		}
	}
}
