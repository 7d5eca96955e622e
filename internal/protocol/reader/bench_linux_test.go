package reader

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

var (
	benchRecords = flag.Uint64("records", 1_000_000, "the length of the benchmarks' log, at some 240 bytes of disk a record")
	benchFolder  = flag.String("folder", "", "where to keep that log for later runs")
)

// As in a rush: a batch holds 8 ms of records from some of 4,000 gateways.
const benchBatch, benchGateways, benchStep = 340, 4000, 8

func succeed(b *testing.B, errs ...error) {
	b.Helper()
	if err := errors.Join(errs...); err != nil {
		b.Fatal(err)
	}
}

// fillLog gives gateway 1 a record in every batch, and gateway 2 one in every 128.
func fillLog(b *testing.B, dir disk.FS, records uint64, payload func(*rand.ChaCha8) []byte) {
	log, _, err := logstore.Open(dir, logstore.Options{})
	succeed(b, err)
	noise := rand.NewChaCha8([32]byte{})
	drafts := make([]record.Draft, 128)
	for i := range drafts {
		rows := make([][]byte, benchBatch)
		for j := range rows {
			r := record.Record{Signature: randomBytes(noise, api.SignatureBytes), Payload: payload(noise)}
			r.Key = record.Key{Gateway: 3 + uint32(noise.Uint64()%(benchGateways-2)), ID: api.ID(randomBytes(noise, 16))}
			if j == benchBatch/2 || i == 0 && j == 0 {
				r.Gateway = 2 - uint32(min(j, 1))
			}
			rows[j] = r.Append(nil)
		}
		drafts[i], err = record.Pack(record.Level2, rows, record.Quick)
		succeed(b, err)
	}
	for last := log.Last(); last.Position < records; last = log.Last() {
		entries := make([]*raftpb.Entry, len(drafts))
		for i, draft := range drafts {
			index := last.Index + 1 + uint64(i)
			data := draft.Place(last.Position+1+uint64(i)*benchBatch, record.Date{UnixMilli: int64(index) * benchStep, Known: true})
			entries[i] = &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: data}
		}
		succeed(b, log.Append(entries, logstore.State{Term: 1}), log.Sync())
	}
	succeed(b, log.Close())
}

func randomBytes(noise *rand.ChaCha8, n int) []byte {
	p := make([]byte, n)
	_, _ = noise.Read(p) // it never fails
	return p
}

func noisePayload(noise *rand.ChaCha8) []byte { return randomBytes(noise, 160) }

func textPayload(noise *rand.ChaCha8) []byte {
	return fmt.Appendf(nil, `{"reference":"%x","debtor":"DE%020d","creditor":"FR%020d","amount":"%d.00","currency":"EUR","purpose":"settlement","channel":"card"}`,
		randomBytes(noise, 8), noise.Uint64(), noise.Uint64(), noise.Uint64()%1e4)
}

// benchLog returns a way to open a log afresh.
func benchLog(b *testing.B, name string, fill func(disk.FS)) (open func() *Reader) {
	path := filepath.Join(cmp.Or(*benchFolder, b.TempDir()), name)
	dir, err := disk.OpenDir(path)
	succeed(b, err)
	b.Cleanup(func() { succeed(b, dir.Close()) })
	fill(dir)

	snapshot, err := state.Found(state.Founding{Members: []*wire.Member{{Name: "a", Voter: 1}}})
	gateways := &wire.GatewayPage{}
	for i := range benchGateways {
		gateways.Gateways = append(gateways.Gateways, &wire.GatewayPage_Gateway{Name: fmt.Sprint("shop-", i+1)})
	}
	page, pageErr := state.DecodePage(0, gateways)
	succeed(b, err, pageErr)
	s := &state.State{}
	s.Restore(state.Snapshot{Checkpoint: snapshot.Checkpoint, Pages: []*state.Page{page}})
	return func() *Reader {
		log, _, err := logstore.OpenReadOnly(dir, logstore.Options{})
		succeed(b, err)
		r := NewArchive(log, s)
		r.IndexTimes(dir, timeindex.DefaultBlock)
		return r
	}
}

// BenchmarkSift searches up to five million records in the page cache for a gateway's.
func BenchmarkSift(b *testing.B) {
	records := min(*benchRecords, 5_000_000)
	for name, payload := range map[string]func(*rand.ChaCha8) []byte{"noise": noisePayload, "text": textPayload} {
		open := benchLog(b, name, func(dir disk.FS) { fillLog(b, dir, records, payload) })
		r := open()
		for kind, gateway := range map[string]string{"busy": "shop-1", "rare": "shop-2"} {
			b.Run(name+"/"+kind, func(b *testing.B) {
				sift := func() {
					for from := uint64(1); from <= records; {
						page, err := r.Scan(from, 512, api.Filter{Gateway: gateway}, func(*api.Record) {})
						from = page.Next
						succeed(b, err)
					}
				}
				b.ReportAllocs()
				for sift(); b.Loop(); {
					sift()
				}
				b.ReportMetric(float64(records)*float64(b.N)/b.Elapsed().Seconds()/1e6, "Mrecords/s")
			})
		}
		succeed(b, r.log.Close())
	}
}

// BenchmarkIdleShard reads a shard that has no gateway, and should unpack nothing.
func BenchmarkIdleShard(b *testing.B) {
	open := benchLog(b, "text", func(dir disk.FS) { fillLog(b, dir, *benchRecords, textPayload) })
	r, filter := open(), api.Filter{Shard: api.Shard{Index: benchGateways, Of: benchGateways + 1}}
	b.ReportAllocs()
	for b.Loop() {
		for from := uint64(1); from <= *benchRecords; {
			page, err := r.Scan(from, 512, filter, func(*api.Record) { b.Error("it has a record") })
			from = page.Next
			succeed(b, err)
		}
	}
	succeed(b, r.log.Close())
}

// statementLog is as at the peak, but that its payloads are short: a batch has 800 records, of which 85% are two
// wallets' and the rest are of 4,000 others. Gateway 3 has a hundred records in all, however long the log is.
func statementLog(b *testing.B, dir disk.FS, records uint64) {
	const batch, own = 800, 100
	log, _, err := logstore.Open(dir, logstore.Options{})
	succeed(b, err)
	noise, drafts := rand.NewChaCha8([32]byte{}), make([]record.Draft, 257)
	for i := range drafts {
		rows := make([][]byte, batch)
		for j := range rows {
			r := record.Record{Signature: randomBytes(noise, api.SignatureBytes), Payload: fmt.Appendf(nil, `{"amount":"%d.00","currency":"EUR"}`, noise.Uint64()%1e4)}
			if r.Key = (record.Key{Gateway: 1 + uint32(2*j/batch), ID: api.ID(randomBytes(noise, 16))}); j%100 >= 85 {
				r.Gateway = 4 + uint32(noise.Uint64()%(benchGateways-3))
			} else if i == 0 && j == 0 {
				r.Gateway = 3
			}
			rows[j] = r.Append(nil)
		}
		drafts[i], err = record.Pack(record.Level3, rows, record.Quick)
		succeed(b, err)
	}
	for last := log.Last(); last.Position < records; last = log.Last() {
		index, draft := last.Index+1, drafts[1+last.Index%256]
		if last.Index%(records/batch/own) == 0 {
			draft = drafts[0]
		}
		data := draft.Place(last.Position+1, record.Date{UnixMilli: int64(index), Known: true})
		succeed(b, log.Append([]*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: data}}, logstore.State{Term: 1}))
		if index%256 == 0 {
			succeed(b, log.Sync())
		}
	}
	succeed(b, log.Sync(), log.Close())
}

// BenchmarkStatement reads a small merchant's records by a range of times that holds the whole log, from the page cache.
func BenchmarkStatement(b *testing.B) {
	open := benchLog(b, "statement", func(dir disk.FS) { statementLog(b, dir, *benchRecords) })
	statement := func(b *testing.B, r *Reader) {
		found := 0
		for from := uint64(1); from <= *benchRecords; {
			page, err := r.Scan(from, 512, api.Filter{Gateway: "shop-3", Since: api.TimeOf(1).Time}, func(*api.Record) { found++ })
			from = page.Next
			succeed(b, err)
		}
		b.ReportMetric(float64(found), "records")
	}
	afresh := func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			r := open()
			b.StartTimer()
			statement(b, r)
			succeed(b, r.log.Close())
		}
	}
	b.Run("unindexed", afresh)
	r := open()
	for from, inversion := uint64(1), (timeindex.Inversion{From: 1}); from+r.times.Block() <= *benchRecords; {
		var err error
		from, err = r.times.Fill(from, *benchRecords, math.MaxInt)
		for succeed(b, err); inversion.Due(r.times, from-1); {
			succeed(b, inversion.Step(r.times, 1, math.MaxInt))
		}
	}
	b.Run("indexed", func(b *testing.B) {
		r.batches = batches.New(r.log, 0) // so that no run finds the last one's batches
		r.batches.SetReadable(r.log.Last().Index)
		for b.Loop() {
			statement(b, r)
		}
	})
	succeed(b, r.log.Close())
	b.Run("after a restart", afresh)
}
