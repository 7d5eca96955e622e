package archive_test

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/operator/archive"
	"github.com/weirlog/weir/internal/operator/folder"
)

func TestAnArchiveIsDatedOnlyWhenItReachesAConfirmedEnd(t *testing.T) {
	w, u := newWorld(t, 0), &archive.Uploader{Name: "v1", Sizes: tiny}
	w.setPlainArchive("s3://vault")
	round := func(batches int, asOf, want time.Time) {
		t.Helper()
		w.write(batches)
		source := w.source()
		source.AsOf = asOf
		w.stepBy(u, source)
		if got := folder.SummaryOf(w.openArchive("")).Finished; !got.Equal(want) {
			t.Fatalf("want the date %v, got %v", want, got)
		}
	}
	var unconfirmed time.Time
	later := founding.Add(time.Hour)
	round(1, unconfirmed, unconfirmed)
	round(0, founding, founding)
	round(1, unconfirmed, founding)
	round(30, later, founding) // which is more than a round takes
	u.Sizes = archive.DefaultSizes
	round(0, later, later)
}
