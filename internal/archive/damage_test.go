package archive_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
)

const spare = "spare/"

func (w *world) setPlainArchive(location string) {
	w.must(w.command(api.Command{SetArchive: &api.SetArchive{Location: location, NoEncryption: true, Replace: true}}))
}

// stepBy does one round, and returns the problem that the log then knows of.
func (w *world) stepBy(u *archive.Uploader, source archive.Source) api.ArchiveProblem {
	report, _ := u.Step(w.t.Context(), w.bucket, source)
	w.report(report)
	return api.ArchiveProblem(w.cluster().Archive.Problem.GetReason())
}

func (w *world) wantSound() {
	w.t.Helper()
	if verdict := w.verify(); verdict.ProblemCount > 0 {
		w.t.Fatal(verdict.Problems)
	}
}

// vitalNames are those that the newest manifest needs.
func (w *world) vitalNames() []string {
	listed, err := archive.Listed(w.t.Context(), w.bucket, w.openArchive("").Manifest)
	w.must(err)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(listed)), func(name string) bool { return !archive.IsVital(name) })
}

func TestTheScrubBeginsAnotherPassWhileWritesGoOn(t *testing.T) {
	w, u := untrimmed(t), &archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}
	for round := range 30 {
		if round == 15 {
			delete(w.bucket.objects, w.bucket.below("records/")[0])
		}
		w.write(1)
		w.stepBy(u, w.source())
	}
	w.checkHolds(w.openArchive(""), 0, w.last())
}

// trimmedMidObject has a log that begins in the middle of its second object.
func trimmedMidObject(t *testing.T) (w *world, object string) {
	w = newWorld(t, 0)
	w.setPlainArchive("s3://vault")
	w.wantProblem("")
	w.write(5)
	middle := w.log.Last()
	w.write(5)
	for range 2 {
		w.stepBy(&archive.Uploader{Name: "v1", Sizes: archive.DefaultSizes}, w.busy())
	}
	w.must(w.send(&wire.Command{Trim: wire.MarkOf(middle)}))
	w.must(w.log.TrimThrough(middle.Index))
	w.keeps = true
	return w, w.bucket.below("records/")[1]
}

func TestDamageThatATrimFindsIsReportedUntilTheObjectIsBack(t *testing.T) {
	w, name := trimmedMidObject(t)
	u, data := &archive.Uploader{Name: "v1", Sizes: tiny}, w.bucket.objects[name]
	w.write(120)
	w.wantProblem("")
	delete(w.bucket.objects, name)

	expired := w.busy()
	expired.CheckExpired = true
	w.stepBy(u, expired)
	due := w.busy()
	due.TrimDue = w.last()
	for round, source := 0, due; round < 4; round, source = round+1, w.source() {
		if problem := w.stepBy(u, source); problem != api.ArchiveDamaged {
			t.Fatalf("round %d gave the problem %q", round, problem)
		}
	}
	for part := range w.openArchive("").Read(t.Context(), everything) {
		if part.Err != nil && part.Through.Position > w.trimmed() {
			t.Fatalf("the log holds all after position %d, yet %v", w.trimmed(), part.Failure())
		}
	}
	w.bucket.objects[name] = data
	w.wantProblem("")
	w.checkHolds(w.openArchive(""), 0, w.last())
}

func TestAnObjectIsMendedIfOnlyItsUntrimmedPartIsDamaged(t *testing.T) {
	w, name := trimmedMidObject(t)
	data := w.bucket.objects[name]
	data[strings.Index(string(data), string(w.history[w.last()-1].Signature))] ^= 1
	w.wantProblem("")
	w.checkHolds(w.openArchive(""), 0, w.last())
}

// withAllKinds has lists of several heights, and saved IDs.
func withAllKinds(t *testing.T) *world {
	w := newWorld(t, 1)
	w.setPlainArchive("s3://vault")
	w.write(40)
	w.trimAll()
	w.keeps = true
	w.write(2)
	w.wantProblem("")
	return w
}

func TestNoVitalObjectHasOnlyOneCopy(t *testing.T) {
	for i := 0; ; i++ {
		w := withAllKinds(t)
		names := w.vitalNames()
		if i == 3*len(names) {
			return
		}
		switch name := names[i/3]; i % 3 {
		case 0:
			w.bucket.objects[name][0] ^= 1
		case 1:
			delete(w.bucket.objects, name)
		case 2:
			w.bucket.objects[spare+name] = nil
		}
		if kept := w.restore("", true).last(); kept != w.last() || w.verify().ProblemCount != 1 {
			t.Fatalf("after harm %d to %s, a restore keeps %d of %d records, and a check gives %q", i%3, names[i/3], kept, w.last(), w.verify().Problems)
		}
		for range 30 {
			w.wantProblem("")
		}
		w.wantSound()
	}
}

func TestAnArchiveOfTheLastReleaseGainsItsSecondCopies(t *testing.T) {
	w := withAllKinds(t)
	maps.DeleteFunc(w.bucket.objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, spare) })
	w.wantSound()
	u := &archive.Uploader{Name: "v1", Sizes: tiny, OnMend: func(damage error) { t.Errorf("nothing was lost, yet %v", damage) }}
	for range 30 {
		w.stepBy(u, w.source())
	}
	for _, name := range w.vitalNames() {
		delete(w.bucket.objects, name)
	}
	w.checkHolds(w.openArchive(""), 0, w.last())
	w.restore("", false)
}
