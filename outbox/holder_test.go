package outbox

import (
	"errors"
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
