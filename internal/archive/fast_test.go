package archive_test

import (
	"context"
	"io"
	"maps"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
)

// together is tiny, but for the transfers that overlap.
var together = archive.Sizes{ObjectBytes: 600, AtOnce: 8, Round: 8, Loose: 2, List: 3}

// readNoting knows which objects were read.
type readNoting struct {
	*memory
	read *sync.Map
}

func (b readNoting) Get(ctx context.Context, name string, w io.Writer) error {
	b.read.Store(name, true)
	return b.memory.Get(ctx, name, w)
}

// unread returns the objects of records that the log relies on, and that no uploader has read.
func (w *world) unread(b readNoting) (refs []archive.Ref) {
	for part := range w.openArchive(w.cluster().Archive.Progress.Manifest).Read(w.t.Context(), everything) {
		if _, read := b.read.Load(part.Name); !read {
			refs = append(refs, part.Ref)
		}
	}
	return refs
}

// stepWatched does a round, after which the log must rely on no unread object.
func (w *world) stepWatched(b readNoting) {
	w.t.Helper()
	report, _ := (&archive.Uploader{Name: "v1", Sizes: together}).Step(w.t.Context(), b, w.busy())
	if w.report(report); report.Problem != nil {
		w.t.Fatal(report.Problem)
	}
	if unread := w.unread(b); len(unread) > 0 {
		w.t.Fatalf("the log relies on the object of %s, which was never read", unread[0].Positions())
	}
}

// busy is a source that is not scrubbed.
func (w *world) busy() archive.Source {
	source := w.source()
	source.Busy = true
	return source
}

func newWatched(t *testing.T, seed uint64) (*world, readNoting) {
	w := newWorld(t, seed)
	w.must(w.command(api.Command{SetArchive: &api.SetArchive{Location: "s3://vault", NoEncryption: true}}))
	b := readNoting{w.bucket, &sync.Map{}}
	w.stepWatched(b)
	return w, b
}

func TestEveryUploadIsReadBack(t *testing.T) {
	for seed := range uint64(4) {
		w, b := newWatched(t, seed)
		for range 12 {
			w.write(w.random.IntN(30))
			w.stepWatched(b)
			w.trim()
		}
		w.trimAll()
		w.restore("", false)
	}
}

func TestAnImportReadsEveryUploadBack(t *testing.T) {
	w := newWorld(t, 0)
	w.write(30)
	b := readNoting{w.bucket, &sync.Map{}}
	_, err := (&archive.Uploader{Name: "import", Sizes: together}).Import(t.Context(), b, w.source(), nil, func(uint64) {})
	w.must(err)
	objects := b.below("records/")
	if len(objects) < 2 {
		t.Fatalf("the import made only %v", objects)
	}
	for _, name := range objects {
		if _, read := b.read.Load(name); !read {
			t.Errorf("%s was never read", name)
		}
	}
}

func TestAnUploaderThatLosesARaceDoesNotReplaceObjectsThatWereRead(t *testing.T) {
	w, b := newWatched(t, 0)
	before, late := maps.Clone(b.objects), w.busy()
	w.write(12)
	w.stepWatched(b)
	w.stepWatched(b)

	// The other goes on from what it had read before, and reaches further.
	late.Applied = w.log.Last()
	seen := readNoting{&memory{objects: before}, b.read}
	report, _ := (&archive.Uploader{Name: "v1", Sizes: together}).Step(t.Context(), seen, late)
	if maps.Copy(b.objects, seen.objects); report.Progress.GetManifest() != b.below("manifests/")[0] {
		t.Fatalf("the late manifest is not the newest: %v", report)
	}
	w.stepWatched(b)
	w.trimAll()
}

// mergesOnce replaces a run after its first piece was read.
type mergesOnce struct {
	archive.Index
	inRun, merged bool
}

func (x *mergesOnce) Export(at ids.Export) (piece []byte, next ids.Export, err error) {
	if x.inRun && !x.merged {
		x.merged = true
		return nil, at, ids.ErrRunReplaced
	}
	piece, next, err = x.Index.Export(at)
	x.inRun = !next.Done
	return piece, next, err
}

func TestARunThatIsReplacedWhileItsObjectsTravelIsCopiedAnew(t *testing.T) {
	w := newWorld(t, 1)
	w.writeUpTo(2000, 90)
	w.trim()
	w.setArchive(key)
	index, u := &mergesOnce{Index: w.index}, archive.Uploader{Name: "v1", Sizes: together}
	for w.cluster().Archive.Progress.GetIndex() == 0 {
		source := w.source()
		source.Index = index
		report, _ := u.Step(t.Context(), w.bucket, source)
		if w.report(report); report.Problem != nil {
			t.Fatal(report.Problem)
		}
	}
	a, seen := w.openArchive(""), map[string]bool{}
	for piece, err := range a.IDPieces(t.Context(), a.IDs) {
		if w.must(err); seen[string(piece)] {
			t.Fatal("a piece is listed twice")
		}
		seen[string(piece)] = true
	}
	if w.restore("", false); !index.merged {
		t.Fatal("no run had several pieces")
	}
}

// slow takes a second for each object of records.
type slow struct{ *memory }

func (b slow) Put(ctx context.Context, name string, data []byte) error {
	b.wait(name)
	return b.memory.Put(ctx, name, data)
}

func (b slow) Get(ctx context.Context, name string, w io.Writer) error {
	b.wait(name)
	return b.memory.Get(ctx, name, w)
}

func (slow) wait(name string) {
	if strings.HasPrefix(name, "records/") {
		time.Sleep(time.Second)
	}
}

func TestUploadsDoNotWaitForTheReadsBeforeATrim(t *testing.T) {
	w, b := newWatched(t, 0)
	w.write(12)
	w.stepWatched(b)
	due := w.last()
	w.write(12)
	var report *wire.ArchiveReport
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		report, _ = (&archive.Uploader{Name: "v1", Sizes: together}).Step(t.Context(), slow{w.bucket}, w.busy())
		if took := time.Since(began); took != 2*time.Second {
			t.Errorf("an upload and its reading back take 2s, and the round took %v", took)
		}
	})
	if w.report(report); state.Checked(w.cluster()) != due || report.Progress.Position != w.last() {
		t.Fatal(report)
	}
}
