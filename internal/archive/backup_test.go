package archive_test

import (
	"maps"
	"math"
	"testing"

	"github.com/weirlog/weir/internal/archive"
)

// A copy of IDs takes many rounds here, so prunes fall in the midst of them.
func TestAPruneDeletesNothingThatALaterManifestLists(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(t, seed)
		b := archive.Backup{Bucket: w.bucket, Sizes: tiny, Room: func() (int64, int64) { return math.MaxInt64, math.MaxInt64 }}
		b.Sizes.ObjectBytes = 4 << 10
		b.Stored = func(m *archive.Manifest, pruned bool) error {
			listed, err := archive.Listed(t.Context(), w.bucket, m)
			for name := range listed {
				if w.bucket.objects[name] == nil {
					t.Fatalf("seed %d: %s is listed, and has been deleted", seed, name)
				}
			}
			maps.DeleteFunc(w.bucket.objects, func(name string, _ []byte) bool {
				_, needed := listed[name]
				return pruned && !needed && archive.IsObject(name)
			})
			return err
		}
		for run := range 9 {
			w.writeUpTo(60, 20)
			b.Prune = run%3 == 2
			w.must(b.Run(t.Context(), w.source()))
			w.trim()
		}
		a, err := archive.Open(t.Context(), w.bucket, nil, b.Last)
		if w.must(err); a.Start.Position == 0 {
			t.Fatal("nothing was pruned")
		}
		w.checkHolds(a, a.Start.Position, w.last())
	}
}
