package timeindex

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

// oneBatch is a log that counts how many records have been read.
type oneBatch struct {
	record.Batch
	read uint64
}

func (l *oneBatch) Walk(from, through uint64, visit batches.Visitor) error {
	l.read += through + 1 - from
	_, err := visit(&l.Batch)
	return err
}

func randomWriters(records int, gateways uint32) *oneBatch {
	random, l := rand.New(rand.NewPCG(1, 2)), &oneBatch{}
	l.First, l.Count, l.StoredBytes = 1, uint32(records), 100*records
	for range records {
		head := headAt(60_000)
		head.Gateway = 1 + random.Uint32N(gateways)
		l.Heads = append(l.Heads, head)
	}
	return l
}

func TestTheIndexTellsEachGatewaysLastRecordInAnyRange(t *testing.T) {
	const block, last = 64, 3 * 64 * 64
	for _, gateways := range []uint32{1, 30, 3000, 3_000_000} {
		folder, log, random := memdisk.New(), randomWriters(last, gateways), rand.New(rand.NewPCG(3, 4))
		for first := uint64(1); first <= last; first += block * block {
			x := New(folder, log, block)
			x.ExpectTrims(true)
			if _, err := x.Fill(first, last, math.MaxInt); err != nil {
				t.Fatal(err)
			}
		}
		for range 20 {
			from := 1 + random.Uint64N(last)
			through := from + random.Uint64N(last+1-from)
			want, got := map[uint32]uint64{}, map[uint32]uint64{}
			for position := from; position <= through; position++ {
				want[log.Heads[position-1].Gateway] = position
			}
			log.read = 0
			_, err := New(folder, log, block).Summarize(from, through, math.MaxInt, func(gateway uint32, position uint64) { got[gateway] = position })
			if err != nil || !maps.Equal(got, want) || log.read > 2*block+3 {
				t.Fatalf("%d gateways, %d to %d: it read %d records and found %d of %d writers, with %v", gateways, from, through, log.read, len(got), len(want), err)
			}
		}
	}
}

func TestDamagedWritersAreAnError(t *testing.T) {
	whole := encodeWriters([]uint32{7, 300, 7})
	for _, w := range []writers{whole[:len(whole)-1], append(writers{4, 1}, whole...), {0, 0}} {
		if w.tell(1, 3, func(uint32, uint64) {}) == nil {
			t.Errorf("%v was believed", w)
		}
	}
}

// BenchmarkFill makes and saves one file.
func BenchmarkFill(b *testing.B) {
	const records = DefaultBlock * DefaultBlock
	for _, gateways := range []uint32{10, 1000, 1_000_000} {
		log := randomWriters(records, gateways)
		b.Run(fmt.Sprint(gateways), func(b *testing.B) {
			var x *Index
			for b.Loop() {
				x = New(memdisk.New(), log, DefaultBlock)
				if _, err := x.Fill(1, records, math.MaxInt); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/records, "ns/record")
			b.ReportMetric(float64(len(x.encode(x.held(0))))/records, "bytes/record")
		})
	}
}
