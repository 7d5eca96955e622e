package archive_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
)

type fault string

const (
	refuses     fault = "refuses"
	losesAnswer fault = "loses its answer"
	hangs       fault = "hangs"      // while the other uploader goes on, and the log is trimmed
	landsLate   fault = "lands late" // after its caller has given up
	denies      fault = "denies"     // it drops an upload, or hides an object or a whole listing
	garbles     fault = "garbles"    // it tears an upload, flips a bit, or lists all but the first
	kills       fault = "kills"      // the uploader, just after the request
)

var errFault = errors.New("a fault of the bucket")

// story has two uploaders share a bucket, in which one request goes wrong.
type story struct {
	*world
	fault            fault
	atRequest, count int
	uploaders        [2]*archive.Uploader
	dead             [2]bool
	late             func()
	torn             string
	archivedFrom     uint64
}

// link is one uploader's way to the bucket.
type link struct {
	*story
	who int
}

func (l link) request(honest func() error, lies map[fault]func() error) error {
	if l.dead[l.who] {
		return errFault
	}
	if l.count++; l.count != l.atRequest {
		return honest()
	}
	switch l.fault {
	case losesAnswer, kills:
		l.dead[l.who] = l.fault == kills
		return cmp.Or(honest(), errFault)
	case hangs:
		for range 2 {
			l.write(2)
			l.round(1 - l.who)
		}
		return honest()
	}
	if lie := lies[l.fault]; lie != nil {
		return lie()
	}
	return errFault
}

func (l link) Put(ctx context.Context, name string, data []byte) error {
	honest := func() error { return l.bucket.Put(ctx, name, data) }
	return l.request(honest, map[fault]func() error{
		landsLate: func() error { l.late = func() { l.must(honest()) }; return errFault },
		denies:    func() error { return nil },
		garbles:   func() error { l.torn = name; return l.bucket.Put(ctx, name, data[:len(data)/2]) },
	})
}

func (l link) Get(ctx context.Context, name string, w io.Writer) error {
	return l.request(func() error { return l.bucket.Get(ctx, name, w) }, map[fault]func() error{
		denies: func() error { return bucket.ErrNotFound },
		garbles: func() error {
			var data bytes.Buffer
			l.must(l.bucket.Get(ctx, name, &data))
			data.Bytes()[l.random.IntN(data.Len())] ^= 1
			_, err := data.WriteTo(w)
			return err
		},
	})
}

func (l link) First(ctx context.Context, folder string, limit int) (names []string, err error) {
	honest := func() error { names, err = l.bucket.First(ctx, folder, limit); return err }
	err = l.request(honest, map[fault]func() error{
		denies:  func() error { return nil },
		garbles: func() error { l.must(honest()); names = names[min(1, len(names)):]; return nil },
	})
	return names, err
}

// round is followed by another that checks for a trim, and each by as large a trim as the log allows.
func (s *story) round(who int) {
	if s.step(who); s.source().TrimDue > state.Checked(s.cluster()) {
		s.step(who)
	}
}

func (s *story) step(who int) {
	if s.uploaders[who] == nil || s.dead[who] {
		s.uploaders[who], s.dead[who] = &archive.Uploader{Name: "v1", Sizes: tiny}, false
	}
	if report, _ := s.uploaders[who].Step(s.t.Context(), link{s, who}, s.source()); !s.dead[who] {
		s.report(report)
	}
	s.trim()
	s.checkNothingLost()
}

// newest passes over a torn manifest, as an operator must.
func (s *story) newest() string {
	names := slices.DeleteFunc(s.bucket.below("manifests/"), func(name string) bool { return name == s.torn })
	if len(names) == 0 {
		s.t.Fatalf("the log is trimmed through %d, and the bucket has no manifest", s.trimmed())
	}
	return names[0]
}

func (s *story) checkNothingLost() {
	if s.count >= s.atRequest && s.trimmed() > s.archivedFrom { // another story has checked the rounds before
		a := s.openArchive(s.newest())
		if a.Epoch != s.cluster().Epoch { // what it lists may have been undone
			s.checkReaches(a)
		} else {
			s.checkHolds(a, s.archivedFrom, s.trimmed())
		}
	}
}

func (s *story) checkReaches(a *archive.Archive) {
	if kept := s.cluster().Recoveries[0].KeptThrough; min(a.End.Position, kept) < s.trimmed() {
		s.t.Fatalf("the log is trimmed through %d, and the archive has only the epoch that was kept through %d", s.trimmed(), kept)
	}
}

func (s *story) play() {
	s.write(3)
	if s.random.IntN(2) == 0 {
		s.trim()
	}
	s.archivedFrom = s.trimmed()
	s.must(s.command(api.Command{SetArchive: &api.SetArchive{Location: "s3://vault", NoEncryption: true}})) // keys would take most of the time
	for i, batches := range []int{8, 1, 3, 2} {
		s.write(batches)
		s.round(i % 2)
	}
	if state.Archived(s.cluster()).GetIndex() == 0 { // the fault has cost it the round in which it would have caught up
		s.round(0)
	}
	s.write(1)
	s.world = s.restore(s.newest(), false)
	for who := range 2 {
		s.write(2)
		s.round(who)
	}
	if s.late != nil {
		s.late()
		s.checkNothingLost()
	}
	// One fault costs only time.
	s.wantProblem("")
	s.checkHolds(s.openArchive(""), s.archivedFrom, s.last())
	if s.trimmed() == s.archivedFrom {
		s.t.Fatal("the story has trimmed nothing")
	}
}

// emptying deletes every object just before one request.
type emptying struct {
	*memory
	left int
}

func (e *emptying) pass() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.left--; e.left == 0 {
		clear(e.objects)
	}
}

func (e *emptying) Put(ctx context.Context, name string, data []byte) error {
	e.pass()
	return e.memory.Put(ctx, name, data)
}

func (e *emptying) Get(ctx context.Context, name string, w io.Writer) error {
	e.pass()
	return e.memory.Get(ctx, name, w)
}

func (e *emptying) First(ctx context.Context, folder string, limit int) ([]string, error) {
	e.pass()
	return e.memory.First(ctx, folder, limit)
}

func TestABucketThatIsEmptiedAtAnyRequestHoldsRetention(t *testing.T) {
	for at := 1; ; at++ {
		w := archived(t, 0)
		w.write(3)
		before, b := w.trimmed(), &emptying{w.bucket, at}
		if w.uploadTo(b); b.left > 0 {
			return
		}
		if w.trim(); w.trimmed() != before {
			t.Fatalf("the bucket was emptied at request %d, and the log was trimmed", at)
		}
		w.wantProblem(api.ArchiveEmptied)
	}
}
