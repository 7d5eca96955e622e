package archive_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// historyIn reads as a validator does, from the manifest that the log knows.
func (w *world) historyIn(b bucket.Bucket) *archive.History {
	return archive.NewHistory(w.t.Context(), archive.HistoryOptions{
		State: w.state, Identities: []age.Identity{key}, Last: w.last,
		Manifest: func() string { return w.cluster().Archive.Progress.GetManifest() },
		Bucket:   func() (bucket.Bucket, error) { return b, nil },
	})
}

// readHistory takes small pages, and returns what it had read before any error.
func (w *world) readHistory(h *archive.History, from, through uint64, filter api.Filter) (all api.Page, err error) {
	for all.Next = from; all.Next <= through; {
		place, err := h.Seek(w.t.Context(), all.Next, filter)
		if err != nil {
			return all, err
		}
		page, err := place.Scan(all.Next, 1+w.random.IntN(5), filter, func(r *api.Record) { all.Records = append(all.Records, archive.Keep(r)) })
		if w.must(err); page.Next <= all.Next {
			w.t.Fatalf("a scan from %d has come to %d", all.Next, page.Next)
		}
		all.Next, all.Undated = page.Next, all.Undated+page.Undated
	}
	return all, nil
}

func (w *world) checkRecord(r api.Record, position uint64) {
	w.t.Helper()
	if want := w.history[position-1]; r.Position != position || r.ID != want.ID || r.Gateway != "shop" || !bytes.Equal(r.Payload, want.Payload) {
		w.t.Fatalf("for position %d, got %+v", position, r)
	}
}

func (w *world) grow(rounds int) {
	for range rounds {
		w.write(1 + w.random.IntN(8))
		w.wantProblem("")
	}
}

// restoredMidObject returns a log whose last restore has undone a part of an object, and of the lists above it.
func restoredMidObject(t *testing.T, seed uint64) (before, after *world) {
	w := newWorld(t, seed)
	w.setArchive(key)
	w.keeps = true
	w.grow(6)
	w.write(1)
	elsewhere := *w
	elsewhere.bucket = &memory{objects: map[string][]byte{}}
	for _, name := range w.bucket.below("") {
		elsewhere.bucket.objects[name] = w.bucket.objects[name]
	}
	(&archive.Uploader{Sizes: tiny}).Step(t.Context(), elsewhere.bucket, w.source())
	w.grow(4)
	after = elsewhere.restore("", false)
	after.bucket = w.bucket
	return w, after
}

func TestEveryReadOfTheHistoryEqualsAFullReadWithItsFilter(t *testing.T) {
	for seed := range uint64(6) {
		_, w := restoredMidObject(t, seed)
		w.grow(8)
		w.trim()
		whole, err := w.readHistory(w.historyIn(w.bucket), 1, w.last(), api.Filter{})
		if w.must(err); uint64(len(whole.Records)) != w.last() {
			t.Fatalf("got %d records of %d", len(whole.Records), w.last())
		}
		for i, r := range whole.Records {
			w.checkRecord(r, uint64(i+1))
		}
		for range 30 {
			since := founding.Add(time.Duration(w.random.Uint64N(w.last())) * time.Second)
			until, from := since.Add(time.Duration(1+w.random.IntN(30))*time.Second), 1+w.random.Uint64N(w.last())*w.random.Uint64N(2)
			filter := []api.Filter{{Since: since, Until: until}, {CreatedSince: since, CreatedUntil: until}}[w.random.IntN(2)]
			filter.IncludeUndated, filter.Gateway = w.random.IntN(4) == 0, []string{"", "", "shop"}[w.random.IntN(3)]
			var undated uint64
			want := slices.DeleteFunc(slices.Clone(whole.Records[from-1:]), func(r api.Record) bool {
				picked, lacksTime := filter.TestTimes(r.Time, r.ID)
				if lacksTime {
					undated++
				}
				return !picked
			})
			got, err := w.readHistory(w.historyIn(w.bucket), from, w.last(), filter)
			if w.must(err); got.Undated != undated || !slices.EqualFunc(got.Records, want, func(a, b api.Record) bool { return a.ID == b.ID }) {
				t.Fatalf("seed %d, from %d with %+v: got %d records and %d undated, want %d and %d", seed, from, filter, len(got.Records), got.Undated, len(want), undated)
			}
		}
	}
}

func TestAManifestOfAnEarlierEpochServesNothingThatWasUndone(t *testing.T) {
	old, w := restoredMidObject(t, 1)
	kept := w.last()
	w.write(20)
	h := w.historyIn(w.bucket)
	h.Manifest = old.cluster().Archive.Progress.GetManifest
	got, err := w.readHistory(h, 1, w.last(), api.Filter{})
	if uint64(len(got.Records)) != kept || err == nil || errors.As(err, new(*api.Error)) {
		t.Fatalf("the restore kept %d records, and the read gave %d and %v", kept, len(got.Records), err)
	}
}

func TestAListThatWasReadThroughAnEarlierManifestServesNothingThatWasUndone(t *testing.T) {
	for seed := range uint64(12) {
		old, w := restoredMidObject(t, seed)
		kept, h := w.last(), w.historyIn(w.bucket)
		var named atomic.Value // which a read ahead may still be asking for
		named.Store(old.cluster().Archive.Progress.GetManifest)
		present := h.Manifest
		h.Manifest = func() string { return named.Load().(func() string)() }
		_, err := w.readHistory(h, 1, kept-4, api.Filter{}) // which leaves out the object that was cut
		w.must(err)
		named.Store(present)
		w.write(1)
		w.wantProblem("")
		got, err := w.readHistory(h, kept, w.last(), api.Filter{})
		w.must(err)
		for i, r := range got.Records {
			w.checkRecord(r, kept+uint64(i))
		}
	}
}

// watched counts the objects of records that are downloaded, and allows no listing.
type watched struct {
	bucket.Bucket
	downloads atomic.Int64
}

func (b *watched) Get(ctx context.Context, name string, w io.Writer) error {
	if strings.HasPrefix(name, "records/") {
		b.downloads.Add(1)
	}
	return b.Bucket.Get(ctx, name, w)
}

func (*watched) First(context.Context, string, int) ([]string, error) {
	return nil, errors.ErrUnsupported
}

func TestALookupFetchesLittleAndFindsNoUndoneWrite(t *testing.T) {
	old, w := restoredMidObject(t, 2)
	undone := old.history[w.last():]
	w.grow(8)
	for i, r := range slices.Concat(w.history, undone) {
		if r.ID.Version() != 7 {
			continue
		}
		b := &watched{Bucket: w.bucket}
		found, err := w.historyIn(b).Search(t.Context(), "shop", r.ID, w.last()+1, 2)
		if w.must(err); b.downloads.Load() > 2 || i >= len(w.history) && found.Position != 0 { // the object that was cut still has its undone times
			t.Fatalf("write %d of %d took %d downloads, and gave %+v", i+1, w.last(), b.downloads.Load(), found)
		} else if i < len(w.history) {
			w.checkRecord(found, uint64(i+1))
		}
	}
	if _, err := w.historyIn(w.bucket).Search(t.Context(), "shop", api.ID{1}, w.last()+1, 2); api.ReasonOf(err) != api.TooOld {
		t.Fatalf("a search that was cut short gave %v", err)
	}
}

func TestARangePassesWhatWasTrimmedBeforeTheArchiveOnlyIfNoneMayMatch(t *testing.T) {
	w := newWorld(t, 3)
	w.write(10)
	w.trim()
	first := w.trimmed() + 1
	w.setArchive(key)
	w.grow(4)
	w.trim()
	h, began := w.historyIn(w.bucket), founding.Add(time.Duration(first)*time.Second)
	if got, err := w.readHistory(h, 1, w.last(), api.Filter{Since: began}); err != nil || uint64(len(got.Records)) != w.last()+1-first {
		t.Fatalf("a range within the archive gave %d records and %v", len(got.Records), err)
	}
	for _, filter := range []api.Filter{{}, {Gateway: "shop"}, {Since: founding}} {
		_, err := w.readHistory(h, 1, w.last(), filter)
		if gone, _ := errors.AsType[*api.Error](err); gone == nil || gone.Reason != api.Trimmed || gone.FirstPosition != first {
			t.Errorf("the archive starts at %d, and %+v gave %v", first, filter, err)
		}
	}
}

func TestAnUndatedRecordCountsOnlyInRangesThatItMayBelongTo(t *testing.T) {
	w := newWorld(t, 0)
	w.setPlainArchive("s3://vault")
	for range 60 {
		w.undated = w.last() > 0 && w.random.IntN(2) == 0
		w.write(1 + w.random.IntN(4))
		w.upload()
	}
	whole, err := w.readHistory(w.historyIn(w.bucket), 1, w.last(), api.Filter{})
	w.must(err)
	history, dated := w.historyIn(w.bucket), func(r api.Record) bool { return !r.Time.IsZero() }
	for second := range w.last() + 2 {
		since := founding.Add(time.Duration(second) * time.Second)
		filter := api.Filter{Since: since, Until: since.Add(time.Second)}
		var previous time.Time
		var want uint64
		for i, r := range whole.Records {
			if next := slices.IndexFunc(whole.Records[i:], dated); next == 0 {
				previous = r.Time.Time
			} else if previous.Before(filter.Until) && (next < 0 || !whole.Records[i+next].Time.Before(since)) {
				want++
			}
		}
		got, err := w.readHistory(history, 1, w.last(), filter)
		if w.must(err); got.Undated != want {
			t.Fatalf("second %d counts %d undated records, want %d", second, got.Undated, want)
		}
	}
}
