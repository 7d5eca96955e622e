package archive_test

import (
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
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

func TestARestoredClustersArchiveIsUndatedUntilItsKeysAreConfirmed(t *testing.T) {
	w, u := newWorld(t, 0), &archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}
	w.setPlainArchive("s3://vault")
	w.write(3)
	w.wantProblem("")
	o := folder.RestoreOptions{Founder: w.founder()}
	o.Rights = &wire.Rights{}
	w = w.restoreBy("", o)
	for _, dated := range []bool{false, true} {
		source := w.source()
		source.AsOf = founding
		w.stepBy(u, source)
		summary, printed := folder.SummaryOf(w.openArchive("")), &strings.Builder{}
		w.must(summary.Print(printed))
		if summary.Epoch != w.cluster().Epoch || summary.Finished.IsZero() == dated || strings.Contains(printed.String(), "Backup of") != dated {
			t.Fatalf("with keys suspended: %v, the archive gives\n%s", w.cluster().KeysSuspended, printed)
		}
		w.must(w.command(api.Command{ConfirmKeys: true}))
	}
}
