package outbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
)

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
			f.holder, err = disk.Hold(f.path)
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
			check(errors.Join(f.holder.Release(), os.WriteFile(successors, []byte("transfers"), 0o600)))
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
