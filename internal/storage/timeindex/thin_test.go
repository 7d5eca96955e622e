package timeindex

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// latestOf is what a trim remembers of each gateway's last position, and the position before which it remembers nothing.
func latestOf(lasts map[uint32]uint64) []uint64 {
	positions := slices.SortedFunc(maps.Values(lasts), func(a, b uint64) int { return cmp.Compare(b, a) })
	return positions[:min(len(positions), MostWriters+1)]
}

func TestThinFilesTellTheSameLatestWritersAndATrimReadsUnderAQuarter(t *testing.T) {
	const block, part, last = 301, 301 * 301, 2 * 301 * 301
	for _, gateways := range []uint32{3, 1000, 1_000_000} {
		folder, log, random := memdisk.New(), randomWriters(last+part, gateways), rand.New(rand.NewPCG(5, 6))
		x := New(folder, log, block)
		for next := uint64(1); next <= last+part; {
			var err error
			if next, err = x.Fill(next, last+part, 1<<20); err != nil {
				t.Fatal(err)
			}
		}
		for range 6 {
			from := 1 + random.Uint64N(last/2)
			through := from + random.Uint64N(last+1-from)
			want, got := map[uint32]uint64{}, map[uint32]uint64{}
			for position := from; position <= through; position++ {
				want[log.Heads[position-1].Gateway] = position
			}
			log.read, x = 0, New(folder, log, block)
			for next := from; next <= through; {
				_, err := x.Summarize(next, through, 1+random.IntN(1<<20), func(gateway uint32, position uint64) { got[gateway] = position })
				if unfinished, ok := errors.AsType[UnfinishedError](err); ok {
					next = unfinished.Through + 1
				} else if next = through + 1; err != nil {
					t.Fatal(err)
				}
			}
			if !slices.Equal(latestOf(got), latestOf(want)) || log.read > part/quarters+3*block {
				t.Fatalf("%d gateways, %d to %d: it read %d records and found %d of %d writers", gateways, from, through, log.read, len(got), len(want))
			}
		}
	}
}

func TestWithNoRetentionAFileTakesAThirdOfAByteForARecord(t *testing.T) {
	const records = DefaultBlock * DefaultBlock
	x := New(memdisk.New(), randomWriters(records, 35_000), DefaultBlock)
	if _, err := x.Fill(1, records, math.MaxInt); err != nil {
		t.Fatal(err)
	}
	if bytes := len(x.encode(x.held(0))); bytes > records/3 {
		t.Errorf("%d records take %d bytes", records, bytes)
	}
}

func TestAPartOfLargeRecordsIsSavedBeforeItsEnd(t *testing.T) {
	const block, filled = 8, 3 * 8
	folder, log := memdisk.New(), randomWriters(block*block, 5)
	log.StoredBytes = block * block * saveEveryBytes / (filled - 1)
	if _, err := New(folder, log, block).Fill(1, filled, math.MaxInt); err != nil {
		t.Fatal(err)
	}
	log.read = 0
	if _, err := New(folder, log, block).Fill(1, block*block, math.MaxInt); err != nil || log.read != block*block-filled+2 {
		t.Errorf("a new process read %d records, with %v", log.read, err)
	}
}
