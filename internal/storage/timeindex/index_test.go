package timeindex

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

func headAt(unixMilli int64) (h record.Head) {
	binary.BigEndian.PutUint64(h.ID[:], uint64(unixMilli)<<16|0x7000)
	h.ID[8] = 0x80
	return h
}

// minutely is a log of one record a minute, which counts how many have been read.
type minutely struct{ read int }

func (l *minutely) Walk(from, through uint64, visit batches.Visitor) (err error) {
	for ; from <= through && err == nil; from, l.read = from+1, l.read+1 {
		date := record.Date{UnixMilli: today + int64(from)*60_000, Known: true}
		_, err = visit(&record.Batch{Description: record.Description{First: from, Count: 1, Date: date, StoredBytes: 100}, Heads: []record.Head{headAt(date.UnixMilli)}})
	}
	return err
}

func TestALongLogIsIndexedOnceInBoundedMemoryAndALostFileIsMadeAgain(t *testing.T) {
	const block, last = 4, 1008
	folder, log := memdisk.New(), &minutely{}
	var x *Index
	fill := func(wantRead int) {
		t.Helper()
		log.read = 0
		var err error
		for next := uint64(1); next <= last && err == nil; {
			next, err = x.Fill(next, last, 1<<20)
		}
		if err != nil || log.read > wantRead || len(x.kept) > keptParts {
			t.Fatalf("it read %d records and keeps %d parts, with %v", log.read, len(x.kept), err)
		}
	}
	const seals = last / (block * block)
	x = New(folder, log, block)
	fill(last + seals)
	x = New(folder, log, block)
	fill(seals)

	filter := api.Filter{CreatedSince: api.TimeOf(today + 22*60_000).Time}
	if err := folder.Remove(fileName(1)); err != nil {
		t.Fatal(err)
	}
	if got := x.Next(1, last, &filter, 0); got != (Stretch{From: 17, Through: 32}) || !x.Lacking() {
		t.Errorf("without its file, the next stretch is %+v", got)
	}
	fill(block*block + seals)
	if got := x.Next(1, last, &filter, 0); got != (Stretch{From: 21, Through: 24}) {
		t.Errorf("the next stretch is %+v", got)
	}
	err := x.Prune(last)
	if names, _ := folder.List(); err != nil || len(names) != 1 || len(x.parts) != 1 {
		t.Errorf("a prune left %v and %d parts, with %v", names, len(x.parts), err)
	}
}

func TestASummaryReadsTheBlocksAtItsEndsWhateverTheirSize(t *testing.T) {
	x := New(memdisk.New(), &minutely{}, 4)
	if _, err := x.Summarize(2, 6, 1, nil); err != nil {
		t.Error(err)
	}
	first, _ := x.Summarize(2, 8, 1, nil)
	if part, err := x.Summarize(2, 14, 1, nil); !errors.Is(err, UnfinishedError{Through: 8}) || !slices.Equal(part.Append(nil), first.Append(nil)) {
		t.Errorf("two whole blocks, which are over the limit, gave %v and %v", part, err)
	}
}

func FuzzParseSummary(f *testing.F) {
	f.Add(new(Unknown(5)).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := ParseSummary(data); err == nil {
			var merged Summary
			merged.Merge(&s)
			if _, err := ParseSummary(merged.Append(nil)); err != nil {
				t.Errorf("%+v cannot be read back", merged)
			}
		}
	})
}

// BenchmarkAdd summarises a block whose IDs are all fresh, or all from different moments of an hour.
func BenchmarkAdd(b *testing.B) {
	for name, spread := range map[string]int64{"fresh": 50, "backlogs": 3_600_000} {
		heads := make([]record.Head, DefaultBlock)
		for i := range heads {
			heads[i] = headAt(1_900_000_000_000 - rand.Int64N(spread))
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				new(Summary).Add(heads, record.Date{UnixMilli: 1_900_000_000_000, Known: true})
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(heads)), "ns/record")
		})
	}
}
