package reader

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

func (s *script) packed(from uint64, level uint32) (all []*weirpb.PackedBatch, next uint64) {
	next = s.ScanPacked(from, level, func(p *Packed) bool {
		all = append(all, &weirpb.PackedBatch{Entry: p.Entry, Gateways: string(p.Gateways), From: p.From})
		return true
	})
	return all, next
}

func TestPackedBatchesUnpackToWhatAScanGives(t *testing.T) {
	for seed := range uint64(20) {
		random, s := rand.New(rand.NewPCG(seed, 1)), newScript(t)
		log := s.history(random, true, true)
		for range 10 {
			from := random.Uint64N(2) * random.Uint64N(uint64(len(log)+2))
			var want []api.Record
			page, _ := s.Scan(from, len(log), api.Filter{}, func(r *api.Record) { want = append(want, *r) })
			packed, next := s.packed(from, packedtail.Level)
			if got, err := packedtail.Unpack(nil, packed); err != nil || !reflect.DeepEqual(got, want) || want != nil && next != page.Next {
				t.Fatalf("seed %d: from %d, %d records before %d, and %v; want %d before %d", seed, from, len(got), next, err, len(want), page.Next)
			}
		}
	}
}

func TestABatchIsSentPackedOnlyIfAllOfItMayBeRead(t *testing.T) {
	s := newScript(t)
	s.history(rand.New(rand.NewPCG(1, 1)), false, false)
	last := s.log.Last()
	packed, _ := s.packed(last.Position, packedtail.Level)
	for _, names := range []string{"", packed[0].Gateways + "shop,"} {
		packed[0].Gateways = names
		if _, err := packedtail.Unpack(nil, packed); err == nil {
			t.Errorf("one record was unpacked with the names %q", names)
		}
	}
	if _, next := s.packed(1, 1); next != 0 {
		t.Error("a reader of level 1 got a later format")
	}
	s.PublishPart(last, last.Position-1)
	if _, next := s.packed(1, packedtail.Level); next == 0 || next > last.Position {
		t.Errorf("it reached %d, with %d not yet shown", next, last.Position)
	}
}
