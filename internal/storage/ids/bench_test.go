package ids

import (
	"flag"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
)

var benchWrites = flag.Uint64("writes", 10_000_000, "how many writes BenchmarkHistory makes")

// BenchmarkHistory drives an index on the real disk as a leader would, and logs
// its costs for each fifth of the way. CPU includes making up the records.
//
//	go test ./internal/storage/ids -run - -bench 'History/^ordered$' -benchtime 1x -cpu 2 -timeout 0 -v -writes 1000000000
func BenchmarkHistory(b *testing.B) {
	for _, w := range []workload{
		{name: "ordered", gateways: 35_000, ids: upToSecondsLate, spare: true},
		{name: "ordered-rush", gateways: 35_000, ids: upToSecondsLate},
		{name: "retention", gateways: 35_000, ids: upToSecondsLate, spare: true, retained: 8_000_000},
		{name: "retention-rush", gateways: 35_000, ids: outboxes, retained: 8_000_000},
		{name: "million-gateways", gateways: 1_000_000, ids: upToSecondsLate},
		{name: "stragglers", gateways: 35_000, ids: stragglers},
		{name: "random", gateways: 35_000, ids: allRandom},
		{name: "random-retention", gateways: 35_000, ids: allRandom, retained: 8_000_000},
	} {
		b.Run(w.name, func(b *testing.B) {
			for b.Loop() {
				w.run(b)
			}
		})
	}
}

type workload struct {
	name     string
	gateways int
	ids      idPattern
	spare    bool   // whether the disk has room for merges
	retained uint64 // writes that the log keeps; 0 for all
}

const (
	stepBytes = 256 << 10
	// segmentWrites is how often the log asks for a seal: every 64 MiB.
	segmentWrites = 64 << 20 / 246
)

func (w workload) run(b *testing.B) {
	folder, err := disk.OpenDir(b.TempDir())
	must(b, err)
	defer folder.Close()
	log := newTraffic(w.gateways, w.ids)
	x, err := Open(folder, log, Options{})
	must(b, err)

	part := *benchWrites / 5
	for first := uint64(1); first < 5*part; first += part {
		cpu, written := cpuTime(b), x.Stats().BytesWritten
		var finds, heap uint64
		for position := first; position < first+part; position++ {
			key := log.key(position)
			if !x.IsNew(key) {
				finds++
				if match, err := x.Find(key, nil); err != nil || match.Position != 0 {
					b.Fatalf("a new key gave %v, %v", match, err)
				}
			}
			x.addKey(position, key)
			if position%segmentWrites == 0 {
				if w.retained > 0 && position > w.retained {
					x.Seal(position - w.retained)
				}
				heap = max(heap, w.work(b, x))
			}
		}
		s, n := x.Stats(), float64(part)
		b.Logf("%d M: %.2f µs and %.2f B written a write, %.3f%% need Find; %.2f B stored a key in %d runs; %d MiB live",
			x.Covered()/1e6, float64((cpuTime(b)-cpu).Microseconds())/n, float64(s.BytesWritten-written)/n,
			100*float64(finds)/n, float64(s.Bytes)/float64(x.Covered()), s.Runs, heap>>20)
	}
	b.Logf("a duplicate from the first fifth: %v; from the last 1,000 writes: %v",
		timeFinds(b, x, log, extent{1, part}), timeFinds(b, x, log, extent{x.Covered() - 999, x.Covered()}))

	must(b, x.Close())
	start := time.Now()
	x, err = Open(folder, log, Options{})
	must(b, err)
	opened := time.Since(start)
	workload{}.work(b, x)
	b.Logf("Open: %v; filters and watermarks loaded after %v", opened, time.Since(start))
	must(b, x.Close())
}

// work does all that is due, and gives the largest live heap seen in mid-job.
func (w workload) work(b *testing.B, x *Index) (heap uint64) {
	for step := 1; x.Urgency() > Spare || w.spare && x.Urgency() == Spare; step++ {
		_, err := x.Work(stepBytes, w.spare)
		must(b, err)
		if step%64 == 8 {
			heap = max(heap, liveHeap())
		}
	}
	return heap
}

func liveHeap() uint64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return m.HeapAlloc
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// timeFinds gives the mean time to find a key that is in e.
func timeFinds(b *testing.B, x *Index, log *traffic, e extent) time.Duration {
	const finds = 10_000
	start := time.Now()
	for i := range uint64(finds) {
		position := e.first + mix(i)%e.count()
		if match, err := x.Find(log.key(position), log.payload[:]); err != nil || match != (Match{Position: position, SamePayload: true}) {
			b.Fatalf("the key at %d gave %v, %v", position, match, err)
		}
	}
	return time.Since(start) / finds
}
