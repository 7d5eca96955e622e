package archive_test

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/record"
)

var location = flag.String("location", "", "the bucket for benchmarks, with NEW where a fresh prefix goes (default a temporary folder)")

// Two million records of 35,000 gateways, with payloads of 160 bytes that do not compress.
func BenchmarkUploadAndRead(b *testing.B) {
	const batches, each = 2000, 1000
	w := newWorld(b, 0)
	w.setArchive(key)
	for batch := range batches {
		rows, date := make([][]byte, each), record.Date{UnixMilli: founding.UnixMilli() + int64(batch), Known: true}
		for i := range rows {
			noise := make([]byte, 16+api.SignatureBytes+160)
			rand.Read(noise)
			binary.BigEndian.PutUint64(noise, uint64(date.UnixMilli)<<16|0x7000)
			noise[8] = 0x80
			r := record.Record{Key: record.Key{Gateway: 1 + w.random.Uint32N(35_000), ID: api.ID(noise)}, KeyVersion: 1, Signature: noise[16:80], Payload: noise[80:]}
			rows[i] = r.Append(nil)
		}
		draft, err := record.Pack(record.NewestLevel, rows, record.Quick)
		w.must(err)
		w.must(w.commit(draft.Place(w.last()+1, date)))
	}
	var uploading, reading time.Duration
	var read float64
	for b.Loop() {
		vault, err := bucket.Open(cmp.Or(strings.Replace(*location, "NEW", rand.Text(), 1), "file://"+b.TempDir()))
		w.must(err)
		w.setArchive(key)
		began, u := time.Now(), archive.Uploader{Sizes: archive.DefaultSizes}
		for w.cluster().Archive.Progress.GetPosition() < w.last() {
			report, _ := u.Step(b.Context(), vault, w.source())
			if w.report(report); report.Problem != nil {
				b.Fatal(report.Problem)
			}
		}
		uploading, began = uploading+time.Since(began), time.Now()
		a, err := archive.Open(b.Context(), vault, []age.Identity{key}, "")
		w.must(err)
		for part := range a.Read(b.Context(), everything) {
			w.must(part.Err)
			for _, e := range part.Entries {
				batch, err := record.Open(e)
				w.must(err)
				records, err := batch.Records()
				w.must(err)
				for range records.From(0) {
					read++
				}
			}
		}
		reading += time.Since(began)
	}
	b.ReportMetric(read/uploading.Seconds(), "uploaded/s")
	b.ReportMetric(read/reading.Seconds(), "read/s")
}
