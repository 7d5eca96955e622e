package archive_test

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

func TestALookupKnowsAllThatTheIDsBeforeTheFirstRecordDo(t *testing.T) {
	answers := map[string]int{}
	for seed := range uint64(2) { // of which one forgets IDs
		w := newWorld(t, seed)
		w.write(8)
		w.trim()
		w.setArchive(key)
		w.grow(1)
		h := w.historyIn(w.bucket)
		for _, r := range w.history[:w.trimmed()] {
			for range 2 {
				want, err := w.index.Locate(r.Key)
				w.must(err)
				switch found, err := h.Search(t.Context(), "shop", r.ID, w.last()+1, 100); {
				case want.Position != 0 && err == nil && found.Position == want.Position && found.Trimmed:
					answers["found"]++
				case want.Position == 0 && r.ID.Version() == 7 && w.cluster().Horizon != nil && api.ReasonOf(err) == api.TooOld:
					answers["forgotten"]++
				case want.Position+want.Forgotten+found.Position == 0 && err == nil:
					answers["absent"]++
				default:
					t.Fatalf("the index knows %+v, and the search gave %+v, %v", want, found, err)
				}
				r.ID[15] ^= 1
			}
		}
	}
	if len(answers) != 3 {
		t.Fatalf("the only answers were %v", answers)
	}
}

// failsOnce refuses the first read of each object of records, and counts the others.
type failsOnce struct {
	*memory
	reads map[string]int
}

func (b failsOnce) Get(ctx context.Context, name string, w io.Writer) error {
	if !strings.HasPrefix(name, "records/") {
		return b.memory.Get(ctx, name, w)
	}
	if b.reads[name]++; b.reads[name] == 1 {
		return errFault
	}
	return b.memory.Get(ctx, name, w)
}

func TestARepeatedSearchNeedsNoEarlierObjectAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		w.setArchive(key)
		w.grow(3)
		b := failsOnce{w.bucket, map[string]int{}}
		h := w.historyIn(b)
		for err := errFault; err != nil; time.Sleep(2 * time.Minute) { // by when the memory holds no object
			if _, err = h.Search(t.Context(), "shop", api.ID{1}, w.last()+1, 100); err != nil && !errors.Is(err, errFault) {
				t.Fatal(err)
			}
		}
		if counts := slices.Collect(maps.Values(b.reads)); len(counts) < 3 || slices.Max(counts) > 2 {
			t.Fatalf("the objects were asked for %v times", counts)
		}
	})
}

// slowIDs takes four seconds for each object of IDs, and counts them.
type slowIDs struct {
	*memory
	reads *atomic.Int64
}

func (b slowIDs) Get(ctx context.Context, name string, w io.Writer) error {
	if strings.HasPrefix(name, "ids/") {
		if b.reads.Add(1); !pause.For(ctx, 4*time.Second) {
			return ctx.Err()
		}
	}
	return b.memory.Get(ctx, name, w)
}

func TestARepeatedSearchGetsThroughTheIDsBeforeTheFirstRecord(t *testing.T) {
	for seed := range uint64(2) { // of which one forgets IDs
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed)
			for range 4 {
				w.write(8)
				w.trim()
			}
			w.setArchive(key)
			w.grow(1)
			for _, r := range []int{0, int(w.trimmed()) - 1} {
				id, b := w.history[r].ID, slowIDs{w.bucket, new(atomic.Int64)}
				want, wantErr := w.historyIn(b).Search(t.Context(), "shop", id, w.last()+1, 100)
				h, objects := w.historyIn(b), b.reads.Swap(0)
				found, err := api.Record{}, context.DeadlineExceeded
				for tries := 2 * objects; tries > 0 && errors.Is(err, context.DeadlineExceeded); tries-- {
					ctx, cancel := context.WithTimeout(t.Context(), 2700*time.Millisecond)
					found, err = h.Search(ctx, "shop", id, w.last()+1, 100)
					cancel()
					time.Sleep(20 * time.Second) // so the memory keeps only the last object
				}
				if found.Position != want.Position || api.ReasonOf(err) != api.ReasonOf(wantErr) || errors.Is(err, context.DeadlineExceeded) || b.reads.Load() != objects {
					t.Errorf("got position %d and %v in %d reads, want %d and %v in %d", found.Position, err, b.reads.Load(), want.Position, wantErr, objects)
				}
			}
			time.Sleep(time.Minute) // for the cache to empty
		})
	}
}
