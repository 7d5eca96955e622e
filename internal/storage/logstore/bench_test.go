package logstore

import (
	"fmt"
	"math"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
)

// recordBytes is the size of a record with a payload of 250 bytes.
const recordBytes = 336

// unsynced leaves out the syncs, which measure the disk and not the log.
type unsynced struct{ disk.FS }

type unsyncedFile struct{ disk.File }

func (unsyncedFile) Sync() error { return nil }
func (unsynced) SyncDir() error  { return nil }

func (u unsynced) Create(name string) (disk.File, error) {
	f, err := u.FS.Create(name)
	return unsyncedFile{f}, err
}

func benchLog(b *testing.B, segmentBytes int64) (*Log, disk.FS) {
	folder, err := disk.OpenDir(b.TempDir())
	check(b, err)
	l, _ := mustOpen(b, unsynced{folder}, Options{SegmentBytes: segmentBytes})
	b.Cleanup(func() { check(b, folder.Close()) })
	return l, folder
}

func BenchmarkAppend(b *testing.B) {
	for _, records := range []int{1, 20, 200} {
		b.Run(fmt.Sprint(records, " records"), func(b *testing.B) {
			l, _ := benchLog(b, 0)
			defer l.Close()
			data := make([]byte, records*recordBytes)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				fill(b, l, 1, uint32(records), data)
				check(b, l.TrimThrough(math.MaxUint64))
			}
		})
	}
}

func BenchmarkEntries(b *testing.B) {
	l, _ := benchLog(b, 0)
	defer l.Close()
	const entries = 20_000
	fill(b, l, entries, 20, make([]byte, 20*recordBytes))
	for _, count := range []uint64{1, 150} {
		b.Run(fmt.Sprint(count, " entries"), func(b *testing.B) {
			rng := seeded(1)
			b.SetBytes(int64(count) * 20 * recordBytes)
			b.ReportAllocs()
			for b.Loop() {
				lo := 1 + rng.Uint64N(entries-count)
				_, err := l.Entries(lo, lo+count, math.MaxInt)
				check(b, err)
			}
		})
	}
}

// Open reads only the ends of a closed segment, so small ones stand in for full
// ones. 256 full segments hold 50 million records. The tail is nearly full.
func BenchmarkOpen(b *testing.B) {
	for _, segments := range []int{256, 10_000} {
		b.Run(fmt.Sprint(segments, " segments"), func(b *testing.B) {
			l, folder := benchLog(b, 1)
			data := make([]byte, 20*recordBytes)
			fill(b, l, segments, 20, data)
			l.options.SegmentBytes = DefaultSegmentBytes
			fill(b, l, 9800, 20, data)
			for b.Loop() {
				check(b, l.Close())
				l, _ = mustOpen(b, folder, Options{})
			}
			check(b, l.Close())
		})
	}
}
