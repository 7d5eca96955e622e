package reader

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/endpoint/stripes"
	"github.com/weirlog/weir/internal/storage/packedtail"
	"github.com/weirlog/weir/internal/storage/record"
)

func (s *script) packed(from uint64, level uint32) (all []*weirpb.PackedBatch, next uint64) {
	next = s.ScanPacked(from, packedtail.Form{Level: level}, func(p *Packed) bool {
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

func TestStripesBringEachRecordOnceAndMergeToTheLog(t *testing.T) {
	for seed := range uint64(30) {
		random, s := rand.New(rand.NewPCG(seed, 2)), newScript(t)
		s.addShops()
		for range 100 {
			if s.commit(record.Level4, "a", "b", "c"); random.IntN(3) == 0 {
				for range random.IntN(12) {
					s.apply(nil) // an entry with no records
				}
			}
		}
		last := s.log.Last().Position
		from, pages := 1+random.Uint64N(last), make([][]api.Page, 2+random.IntN(3))
		var want, got []api.Record
		_, _ = s.Scan(from, int(last), api.Filter{}, func(r *api.Record) { want = append(want, *r) })
		sent := 0
		for i := range pages {
			form := packedtail.Form{Level: packedtail.Level, Stripe: stripes.Stripe{Index: uint32(i), Of: uint32(len(pages))}}
			for next := from; next <= last; {
				var page api.Page
				if seed%2 == 1 && random.IntN(4) == 0 { // as when a validator is short of memory
					page.Records = want[next-from:][:1+random.Uint64N(min(last+1-next, 30))]
					next += uint64(len(page.Records))
				} else {
					next = s.ScanPacked(next, form, func(p *Packed) bool {
						page.Records, _ = packedtail.Unpack(page.Records, []*weirpb.PackedBatch{{Entry: p.Entry, Gateways: string(p.Gateways), From: p.From}})
						return true
					})
				}
				if n := uint64(len(page.Records)); n > 0 && next != page.Records[0].Position+n {
					t.Fatalf("seed %d: a page of %d records from %d leads on to %d", seed, n, page.Records[0].Position, next)
				}
				pages[i], sent = append(pages[i], page), sent+len(page.Records)
			}
		}
		err := stripes.Merge(t.Context(), from, len(pages), func(ctx context.Context, stripe stripes.Stripe, deliver stripes.Deliver) error {
			for _, page := range pages[stripe.Index] {
				_ = deliver(page, 1)
			}
			<-ctx.Done()
			return ctx.Err()
		}, func(page api.Page, _ uint64) error {
			if got = append(got, page.Records...); got[len(got)-1].Position == last {
				return io.EOF
			}
			return nil
		})
		if !errors.Is(err, io.EOF) || !reflect.DeepEqual(got, want) || seed%2 == 0 && sent != len(want) {
			t.Fatalf("seed %d: %d records were sent and %d merged, of %d: %v", seed, sent, len(got), len(want), err)
		}
	}
}

func TestStripesOfTwoEpochsAreNotMerged(t *testing.T) {
	err := stripes.Merge(t.Context(), 1, 2, func(ctx context.Context, stripe stripes.Stripe, deliver stripes.Deliver) error {
		number := uint64(stripe.Index + 1)
		_ = deliver(api.Page{Records: []api.Record{{Position: number}}}, number)
		<-ctx.Done()
		return ctx.Err()
	}, func(page api.Page, _ uint64) error {
		if page.Records[0].Position == 2 {
			return io.EOF
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		t.Error("a record of the second epoch followed one of the first")
	}
}
