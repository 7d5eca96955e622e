package bulk

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// Another host sees only the lock of the file, and an earlier release only that of the folder.
func TestTheNotesAreLockedForOtherHostsAndEarlierReleases(t *testing.T) {
	path := t.TempDir()
	for _, name := range []string{folder(path).lockPath(), path} {
		err := folder(path).alone(t.Context(), 0, func() error {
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

func TestAWaitForTheNotesEndsWithThePatienceOrAnInterruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		job := d.job(strings.NewReader("pay\n"))
		job.Patience = 6 * time.Second
		d.must(job.folder().create())
		suspended, err := os.Open(string(job.folder()))
		d.must(err)
		defer suspended.Close()
		d.must(tryLock(suspended))

		began := time.Now()
		if err := d.run(job); err == nil || !strings.Contains(err.Error(), suspended.Name()) || time.Since(began).Round(time.Second) != job.Patience {
			t.Errorf("after %v it gave: %v", time.Since(began), err)
		}
		ctx, interrupt := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, interrupt)
		if err := d.job(strings.NewReader("pay\n")).Run(ctx, io.Discard, false); !errors.Is(err, context.Canceled) {
			t.Errorf("an interruption gave: %v", err)
		}
		d.wantEachOnce()
	})
}
