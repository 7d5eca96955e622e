package grpctransport

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/storage/record"
)

// packedPage has so many records from a position on.
func packedPage(t *testing.T, into *weirpb.Page, first uint64, count int) {
	p := record.NewPacker(record.NewestBatchLevel)
	for range count {
		p.Add(&record.Record{Signature: make([]byte, api.SignatureBytes), Payload: make([]byte, 100)})
	}
	draft, err := p.Finish(record.Quick)
	if err != nil {
		t.Error(err)
	}
	into.Packed = []*weirpb.PackedBatch{{Entry: draft.Place(first, record.Date{}), Gateways: "shop,", From: first}}
}

func TestPagesKeepTheirOrderAndAllComeBeforeTheStreamsFailure(t *testing.T) {
	sent, delivered := uint64(0), uint64(0)
	err := unpackAhead(api.Filter{}, func(answer *weirpb.Page) error {
		if sent > 50_000 {
			return io.ErrUnexpectedEOF
		}
		count := 1 + int(sent%2)*2000 // so that a later page is often ready first
		packedPage(t, answer, sent+1, count)
		sent += uint64(count)
		return nil
	}, func() {}, func(page api.Page, _ uint64) error {
		for _, r := range page.Records {
			if delivered++; r.Position != delivered {
				return errors.New("a page came out of turn")
			}
		}
		return nil
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) || delivered != sent {
		t.Fatalf("%d of %d records came, and then: %v", delivered, sent, err)
	}
}

func TestASlowReaderHasFewPagesUnpackedAndLeavesNothingRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		received := make(chan struct{}, 100)
		err := unpackAhead(api.Filter{}, func(answer *weirpb.Page) error {
			received <- struct{}{}
			packedPage(t, answer, uint64(len(received)), 1)
			return ctx.Err()
		}, stop, func(api.Page, uint64) error {
			if synctest.Wait(); len(received) != 1+unpackedAhead {
				t.Errorf("%d pages were received during the first", len(received))
			}
			return io.EOF
		})
		if !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
	})
}
