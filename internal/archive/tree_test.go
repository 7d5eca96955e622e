package archive

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

type counting struct {
	bucket.Bucket
	requests int
}

func (c *counting) Get(ctx context.Context, name string, w io.Writer) error {
	c.requests++
	return c.Bucket.Get(ctx, name, w)
}

func (c *counting) First(ctx context.Context, folder string, limit int) ([]string, error) {
	c.requests++
	return c.Bucket.First(ctx, folder, limit)
}

// Seven years at 25,000 records a second are 81 million objects. So only the lists within a day
// of the hour are stored. The rest have their true ranges and times, and to open one fails the test.
func TestAnHourOfSevenYearsIsFoundInTenRequests(t *testing.T) {
	const perSecond, recordBytes = 25_000, 245
	began, records := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), DefaultSizes.ObjectBytes/recordBytes
	each, width := time.Duration(records)*time.Second/perSecond, DefaultSizes.List
	total := int(began.AddDate(7, 0, 0).Sub(began) / each)
	timeOf := func(object int) time.Time { return began.Add(time.Duration(object) * each) }
	markOf := func(object int) Mark { return Mark{Index: uint64(object) * 500, Position: uint64(object * records)} }
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	inAnHour := int(time.Hour / each)
	// The second straddles as many lists as an hour can.
	for _, first := range []int{0, 40*width*width - 100, total / 3, total - inAnHour} {
		directory, err := bucket.Open("file://" + t.TempDir())
		must(err)
		b := &counting{Bucket: directory}
		var part func(height, from, count int) Ref
		part = func(height, from, count int) Ref {
			to := min(from+count, total)
			if height > 0 && from < first+24*inAnHour && to > first-24*inAnHour {
				var below []Ref
				for at := from; at < to; at += count / width {
					below = append(below, part(height-1, at, count/width))
				}
				list, err := store{b}.putList(t.Context(), below)
				must(err)
				return list
			}
			var times timeindex.Summary
			for i := range 9 {
				at := timeOf(from).Add((timeOf(to).Sub(timeOf(from)) - time.Millisecond) / 8 * time.Duration(i))
				times.Add(make([]record.Head, 1), record.Date{UnixMilli: at.UnixMilli(), Known: true})
			}
			return Ref{Object: Object{Name: "absent"}, Height: height, After: markOf(from), Through: markOf(to), Times: times.Append(nil)}
		}
		written := &Manifest{Format: format, End: markOf(total), Records: []Ref{part(3, 0, width*width*width)}, State: &SavedState{}}
		must(store{b}.putManifest(t.Context(), written, nil, ""))

		b.requests = 0
		names, err := Manifests(t.Context(), b, 1)
		must(err)
		m, err := Describe(t.Context(), b, names[0])
		must(err)
		hour, next := api.Filter{Since: timeOf(first).Truncate(time.Millisecond), Until: timeOf(first + inAnHour).Truncate(time.Millisecond)}, first
		for ref, err := range (&Archive{Manifest: m, store: store{b}}).Find(t.Context(), func(r *Ref) bool {
			times, err := timeindex.ParseSummary(r.Times)
			return err != nil || times.MayMatch(&hour, 0)
		}) {
			if must(err); ref.After != markOf(next) {
				t.Fatalf("want object %d, got %+v", next, ref)
			}
			next++
		}
		if t.Logf("%d requests name the hour's %d objects, of %d", b.requests, next-first, total); b.requests > 10 || next != first+inAnHour {
			t.Fail()
		}
	}
}
