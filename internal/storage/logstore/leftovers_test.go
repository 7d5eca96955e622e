package logstore

import (
	"errors"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
)

type failingRemoval struct {
	disk.FS
	err error
}

func (f *failingRemoval) Remove(name string) error {
	if f.err != nil {
		return f.err
	}
	return f.FS.Remove(name)
}

func TestTheFilesOfAFailedTrimGoLater(t *testing.T) {
	f := blockFixture(t)
	check(t, f.log.Close())
	folder := &failingRemoval{FS: f.disk}
	l, _, err := Open(folder, f.options)
	check(t, err)
	folder.err = syscall.EIO
	if err := l.TrimThrough(l.Last().Index); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the trim gave %v", err)
	}
	folder.err = nil
	check(t, l.FinishTrim())
	names, err := f.disk.List()
	check(t, err)
	if left := numbersIn(names, segmentPrefix); len(left) != 1 {
		t.Fatalf("the segments %v are left", left)
	}
}
