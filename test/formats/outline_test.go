//go:build extras

package formats

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// The sample "outlines" is the ID index as a power cut in a rush leaves it.

// outlinedKey is a UUIDv7 of so many seconds.
func outlinedKey(position uint64) record.Key {
	key := record.Key{Gateway: 1 + uint32(position%3)}
	binary.BigEndian.PutUint64(key.ID[:], (1_700_000_000+position)*1000<<16|7<<12)
	key.ID[8] = 0x80
	return key
}

func openIndex(t *testing.T, path string) *ids.Index {
	dir, err := disk.OpenDir(path)
	must(t, err)
	index, err := ids.Open(dir, nil, ids.Options{Span: records})
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(index.Close(), dir.Close())) })
	return index
}

func doDueWork(t *testing.T, index *ids.Index) {
	for index.Urgency() >= ids.Due {
		_, err := index.Work(1<<20, false)
		must(t, err)
	}
}

func writeOutlines(t *testing.T, set string) {
	path := t.TempDir()
	index := openIndex(t, path)
	index.SetPlan(ids.Plan{Hold: true})
	for position := uint64(1); position <= records; position++ {
		index.Add(position, []record.Head{{Key: outlinedKey(position)}})
	}
	doDueWork(t, index)
	must(t, os.CopyFS(filepath.Join(set, "outlines"), os.DirFS(path)))
}

func TestOutlinesStillOpen(t *testing.T) {
	for _, set := range setsWith(t, "outlines") {
		index := openIndex(t, copyOf(t, set, "outlines"))
		must(t, index.Verify())
		if index.Covered() != records || !index.IsNew(outlinedKey(records+3)) {
			t.Fatalf("the index covers %d, or cannot rule out a later ID", index.Covered())
		}
		for position := uint64(1); position <= records; position++ {
			if _, err := index.Find(outlinedKey(position), nil); !errors.Is(err, ids.ErrRebuilding) || index.IsNew(outlinedKey(position)) {
				t.Fatalf("the ID at position %d got %v", position, err)
			}
		}
	}
}
