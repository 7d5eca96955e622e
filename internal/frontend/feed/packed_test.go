package feed

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/packedtail"
	"github.com/weirlog/weir/internal/storage/record"
)

// storedLog is a service that reads a real log.
type storedLog struct {
	*servicetest.Fake
	log *reader.Reader
}

func (s storedLog) Applied() (uint64, <-chan struct{}) { return s.log.Applied() }

func (s storedLog) Seek(from uint64, f api.Filter) (uint64, error) { return s.log.Seek(from, f) }

func (s storedLog) Scan(from uint64, limit int, f api.Filter, visit func(*api.Record)) (api.Page, error) {
	return s.log.Scan(from, limit, f, visit)
}

func (s storedLog) ScanPacked(from uint64, form packedtail.Form, take func(*Packed) bool) uint64 {
	return s.log.ScanPacked(from, form, take)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newStoredLog has spells in which gateway 1 writes most records, and others in which it writes few or none.
func newStoredLog(t *testing.T, random *rand.Rand) storedLog {
	const gateways = 40
	log, _, err := logstore.Open(memdisk.New(), logstore.Options{})
	must(t, err)
	for index, share := uint64(1), 0.0; index <= 100; index++ {
		if random.IntN(5) == 0 {
			share = []float64{0, 0.02, 0.6, 1}[random.IntN(4)]
		}
		rows := make([][]byte, 1+random.IntN(400))
		for i := range rows {
			r := record.Record{Signature: make([]byte, api.SignatureBytes), Payload: fmt.Appendf(nil, "%300d", random.Uint32())}
			if r.Gateway = 1; random.Float64() >= share {
				r.Gateway = 2 + random.Uint32N(gateways-1)
			}
			rows[i] = r.Append(nil)
		}
		draft, err := record.Pack(record.Level4, rows, record.Quick)
		must(t, err)
		data := draft.Place(log.Last().Position+1, record.Date{UnixMilli: int64(index), Known: true})
		must(t, log.Append([]*raftpb.Entry{{Index: new(index), Term: new(uint64(1)), Data: data}}, logstore.State{Term: 1}))
	}
	snapshot, err := state.Found(state.Founding{Members: []*wire.Member{{Name: "a", Voter: 1}}})
	must(t, err)
	names := &wire.GatewayPage{}
	for i := range gateways {
		names.Gateways = append(names.Gateways, &wire.GatewayPage_Gateway{Name: fmt.Sprint("shop-", i+1)})
	}
	page, err := state.DecodePage(0, names)
	must(t, err)
	s := &state.State{}
	s.Restore(state.Snapshot{Checkpoint: snapshot.Checkpoint, Pages: []*state.Page{page}})
	return storedLog{servicetest.New(), reader.NewArchive(log, s)}
}

// tailed is what a tail got. A record that did not come in a stored batch counts for its signature and payload and 20 bytes.
type tailed struct {
	records        []api.Record
	bytes, batches int
}

func (s storedLog) tail(t *testing.T, from uint64, filter api.Filter, form packedtail.Form) (got tailed) {
	r, err := Open(t.Context(), s, limits.New(config.Limits{Readers: 1}), Request{
		Token: servicetest.ReadToken, Start: service.Start{From: from, Epoch: servicetest.Epoch}, Filter: filter, Packed: form,
		Encode: func(piece []byte, r *api.Record) []byte {
			kept := *r
			kept.Signature, kept.Payload = slices.Clone(r.Signature), slices.Clone(r.Payload)
			got.records, got.bytes = append(got.records, kept), got.bytes+len(r.Signature)+len(r.Payload)+20
			return piece
		},
		EncodePacked: func(piece []byte, p *Packed) []byte {
			var err error
			got.records, err = packedtail.UnpackFor(filter, got.records, []*weirpb.PackedBatch{{Entry: p.Entry, Gateways: string(p.Gateways), From: p.From}})
			must(t, err)
			got.bytes, got.batches = got.bytes+len(p.Entry)+len(p.Gateways), got.batches+1
			return append(piece, p.Entry...)
		},
	})
	must(t, err)
	for last, _ := s.Applied(); r.Next <= last; {
		piece, err := r.Piece(t.Context())
		must(t, err)
		limits.PutBuffer(piece)
	}
	return got
}

func TestAFilteredTailGetsTheSameRecordsFromStoredBatchesAndFewerBytesIfTheyCompress(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 1))
		s, from := newStoredLog(t, random), 1+random.Uint64N(1000)
		for filter, heavy := range map[api.Filter]bool{
			{Gateway: "shop-1"}: true, {Shard: api.Shard{Index: 0, Of: 8}}: true, {Gateway: "shop-1", Shard: api.Shard{Index: 0, Of: 2}}: true,
			{Gateway: "shop-2"}: false, {Shard: api.Shard{Index: 3, Of: 16}}: false, {Gateway: "shop-1", Shard: api.Shard{Index: 1, Of: 2}}: false,
		} {
			plain := s.tail(t, from, filter, packedtail.Form{Level: packedtail.Level})
			got := s.tail(t, from, filter, packedtail.Form{Level: packedtail.Level, Picks: true})
			if !reflect.DeepEqual(got.records, plain.records) || plain.batches > 0 {
				t.Fatalf("seed %d, %+v: %d records, and %d for a reader that did not ask, with %d batches", seed, filter, len(got.records), len(plain.records), plain.batches)
			}
			if got.bytes > plain.bytes || heavy && got.bytes > plain.bytes*2/3 {
				t.Errorf("seed %d, %+v: %d bytes in %d batches, against %d", seed, filter, got.bytes, got.batches, plain.bytes)
			}
		}
	}
}

func TestAFilteredTailAffordsTwiceItsRecordsBytesAndNoMore(t *testing.T) {
	for picked, want := range map[int]bool{400: false, 499: false, 500: true, 1000: true} {
		if got := new(Reader).affords(&Packed{Entry: make([]byte, 1000), PickedBytes: picked}); got != want {
			t.Errorf("with %d bytes picked of 1,000, it affords the batch: %v", picked, got)
		}
	}
}
