package batches

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// BenchmarkRead reads a log that the page cache holds and the Store's cache does not.
func BenchmarkRead(b *testing.B) {
	const entries, count = 300, 340 // as in a rush
	const piece = 200               // as a front end asks
	noise := rand.NewChaCha8([32]byte{})
	random := rand.New(noise)
	bytes := func(n int) []byte {
		p := make([]byte, n)
		_, _ = noise.Read(p) // it never fails
		return p
	}
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for name, payload := range map[string]func() []byte{
		"noise": func() []byte { return bytes(160) },
		"text": func() []byte {
			return fmt.Appendf(nil, `{"reference":"%x","debtor":"DE%020d","creditor":"FR%020d","amount":"%d.00","currency":"EUR","purpose":"settlement","channel":"card"}`,
				bytes(8), random.Uint64(), random.Uint64(), random.IntN(1e4))
		},
	} {
		for level := record.Level1; level <= record.NewestLevel; level++ {
			dir, err := disk.OpenDir(b.TempDir())
			must(err)
			log, _, err := logstore.Open(dir, logstore.Options{})
			must(err)
			for index := range uint64(entries) {
				rows := make([][]byte, count)
				for i := range rows {
					key := record.Key{Gateway: random.Uint32N(35_000), ID: api.ID(bytes(16))}
					rows[i] = (&record.Record{Key: key, Signature: bytes(api.SignatureBytes), Payload: payload()}).Append(nil)
				}
				draft, err := record.Pack(level, rows, record.Thorough)
				must(err)
				e := &raftpb.Entry{Index: new(index + 1), Term: new(uint64(1)), Data: draft.Place(index*count+1, record.Date{})}
				must(log.Append([]*raftpb.Entry{e}, logstore.State{Term: 1}))
			}
			for _, records := range []uint64{1, 10_000} {
				b.Run(fmt.Sprintf("%s/level%d/%d", name, level, records), func(b *testing.B) {
					for b.Loop() {
						store, first := New(log, DefaultCacheBytes), 1+random.Uint64N(entries*count-records)
						store.SetReadable(entries)
						for from, end := first, first+records; from < end; from += piece {
							must(store.Scan(from, min(from+piece, end)-1, func(uint64, *record.Record) bool { return true }))
						}
					}
				})
			}
			must(log.Close())
			must(dir.Close())
		}
	}
}
