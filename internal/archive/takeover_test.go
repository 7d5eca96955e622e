package archive_test

import (
	"context"
	"io"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// forked returns a cluster that has archived a few records, and another that was restored from them.
func forked(t *testing.T) (old, restored *world) {
	old = newWorld(t, 0)
	old.setArchive(key)
	old.write(5)
	old.wantProblem("")
	return old, old.restore("", false)
}

func TestARestoredClusterTakesItsArchiveBackFromItsAncestor(t *testing.T) {
	old, restored := forked(t)
	restored.write(10)
	restored.wantProblem("")
	restored.trim()
	for _, w := range []*world{old, restored} {
		w.setArchive(key)
		w.wantProblem("")
		w.checkHolds(w.openArchive(""), 0, w.last())
	}
}

func TestUploadsDuringATakeoverAreNotForgotten(t *testing.T) {
	old, restored := forked(t)
	restored.bucket = &memory{objects: maps.Clone(old.bucket.objects)} // its uploads arrive late
	restored.wantProblem("")
	old.write(10)
	old.wantProblem("")
	old.trim()
	maps.Copy(old.bucket.objects, restored.bucket.objects)
	if e := old.openArchive("").Earlier[0]; e.Last != old.last() {
		t.Errorf("the old epoch archived through %d, and is listed as %+v", old.last(), e)
	}
	old.setArchive(key)
	old.wantProblem("")
	old.checkHolds(old.openArchive(""), 0, old.last())
}

func TestAnArchiveThatWasNeverSharedBeginsAnewOnASharedVolume(t *testing.T) {
	w := newWorld(t, 0, "v2", "v3")
	w.setArchive(key)
	w.write(5)
	witness := func() {
		w.report(archive.Witness(t.Context(), func(string) (bucket.Bucket, error) { return w.bucket, nil }, w.cluster(), "v2"))
	}
	w.uploadTo(newMemory())
	if witness(); w.upload() != api.ArchiveNotShared {
		t.Fatal(w.cluster().Archive.Problem)
	}
	witness()
	w.wantProblem("")
	w.checkHolds(w.openArchive(""), 0, w.last())
}

// stalls never answers a read of one object.
type stalls struct {
	*memory
	name string
}

func (b stalls) Get(ctx context.Context, name string, w io.Writer) error {
	if name != b.name {
		return b.memory.Get(ctx, name, w)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	<-ctx.Done()
	return ctx.Err()
}

// stallFirstObject uploads a few records, and returns a bucket that never gives their object back.
func stallFirstObject(t *testing.T) (*world, *archive.Uploader, stalls) {
	w, u := newWorld(t, 0), &archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}
	w.setArchive(key)
	w.write(5)
	w.keeps = true
	w.stepBy(u, w.source())
	return w, u, stalls{w.bucket, w.bucket.below("records/")[0]}
}

func TestAnOldObjectThatStallsHoldsFewUploadsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, u, b := stallFirstObject(t)
		began := time.Now()
		for range 5 {
			w.write(1)
			report, _ := u.Step(t.Context(), b, w.source())
			if w.report(report); report.Progress.GetPosition() != w.last() || report.Problem == nil || time.Since(began) > 30*time.Second {
				t.Fatalf("after %v, a round gave %v", time.Since(began), report)
			}
		}
	})
}

func TestAnObjectThatStallsAtATrimHoldsFewUploadsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, u, b := stallFirstObject(t)
		w.keeps = false
		began := time.Now()
		for range 5 {
			w.write(1)
			source := w.source()
			source.Busy = true // so the scrub does not meet it first
			report, _ := u.Step(t.Context(), b, source)
			if w.report(report); report.Progress.GetPosition() != w.last() || report.Progress.Checked > 0 || report.Problem == nil || time.Since(began) > 30*time.Second {
				t.Fatalf("after %v, a round gave %v", time.Since(began), report)
			}
		}
	})
}

func TestAnArchiveIsTakenBackAfterATrimBetweenTheForkAndTheNextRecord(t *testing.T) {
	for _, batches := range []int{0, 10} {
		old, restored := forked(t)
		for range 5 {
			old.must(old.command(api.Command{SetRetention: &api.RetentionChange{MaxBytes: new(int64(1 << 40))}}))
		}
		commands := old.log.Last()
		old.write(2)
		old.wantProblem("")
		old.must(old.send(&wire.Command{Trim: wire.MarkOf(commands)}))
		old.noteTimes()
		restored.write(batches)
		restored.wantProblem("")
		old.setArchive(key)
		old.wantProblem("")
		old.checkHolds(old.openArchive(""), 0, old.last())
	}
}
