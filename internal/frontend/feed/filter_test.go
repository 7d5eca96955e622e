package feed

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// slow takes a tenth of a page's time over each scan.
type slow struct{ *servicetest.Fake }

func (s slow) Scan(from uint64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error) {
	time.Sleep(searchTime / 10)
	return s.Fake.Scan(from, limit, filter, visit)
}

func TestAFilteredPageEndsInTimeAndSaysHowFarItLooked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := servicetest.New()
		fake.Commit(servicetest.Writes(20*pieceRecords, 1))
		reader := open(t, fake, 1)
		piece := reader.NewBuffer()
		reader.svc, reader.request.Filter = slow{fake}, api.Filter{Gateway: "other"}
		reader.budget.Search = reader.budget.Live // which never rests
		reader.StartPage(0)
		if more, err := reader.AppendPage(t.Context(), piece); more || err != nil || len(*piece) > 0 || reader.Next != 10*pieceRecords+1 {
			t.Errorf("more is %v and next %d, with %d bytes and %v", more, reader.Next, len(*piece), err)
		}
	})
}

func TestAFilteredTailReportsProgressSparingly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := servicetest.New()
		reader := open(t, fake, 1)
		reader.request.Filter = api.Filter{Gateway: "other", Until: servicetest.TimeOf(23).Time}
		sent, ended := follow(t.Context(), reader)
		for range 21 {
			fake.Commit(servicetest.Writes(1, 1))
			time.Sleep(progressEvery / 10)
		}
		if got := sent(); !slices.Equal(got, []uint64{0, 0}) {
			t.Errorf("while nothing matched, it sent %v", got)
		}
		fake.Commit([]api.Write{{Gateway: "other"}})
		if got := sent(); !slices.Equal(got, []uint64{22}) || len(ended) > 0 {
			t.Fatalf("for a match it sent %v", got)
		}
	})
}

func TestAnUndatedRecordIsCountedOnceWhereverAPieceEnds(t *testing.T) {
	fake, writes := servicetest.New(), servicetest.Writes(60, pieceBytes/3)
	for i := range writes {
		if writes[i].ID = (api.ID{0: byte(i), 6: 0x40, 8: 0x80}); i%2 == 0 {
			writes[i].ID[6] = 0x70
		}
	}
	fake.Commit(writes)
	reader := open(t, fake, 1)
	reader.request.Filter = api.Filter{CreatedSince: time.UnixMilli(0)}
	reader.request.Encode = func(piece []byte, r *api.Record) []byte { return append(piece, r.Payload...) }
	for counted := uint64(0); reader.Next <= 60; {
		_, err := reader.Piece(t.Context())
		undated, _, _ := reader.TakeUndated()
		if counted += undated; err != nil || counted != (reader.Next-1)/2 {
			t.Fatalf("%d were counted before position %d, with %v", counted, reader.Next, err)
		}
	}
}
