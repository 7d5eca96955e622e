package logstore

import (
	"sync/atomic"

	"github.com/weirlog/weir/internal/storage/disk"
)

// judgedFS gives files whose every read tells a bad sector from an outage, as disk.ReadAt does.
type judgedFS struct {
	disk.FS
	badReads atomic.Uint64
}

type judgedFile struct {
	disk.File
	fs *judgedFS
}

func (fs *judgedFS) Open(name string) (disk.File, error)   { return fs.wrap(fs.FS.Open(name)) }
func (fs *judgedFS) Create(name string) (disk.File, error) { return fs.wrap(fs.FS.Create(name)) }

func (fs *judgedFS) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return judgedFile{f, fs}, nil
}

func (f judgedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := disk.ReadAt(f.fs.FS, f.File, p, offset)
	if disk.IsUnreadable(err) {
		f.fs.badReads.Add(1)
	}
	return n, err
}

// patiently calls read, which reports whether it found a loss that would lead to a step
// that cannot be undone. While a bad sector may be the cause, it calls it again, as disk.Lasts does.
func (fs *judgedFS) patiently(read func() (loss bool, err error)) error {
	hasTailCut := func() (bool, error) {
		before := fs.badReads.Load()
		loss, err := read()
		return loss && fs.badReads.Load() != before, err
	}
	tailCut, err := hasTailCut()
	if tailCut && err == nil {
		_, err = disk.Lasts(fs.FS, hasTailCut)
	}
	return err
}

func (l *Log) judged() *judgedFS { return l.fs.(*judgedFS) }
