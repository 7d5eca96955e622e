package archive_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// archived has trimmed some of what it has uploaded.
func archived(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed)
	w.setArchive(key)
	w.write(6)
	w.wantProblem("")
	w.trim()
	w.write(6)
	w.wantProblem("")
	return w
}

func (w *world) verify() folder.Verdict {
	w.t.Helper()
	verdict, err := folder.VerifyArchive(w.t.Context(), w.openArchive(""), &folder.Progress{})
	w.must(err)
	return verdict
}

func TestAWrongKeyOrAnotherLogAddsNothingAndHoldsRetention(t *testing.T) {
	w := archived(t, 0)
	before := w.bucket.below("")
	other, _ := age.GenerateHybridIdentity()
	change := api.Command{SetArchive: &api.SetArchive{Location: "s3://vault", Recipients: []string{other.Recipient().String()}}}
	if err := w.command(change); api.ReasonOf(err) != api.Rejected {
		t.Fatalf("another key without replace got %v", err)
	}
	w.setArchive(other)
	w.wantProblem(api.ArchiveWrongKey)
	w.must(w.command(api.Command{SetArchive: &api.SetArchive{Location: "s3://vault", NoEncryption: true}}))
	w.wantProblem(api.ArchiveWrongKey)

	stranger := newWorld(t, 1)
	stranger.bucket = w.bucket
	stranger.write(2)
	stranger.setArchive(key)
	stranger.wantProblem(api.ArchiveOtherLog)
	if !slices.Equal(w.bucket.below(""), before) {
		t.Fatal("something was uploaded")
	}
	for _, identities := range [][]age.Identity{nil, {other}} {
		if _, err := archive.Open(t.Context(), w.bucket, identities, ""); archive.ReasonOf(err) != api.ArchiveWrongKey {
			t.Fatalf("opening with %d wrong keys gave %v", len(identities), err)
		}
	}
	w.write(2)
	w.setArchive(key)
	w.wantProblem("")
	w.checkHolds(w.openArchive(""), 0, w.last())
}

func TestNoSettingEncryptsByAccidentOrQuotesASecret(t *testing.T) {
	good, secret := key.Recipient().String(), key.String()
	typo := good[:10] + map[bool]string{true: "p", false: "q"}[good[10] == 'q'] + good[11:]
	for _, set := range []api.SetArchive{
		{},
		{Location: "s3://vault"},
		{Location: "s3://vault", Recipients: []string{""}},
		{Location: "s3://vault", Recipients: []string{typo}},
		{Location: "s3://vault", Recipients: []string{secret}},
		{Location: "s3://vault", Recipients: []string{good}, NoEncryption: true},
		{Location: "s3://me:" + secret + "@vault", NoEncryption: true},
		{Location: "s3://vault?secret_key=" + secret, NoEncryption: true},
		{Location: "s3://vault?endpoint=http://me:" + secret + "@localhost", NoEncryption: true},
	} {
		if err := archive.Normalize(&set); api.ReasonOf(err) != api.Malformed || strings.Contains(err.Error(), secret) {
			t.Errorf("%+v got %v", set, err)
		}
	}
}

func TestTheBucketShowsNoRecordAndNoSecret(t *testing.T) {
	w := archived(t, 1)
	hidden := [][]byte{[]byte(key.Recipient().String()), w.cluster().IndexKey, shopKey[:], []byte("founder")}
	for _, r := range w.history {
		hidden = append(hidden, r.Signature[:16], r.ID[8:])
	}
	for name, data := range w.bucket.objects {
		if slices.ContainsFunc(hidden, func(part []byte) bool { return bytes.Contains(data, part) }) {
			t.Errorf("%s shows what it holds", name)
		}
	}
}

func TestAForgedManifestIsNeitherRestoredNorContinued(t *testing.T) {
	w := archived(t, 0)
	real := w.openArchive("").Name
	forged := bytes.Replace(w.bucket.objects[real], []byte(`"trimmed":`), []byte(`"trimmed":1`), 1)
	name := fmt.Sprintf("%s%x", real[:len(real)-64], sha256.Sum256(forged))
	w.bucket.objects[name] = forged
	if _, err := archive.Open(t.Context(), w.bucket, []age.Identity{key}, name); archive.ReasonOf(err) != api.ArchiveDamaged {
		t.Fatalf("opening it gave %v", err)
	}
	delete(w.bucket.objects, real)
	if w.wantProblem(""); w.cluster().Archive.Progress.Manifest == name {
		t.Fatal("the log relies on it")
	}
	w.checkHolds(w.openArchive(""), 0, w.last())
}

func TestTheScrubMendsOrReportsTheLossOfAnyObjectThatARestoreNeeds(t *testing.T) {
	mended, reported := map[string]bool{}, map[string]bool{}
	for i := 0; ; i++ {
		w := newWorld(t, 1)
		w.write(2)
		w.trim()
		from := w.trimmed()
		w.must(w.command(api.Command{SetArchive: &api.SetArchive{Location: "s3://vault", NoEncryption: true}}))
		for _, w.keeps = range []bool{false, true} {
			w.write(12)
			w.wantProblem("")
			w.trim()
		}
		newest, names := w.openArchive(""), w.bucket.uploaded
		if i == len(names) {
			break
		} else if names[i] == newest.Name || names[i] == newest.OwnerFile || strings.HasPrefix(names[i], archive.SparePrefix) {
			continue
		}
		name, data := names[i], w.bucket.objects[names[i]]
		w.bucket.objects[name] = append([]byte{1}, data...)
		delete(w.bucket.objects, archive.SparePrefix+name)
		_, err := archive.Open(t.Context(), w.bucket, nil, "")
		if err != nil || w.verify().ProblemCount > 0 {
			for range 12 {
				w.upload()
			}
			if folder, _, _ := strings.Cut(name, "/"); w.cluster().Archive.Problem == nil {
				mended[folder] = true
			} else {
				reported[folder] = true
				w.wantProblem(api.ArchiveDamaged)
				w.bucket.objects[name] = data
			}
			if w.wantProblem(""); w.verify().ProblemCount > 0 {
				t.Fatalf("after damage to %s: %+v", name, w.verify())
			}
		}
		w.checkHolds(w.openArchive(""), from, w.last())
		w.restore("", false)
		w.restore("", true)
	}
	for want, found := range map[string]map[string]bool{"ids lists records state": mended, "lists records": reported} {
		if kinds := strings.Join(slices.Sorted(maps.Keys(found)), " "); kinds != want {
			t.Errorf("want damage in %s, and found it in %s", want, kinds)
		}
	}
}

func TestAnArchiveThatWasLeftDoesNotGoOnAcrossAGap(t *testing.T) {
	w := archived(t, 0)
	w.must(w.command(api.Command{SetArchive: &api.SetArchive{Replace: true}}))
	w.write(2)
	w.trim()
	w.write(2)
	w.setArchive(key)
	w.wantProblem(api.ArchiveGap)
}

func TestOneArchiveSpansATreeOfRestores(t *testing.T) {
	for seed := range uint64(6) {
		w := archived(t, seed)
		type moment struct {
			*world
			manifest string
		}
		var moments []moment
		var left []*world
		for range 5 {
			for range 2 {
				w.write(1 + w.random.IntN(5))
				w.wantProblem("")
				if moments = append(moments, moment{w, w.cluster().Archive.Progress.Manifest}); w.random.IntN(2) == 0 {
					w.trim()
				}
			}
			from := moments[w.random.IntN(len(moments))]
			left, w = append(left, w), from.restore(from.manifest, w.random.IntN(3) == 0)
			if limit := state.BackupLimit(w.cluster()); limit != w.trimmed() {
				t.Fatalf("seed %d: before its first upload, a new epoch may trim through %d", seed, limit)
			}
			w.write(2)
			w.wantProblem("")
			w.checkHolds(w.openArchive(""), 0, w.last())
		}
		a := w.openArchive("")
		for i, e := range a.Earlier {
			old, next := left[i], append(left, w)[i+1]
			common := 0
			for common < min(len(old.history), len(next.history)) && old.history[common].ID == next.history[common].ID {
				common++
			}
			if e.Epoch != old.cluster().Epoch || e.KeptThrough != uint64(common) || e.Last != old.last() {
				t.Fatalf("seed %d: restore %d kept %d of %d records, and the archive says %+v", seed, i, common, old.last(), e)
			}
			old.checkHolds(w.openArchive(e.Manifest), 0, old.last())
			old.write(1) // as if it had lived on
			old.wantProblem(api.ArchiveDiverged)
		}
		if verdict := w.verify(); len(a.Earlier) != len(left) || verdict.ProblemCount > 0 || verdict.Signatures <= w.last() {
			t.Fatalf("seed %d: %d earlier epochs, and %+v", seed, len(a.Earlier), verdict)
		}
		back := left[w.random.IntN(len(left))]
		back.setArchive(key)
		back.wantProblem("")
		back.checkHolds(w.openArchive(""), 0, back.last())
		w.wantProblem(api.ArchiveDiverged)
	}
}

func TestAForkedLogOfTheSameShapeCannotGoOn(t *testing.T) {
	w := archived(t, 0)
	w.writeUpTo(1, 1)
	last := w.log.Last()
	w.wantProblem("")
	entries, err := w.log.Entries(last.Index, w.log.Last().Index+1, 1<<20)
	w.must(err)
	entries[0].Data[len(entries[0].Data)-1]++
	w.must(w.log.Append(entries, logstore.State{Term: last.Term, Counter: w.log.Last().Index}))
	w.write(1)
	w.wantProblem(api.ArchiveDiverged)
}

func TestNeitherAManifestNorARestoreGrowsWithTheArchivesAge(t *testing.T) {
	w := archived(t, 0)
	for range 150 {
		w.write(2)
		w.wantProblem("")
		w.trim()
	}
	a, pieces := w.openArchive(""), 0
	for _, err := range a.IDPieces(t.Context(), a.IDs) {
		w.must(err)
		pieces++
	}
	w.checkHolds(a, 0, w.last())
	restored := w.restore("", false)
	if copied := restored.last() - restored.log.Base().Position; len(a.Records) > 8 || pieces > 40 || copied > 16 {
		t.Fatalf("after 150 trims the manifest lists %d parts, and a restore copies %d pieces of IDs and %d records", len(a.Records), pieces, copied)
	}
	if whole := w.restore("", true); whole.log.Base().Position != 0 {
		t.Fatalf("with all history, the log starts after %+v", whole.log.Base())
	}
}

func TestACopyOfIDsGoesOnAcrossRoundsAndFaults(t *testing.T) {
	w := newWorld(t, 1)
	w.writeUpTo(2000, 90)
	w.trim()
	w.setArchive(key)
	s := &story{world: w, fault: refuses, archivedFrom: w.trimmed()}
	for rounds := 0; w.cluster().Archive.Progress.GetIndex() == 0; rounds++ {
		if s.atRequest = s.count + 1 + w.random.IntN(30); rounds == 100 || w.trimmed() > s.archivedFrom {
			t.Fatalf("after %d rounds, the log is trimmed through %d, and the archive is %v", rounds, w.trimmed(), w.cluster().Archive)
		}
		w.write(1)
		s.round(0)
	}
	if len(w.bucket.below("drafts/")) == 0 || !slices.ContainsFunc(w.bucket.below("ids/"), func(name string) bool { return len(w.bucket.objects[name]) > 1_000_000 }) {
		t.Fatal("no copy took several rounds, or no run several objects")
	}
	w.restore("", false)
}
