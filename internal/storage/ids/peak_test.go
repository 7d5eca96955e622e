package ids

import (
	"runtime"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// peakKey is of a log that takes a million a second, in requests of 1,000. Two wallets send 85%, each
// from 24 outboxes that are up to 12 s apart. A million other gateways send the rest.
func peakKey(position uint64) record.Key {
	a, request, now := mix(position), mix(position/1000+1), epochMillis+position/1000
	if request%100 < 85 {
		return record.Key{Gateway: 1 + uint32(request>>8&1), ID: timedID(now-request>>9%24*500, a, mix(a))}
	}
	return record.Key{Gateway: 3 + uint32(a>>20%1_000_000), ID: timedID(now-a>>50%40, a, mix(a))}
}

// peakLog holds the last two spans, so that a benchmark times the index alone.
type peakLog struct {
	traffic
	heads []record.Head
}

func (l *peakLog) at(position uint64) []record.Head {
	return l.heads[(position-1)%(2*DefaultSpan):]
}

func (l *peakLog) ScanHeads(from, through uint64, visit func(uint64, *record.Head, int64)) error {
	for position := from; position <= through; position++ {
		visit(position, &l.at(position)[0], int64(epochMillis+position/1000))
	}
	return nil
}

func (l *peakLog) Scan(from, through uint64, visit func(uint64, *record.Record)) error {
	r := record.Record{Payload: l.payload[:]}
	for position := from; position <= through; position++ {
		r.Key = l.at(position)[0].Key
		visit(position, &r)
	}
	return nil
}

// BenchmarkPeak reports each stage's CPU time for a record, in a rush. Give it -benchtime 60000000x.
func BenchmarkPeak(b *testing.B) {
	random := func(position uint64) record.Key {
		return record.Key{Gateway: peakKey(position).Gateway, ID: randomID(mix(position), position)}
	}
	b.Run("long-retention", func(b *testing.B) { benchmarkPeak(b, peakKey, Plan{}) })
	b.Run("tombstones", func(b *testing.B) { benchmarkPeak(b, peakKey, Plan{RunBytes: 256 << 20, Tombstones: true}) })
	b.Run("sealing", func(b *testing.B) { benchmarkPeak(b, peakKey, Plan{RunBytes: 768 << 20}) })
	b.Run("random", func(b *testing.B) { benchmarkPeak(b, random, Plan{}) })
}

func benchmarkPeak(b *testing.B, key func(uint64) record.Key, plan Plan) {
	const batch, retained = 1024, 25 * DefaultSpan
	folder, err := disk.OpenDir(b.TempDir())
	must(b, err)
	defer folder.Close()
	log, isNew := &peakLog{heads: make([]record.Head, 2*DefaultSpan)}, make([]bool, batch)
	x, err := Open(folder, log, Options{})
	must(b, err)
	var before, after runtime.MemStats
	var check, add, work, worker time.Duration
	var undecided int
	runtime.ReadMemStats(&before)
	plan.Patient, plan.Hold, plan.Rate = true, true, 1_000_000
	for first := uint64(1); first <= uint64(b.N); first += batch {
		heads := log.at(first)[:batch]
		for i := range heads {
			heads[i] = record.Head{Key: key(first + uint64(i)), PayloadBytes: 160}
		}
		began := time.Now()
		x.AreNew(heads, isNew)
		checked := time.Now()
		x.Add(first, heads)
		added := time.Now()
		check, add = check+checked.Sub(began), add+added.Sub(checked)
		for _, is := range isNew {
			if !is {
				undecided++
			}
		}
		if first/batch%64 != 0 {
			continue
		}
		cpu, trimmed := cpuTime(b), max(first, retained)-retained
		if plan.Tombstones {
			plan.Horizon, plan.HorizonMilli = trimmed, int64(epochMillis+first/1000)
		}
		if x.SetPlan(plan); plan.RunBytes > 0 {
			x.Seal(trimmed)
		}
		began = time.Now()
		for x.Urgency() >= Due {
			_, err := x.Work(1<<20, false)
			must(b, err)
		}
		work, worker = work+cpuTime(b)-cpu, worker+time.Since(began)
	}
	runtime.ReadMemStats(&after)
	for unit, total := range map[string]float64{
		"check-ns/op": float64(check), "add-ns/op": float64(add), "upkeep-ns/op": float64(work), "undecided/M": 1e6 * float64(undecided),
		"worker-ns/op": float64(worker), "written/op": float64(x.Stats().BytesWritten), "allocated/op": float64(after.TotalAlloc - before.TotalAlloc),
	} {
		b.ReportMetric(total/float64(b.N), unit)
	}
	log.heads = nil
	b.ReportMetric(float64(liveHeap()>>20), "live-MiB")
	b.ReportMetric(float64(x.Stats().Runs), "runs")
	must(b, x.Close())
}
