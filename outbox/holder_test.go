package outbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
)

func TestAFolderWithoutLocksHasOneHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		first, err := hold(folder)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := hold(folder); !errors.Is(err, ErrLocked) || first.check() != nil {
			t.Errorf("beside a running holder a second got %v, and the first %v", err, first.check())
		}
		first.stop() // as if its host were paused
		second, err := hold(folder)
		if err != nil || first.check() == nil {
			t.Errorf("beside a paused holder a second got %v, and the first %v", err, first.check())
		}
		if err := errors.Join(first.release(), second.check(), second.release()); err != nil {
			t.Error(err)
		}
	})
}

func TestADisplacedOutboxLeavesItsSuccessorsFilesAlone(t *testing.T) {
	for when, begun := range map[string]bool{"in a checkpoint": true, "just before one": false} {
		t.Run(when, func(t *testing.T) {
			check := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			cfg := &Config{Dir: t.TempDir()}
			check(errors.Join(cfg.complete(), create(*cfg)))
			f, err := openFolder(cfg)
			check(err)
			defer f.close()
			f.holder, err = hold(f.path)
			check(err)
			s := &store{folder: f, journalNumber: 7}
			successors := filepath.Join(f.path, "00000008.journal.a")
			var c *checkpoint
			if begun {
				c, err = s.beginCheckpoint()
				check(err)
				defer s.journal.Close()
				successors = filepath.Join(f.path, "00000009.journal.a")
			}
			check(errors.Join(f.holder.release(), os.WriteFile(successors, []byte("transfers"), 0o600)))
			if begun {
				err = s.write(c)
			} else {
				_, err = s.beginCheckpoint()
			}
			if left, _ := os.ReadFile(successors); err == nil || string(left) != "transfers" {
				t.Errorf("it ended with %v, and left %q", err, left)
			}
		})
	}
}
