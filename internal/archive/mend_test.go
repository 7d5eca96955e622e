package archive_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// untrimmed has uploaded more than one round of the scrub reads.
func untrimmed(t *testing.T) *world {
	w := newWorld(t, 0)
	w.must(w.command(api.Command{SetArchive: &api.SetArchive{Location: "s3://vault", NoEncryption: true}}))
	w.keeps = true
	w.write(60)
	w.wantProblem("")
	return w
}

func (w *world) trimAll() {
	w.t.Helper()
	w.keeps = false
	w.wantProblem("")
	if w.trim(); w.trimmed() != w.last() {
		w.t.Fatalf("of %d records, %d are trimmed", w.last(), w.trimmed())
	}
	w.checkHolds(w.openArchive(""), 0, w.last())
}

func TestAnObjectThatIsLostBeforeItsTrimIsUploadedAgain(t *testing.T) {
	for i := 0; ; i++ {
		w := untrimmed(t)
		names := slices.DeleteFunc(slices.Clone(w.bucket.uploaded), func(name string) bool {
			return !strings.HasPrefix(name, "records/") && !strings.HasPrefix(name, "lists/")
		})
		lost := names
		if i < len(names) {
			lost = names[i : i+1]
		}
		for _, name := range lost {
			if delete(w.bucket.objects, name); i%2 == 0 {
				w.bucket.objects[name] = []byte("other bytes")
			}
		}
		mark, err := w.reader.TrimMark(w.last())
		if w.must(err); api.ReasonOf(w.send(&wire.Command{Trim: mark})) != api.Rejected {
			t.Fatal("a trim passed records that were not read again")
		}
		if w.trimAll(); i == len(names) {
			return
		}
	}
}

func TestAnObjectThatIsLostAfterAReadingWhichNoTrimFollowedIsUploadedAgain(t *testing.T) {
	w := untrimmed(t)
	w.keeps = false
	w.wantProblem("")
	delete(w.bucket.objects, w.bucket.below("records/")[0])
	source := w.busy()
	source.CheckExpired = true
	report, _ := (&archive.Uploader{Name: "v1", Sizes: tiny}).Step(t.Context(), w.bucket, source)
	w.report(report)
	w.trim()
	w.trimAll()
}

func TestAnUploaderThatLosesARaceDoesNotUndoAMend(t *testing.T) {
	w := untrimmed(t)
	delete(w.bucket.objects, w.bucket.below("records/")[0])
	before, late := maps.Clone(w.bucket.objects), w.source()
	w.trimAll()

	// The other goes on from what it had read before, and reaches further.
	w.write(2)
	late.Applied, late.Busy = w.log.Last(), true
	seen := &memory{objects: before}
	report, _ := (&archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}).Step(t.Context(), seen, late)
	if maps.Copy(w.bucket.objects, seen.objects); report.Progress.GetManifest() != w.bucket.below("manifests/")[0] {
		t.Fatalf("the late manifest is not the newest: %v", report)
	}
	w.report(report)
	w.trimAll()
}

func TestABucketThatIsRolledBackBeforeATrimIsFilledAgain(t *testing.T) {
	w := untrimmed(t)
	earlier := maps.Clone(w.bucket.objects)
	w.write(5)
	w.wantProblem("")
	w.bucket.objects = earlier
	w.trim()
	w.trimAll()
}

func TestATornManifestDoesNotStayTheNewestOfAnIdleLog(t *testing.T) {
	w := untrimmed(t)
	whole := w.openArchive("").Name
	w.bucket.objects[whole[:len(whole)-64]+strings.Repeat("0", 64)] = []byte("torn")
	w.trimAll()
}

func TestNoTrimReliesOnAPlaceThatOnlyAMinorityFinds(t *testing.T) {
	w := newWorld(t, 0, "v2", "v3", "v4", "v5")
	witness := func(name string, b bucket.Bucket) {
		w.report(archive.Witness(t.Context(), func(string) (bucket.Bucket, error) { return b, nil }, w.cluster(), name))
	}
	w.setArchive(key)
	w.write(3)
	w.upload()
	witness("v2", newMemory())
	for _, name := range []string{"v3", "v4"} { // each might have found a copy of its own
		witness(name, w.bucket)
		witness(name, w.bucket)
		w.wantProblem(api.ArchiveNotShared)
		w.write(1)
		w.wantProblem(api.ArchiveNotShared)
	}
	witness("v3", w.bucket)
	witness("v4", w.bucket)
	if w.trimAll(); slices.ContainsFunc([]string{"v2", "v5"}, func(name string) bool { return state.LacksWitness(w.cluster(), name) }) {
		t.Fatal("a majority is not enough")
	}
}

func TestOneWrongAnswerDropsNoIDs(t *testing.T) {
	w := newWorld(t, 0)
	w.write(3)
	w.trim()
	w.setArchive(key)
	w.wantProblem("")
	saved, s := *w.openArchive("").IDs, &story{world: w, fault: denies}
	for s.atRequest <= s.count {
		s.atRequest, s.count = s.atRequest+1, 0
		if w.uploadTo(link{story: s}); *w.openArchive("").IDs != saved {
			t.Fatalf("a denial of request %d has had the IDs copied anew", s.atRequest)
		}
		w.wantProblem("")
	}
}

func TestAnUploaderThatMissesTheLogsManifestNeedsWitnessesAgain(t *testing.T) {
	w := newWorld(t, 0, "v2", "v3")
	witness := func() {
		w.report(archive.Witness(t.Context(), func(string) (bucket.Bucket, error) { return w.bucket, nil }, w.cluster(), "v2"))
	}
	w.setArchive(key)
	w.write(3)
	w.upload()
	witness()
	stale := &memory{objects: maps.Clone(w.bucket.objects)}
	w.write(3)
	w.wantProblem("")
	w.write(3)
	if w.uploadTo(stale); state.BackupLimit(w.cluster()) > 0 {
		t.Fatalf("a trim may rely on what only the uploader finds: %v", w.cluster().Archive)
	}
	witness()
	w.wantProblem(api.ArchiveNotShared)
	witness()
	w.trimAll()
}

func TestTheLogReliesOnAManifestOnlyIfMostValidatorsHaveFoundThatOne(t *testing.T) {
	w, u := newWorld(t, 0, "v2", "v3"), &archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}
	w.setArchive(key)
	for _, foundBy := range [][]string{{"v1", "v2"}, {"v1"}, {"v1", "v3"}} {
		w.write(3)
		report, _ := u.Step(t.Context(), w.bucket, w.source())
		if !state.NeedsWitnesses(w.cluster(), report.Progress) {
			t.Fatal("a new manifest needs no witnesses")
		}
		report.FoundBy = foundBy
		if w.report(report); (state.BackupLimit(w.cluster()) == w.last()) != (len(foundBy) > 1) {
			t.Errorf("with the manifest found by %s, a trim may reach %d of %d", foundBy, state.BackupLimit(w.cluster()), w.last())
		}
	}
}
