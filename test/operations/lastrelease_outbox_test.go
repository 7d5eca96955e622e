//go:build extras

package operations

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/outbox"
)

// snapshot returns a function that puts a folder's files back in place, so that they keep their birth times.
func (s *site) snapshot(dir string) (rollBack func()) {
	eachFile := func(visit func(path string) error) {
		s.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return visit(path)
		}))
	}
	files := map[string][]byte{}
	eachFile(func(path string) (err error) {
		files[path], err = os.ReadFile(path)
		return err
	})
	return func() {
		eachFile(func(path string) error {
			if _, kept := files[path]; kept {
				return nil
			}
			return os.Remove(path)
		})
		for path, data := range files {
			s.must(os.WriteFile(path, data, 0o600))
		}
	}
}

// withOutbox runs an outbox, puts a transfer, and returns that once it has committed or a notice holds it.
// With no endpoint that answers, it returns at once.
func (s *site) withOutbox(dir, reference string, online bool) (transfer outbox.Transfer, held bool) {
	s.t.Helper()
	cfg := outbox.Config{Dir: dir, Key: s.key, Cluster: client.Config{Endpoints: s.URLs()}}
	if !online {
		cfg.Cluster.Endpoints = []string{s.URL(0) + "/nowhere"}
	}
	box, err := outbox.Open(cfg)
	s.must(err)
	defer func() { s.must(box.Close()) }()
	if _, err = box.Put(reference, []byte(reference)); client.HasReason(err, outbox.Forgot) {
		return transfer, true
	}
	s.must(err)
	for ctx := s.context(); online && transfer.State != outbox.Committed && !held; time.Sleep(20 * time.Millisecond) {
		s.must(ctx.Err())
		transfer, err = box.Get(reference)
		s.must(err)
		held = box.Status().Forgot
	}
	return transfer, held
}

// putDamaged leaves a waiting transfer whose payload has gone bad.
func (s *site) putDamaged(dir string) {
	box, err := outbox.Open(outbox.Config{Dir: dir, Key: s.key, Cluster: client.Config{Endpoints: []string{s.URL(0) + "/nowhere"}}})
	s.must(err)
	_, err = box.Put("damaged", []byte("a sound payload"))
	s.must(errors.Join(err, box.Close()))
	journals, err := filepath.Glob(filepath.Join(dir, "store", "*.journal.*"))
	s.must(err)
	for _, path := range journals {
		data, err := os.ReadFile(path)
		s.must(err)
		s.must(os.WriteFile(path, bytes.ReplaceAll(data, []byte("a sound payload"), []byte("a wrong payload")), 0o600))
	}
}

func TestASnapshotPaysNothingTwiceThatTheLastReleaseHasForgotten(t *testing.T) {
	t.Parallel()
	asOld := fmt.Sprintf(`exec %q serve --config "$1"`, release030.build(t))
	for _, folder := range []string{"from before the sale", "in which the sale waits", "that is the newest", "with a lost transfer"} {
		t.Run("a folder "+folder, func(t *testing.T) {
			t.Parallel()
			s, dir := start(t, cluster.Options{Validators: 1}), t.TempDir()
			old := s.takeOver(asOld, nil)
			s.must(outbox.Create(dir))
			if folder == "with a lost transfer" {
				s.putDamaged(dir)
			}
			s.withOutbox(dir, "first", true)
			if folder == "in which the sale waits" {
				s.withOutbox(dir, "sale", false)
			}
			rollBack := s.snapshot(dir)
			sale, _ := s.withOutbox(dir, "sale", true)
			rollsBack, last, through := folder != "that is the newest" && folder != "with a lost transfer", sale.ID, sale.Position
			if !rollsBack { // So the log forgets more than the outbox knows of, but no later ID than the sale's.
				older := &client.Entry{ID: datedID(-time.Hour), Payload: []byte("older")}
				s.must(s.gateway(s.key).Write(s.context(), older))
				last, through = older.ID, older.Result.Position
			}
			s.weir("trim", "--through", fmt.Sprint(through), "--yes")
			for ctx, gateway := s.context(), s.gateway(s.key); ; time.Sleep(100 * time.Millisecond) {
				s.must(ctx.Err())
				if _, err := gateway.Lookup(ctx, last); client.HasReason(err, api.TooOld) {
					break
				}
			}
			s.must(old.Process.Signal(syscall.SIGTERM))
			<-old.exited
			s.serve(s.ConfigPath(0), asOld, nil)
			s.must(s.WaitReady(s.context(), 0))

			if !rollsBack { // An original may have put a lost transfer again, and the log cannot tell.
				if _, held := s.withOutbox(dir, "next", true); held != (folder == "with a lost transfer") {
					t.Fatalf("the outbox is held: %t", held)
				}
				return
			}
			rollBack()
			if again, held := s.withOutbox(dir, "sale", true); !held || again.State == outbox.Committed {
				t.Fatalf("the sale was paid at position %d, and is now %+v", sale.Position, again)
			}
		})
	}
}
