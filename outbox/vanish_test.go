package outbox_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/outbox"
)

func TestAnOutboxThatLosesItsFolderAcceptsNothingAndStops(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(dir, aside string) error{
		"deleted": func(dir, _ string) error { return os.RemoveAll(dir) },
		"moved":   os.Rename,
		"replaced by a copy": func(dir, aside string) error {
			return errors.Join(os.Rename(dir, aside), os.CopyFS(dir, os.DirFS(aside)))
		},
		"its journal deleted": func(dir, _ string) error {
			logs, err := filepath.Glob(filepath.Join(dir, "store", "*.journal.?"))
			for _, log := range logs {
				err = errors.Join(err, os.Remove(log))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, outbox.Config{})
			s.commit("before")
			must(t, harm(s.cfg.Dir, filepath.Join(t.TempDir(), "aside")))
			wantRefusal(t, outbox.Stopped)(s.Put(named("after"), []byte("after")))
			if err := s.Close(); err == nil || !strings.Contains(err.Error(), "deleted, moved or replaced") {
				t.Errorf("it closed with %v", err)
			}
		})
	}
}

func TestAnOutboxThatLosesAnyFileOfItsStoreStops(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.book.a", "*.catalog.b", "00000003.journal.a"} {
		t.Run(pattern, func(t *testing.T) {
			s := newShop(t, outbox.Config{})
			s.commit("before")
			must(t, s.Close())
			s.open() // which leaves the first journal behind
			paths, err := filepath.Glob(filepath.Join(s.cfg.Dir, "store", pattern))
			must(t, err)
			must(t, os.Remove(paths[len(paths)-1]))
			for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
				_, err = s.Put(named("after"), []byte("after"))
			}
			if err := s.Close(); err == nil || !strings.Contains(err.Error(), paths[len(paths)-1]) {
				t.Errorf("it closed with %v", err)
			}
		})
	}
}
