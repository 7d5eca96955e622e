package record

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func BenchmarkShapes(b *testing.B) {
	for _, s := range shapes {
		for _, count := range []int{20, 350, 1300} {
			for effort, name := range [...]string{Quick: "quick", Brisk: "brisk", Thorough: "thorough"} {
				b.Run(fmt.Sprintf("%s/%d/%s", s.name, count, name), func(b *testing.B) {
					benchmarkBatches(b, Effort(effort), func(m maker) []Record { return m.shaped(count, s) })
				})
			}
		}
	}
}

// benchmarkBatches gives the time and the stored bytes of a record. It takes several
// batches in turn, so that the processor cannot learn one's branches.
func benchmarkBatches(b *testing.B, effort Effort, batch func(maker) []Record) {
	const batches = 8
	var rows [batches][][]byte
	var entries [batches]*raftpb.Entry
	m, stored, count := newMaker(8), 0, 0
	for i := range batches {
		records := batch(m)
		if count = len(records); count*(records[0].Size()+10) > MaxBatchBytes {
			b.Skip("no batch holds so many")
		}
		rows[i], entries[i] = encodeAll(records), packed(b, NewestLevel, effort, records)
		stored += len(entries[i].Data)
	}
	perRecord := func(name string, work func(batch int)) {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				work(i % batches)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/record")
			b.ReportMetric(float64(stored)/float64(batches*count), "bytes/record")
		})
	}
	perRecord("pack", func(i int) { must(Pack(NewestLevel, rows[i], effort)) })
	perRecord("heads", func(i int) { must(Open(entries[i])) })
	perRecord("read", func(i int) { must(must(Open(entries[i])).Records()) })
}
