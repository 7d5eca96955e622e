package feed

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// open returns a reader that encodes a record as its position and its payload.
func open(t *testing.T, fake *servicetest.Fake, from uint64) *Reader {
	t.Helper()
	reader, err := Open(t.Context(), fake, limits.New(config.Limits{Readers: 1}), Request{
		Token: servicetest.ReadToken, Start: service.Start{From: from, Epoch: servicetest.Epoch},
		Encode: func(piece []byte, r *api.Record) []byte {
			return append(binary.BigEndian.AppendUint64(piece, r.Position), r.Payload...)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	return reader
}

func TestPiecesStaySmallWhateverTheRecords(t *testing.T) {
	fake := servicetest.New()
	fake.Commit(servicetest.Writes(600, 10))
	fake.Commit(servicetest.Writes(40, api.MaxPayloadBytes))
	fake.Commit(servicetest.Writes(3000, 1000))
	reader := open(t, fake, 0)
	for next := uint64(1); next <= 3640; next = reader.Next {
		piece, err := reader.Piece(t.Context())
		if err != nil || binary.BigEndian.Uint64(*piece) != next || len(*piece) > pieceBytes+8+api.MaxPayloadBytes {
			t.Fatalf("the piece at %d has %d bytes: %v", next, len(*piece), err)
		}
	}
}

// damaged fails each scan after its first record.
type damaged struct{ *servicetest.Fake }

func (d damaged) Scan(from uint64, _ int, filter api.Filter, visit func(*api.Record)) (api.Page, error) {
	_, err := d.Fake.Scan(from, 1, filter, visit)
	return api.Page{}, errors.Join(err, api.Errorf(api.Repairing, "the next entry is damaged"))
}

func TestAPageCutShortIsNotTheEndOfTheLog(t *testing.T) {
	fake := servicetest.New()
	fake.Commit(servicetest.Writes(5, 1))
	reader := open(t, fake, 1)
	reader.svc = damaged{fake}
	reader.StartPage(0)
	if more, err := reader.AppendPage(t.Context(), reader.NewBuffer()); more || err == nil || reader.Next != 2 || reader.Last != 5 {
		t.Errorf("more is %v, next %d and last %d, with %v", more, reader.Next, reader.Last, err)
	}
}

// follow runs a tail in a synctest bubble. Sent returns the first position of
// each piece since it was last called, with zero for a keep-alive.
func follow(ctx context.Context, reader *Reader) (sent func() []uint64, ended <-chan error) {
	firsts, result := make(chan uint64, 100), make(chan error, 1)
	go func() {
		result <- reader.Follow(ctx, func(piece *[]byte) error {
			firsts <- binary.BigEndian.Uint64(append(*piece, make([]byte, 8)...))
			return nil
		})
	}()
	return func() (all []uint64) {
		synctest.Wait()
		for len(firsts) > 0 {
			all = append(all, <-firsts)
		}
		return all
	}, result
}

func TestTailSendsCommitsAtOnceAndKeepsAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := servicetest.New()
		sent, _ := follow(t.Context(), open(t, fake, 3))
		for _, step := range []struct {
			commits int
			wait    time.Duration
			want    []uint64
		}{
			{2, 0, nil}, // before the tail's start
			{2, 0, []uint64{3}},
			{1, 0, []uint64{5}},
			{0, 3 * longestSilence, []uint64{0, 0, 0}},
		} {
			fake.Commit(servicetest.Writes(step.commits, 1))
			time.Sleep(step.wait)
			if got := sent(); !slices.Equal(got, step.want) {
				t.Fatalf("after %d commits and %v, sent %v, want %v", step.commits, step.wait, got, step.want)
			}
		}
	})
}

func TestTailEnds(t *testing.T) {
	for want, act := range map[api.Reason]func(*servicetest.Fake){
		api.Unauthorized: func(f *servicetest.Fake) { f.Revoked.Store(true) },
		api.NoLeader:     func(f *servicetest.Fake) { f.Failure.Store(api.Errorf(api.NoLeader, "cut off")) },
		api.Trimmed:      func(f *servicetest.Fake) { f.Trim(1) },
	} {
		synctest.Test(t, func(t *testing.T) {
			fake, start := servicetest.New(), time.Now()
			_, ended := follow(t.Context(), open(t, fake, 1))
			act(fake)
			if cause, _ := errors.AsType[*api.Error](<-ended); cause.Reason != want || time.Since(start) > longestSilence {
				t.Errorf("ended with %v after %v, want %s", cause, time.Since(start), want)
			}
		})
	}
}
