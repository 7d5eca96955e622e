package bulk

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

// Another host sees only the lock of the file, and an earlier release only that of the folder.
func TestTheNotesAreLockedForOtherHostsAndEarlierReleases(t *testing.T) {
	path := t.TempDir()
	for _, name := range []string{folder(path).lockPath(), path} {
		err := folder(path).alone(func() error {
			other, err := os.Open(name)
			if err != nil {
				return err
			}
			defer other.Close()
			return tryLock(other)
		})
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			t.Errorf("a second lock of %q gave %v", name, err)
		}
	}
}
