package refindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestSketchesHideNoReferenceAndSpareMostReads(t *testing.T) {
	const rows = 1024
	folder, span, random := memdisk.New(), Span{First: 16, Count: 16}, rand.New(rand.NewPCG(1, 2))
	hashes := make([]uint64, rows*span.Count)
	built, opened := New(folder, span, rows, 7), New(folder, span, rows, 7)
	err := built.Build(func(add func(uint64, uint32)) error {
		for i := range hashes {
			hashes[i] = random.Uint64()
			add(hashes[i], span.First+uint32(i/rows))
		}
		return nil
	})
	if err != nil || opened.Open() != nil {
		t.Fatal(err)
	}
	for _, x := range []*Index{built, opened} {
		reads := 0
		for i, hash := range hashes {
			if chunks, err := x.Chunks(hash); !slices.Contains(chunks, span.First+uint32(i/rows)) {
				t.Fatalf("reference %d is in the chunks %v, %v", i, chunks, err)
			}
		}
		for range hashes {
			if absent := random.Uint64(); !x.sketches[x.bucketOf(absent)].lacks(uint32(absent)) {
				reads++
			}
		}
		if reads > len(hashes)/20 {
			t.Errorf("%d new references took %d reads", len(hashes), reads)
		}
	}
}
