package reserve

import (
	"math"

	"github.com/weirlog/weir/internal/storage/disk"
)

// borrower is a folder whose changes may use all but keep pieces of the reserve.
type borrower struct {
	disk.FS
	reserve *Reserve
	keep    int
}

func (b borrower) withRoom(change func() error) error {
	for {
		if err := change(); !disk.IsFull(err) || !b.reserve.release(b.keep) {
			return err
		}
	}
}

func (b borrower) Create(name string) (f disk.File, err error) {
	err = b.withRoom(func() error {
		if f, err = b.FS.Create(name); disk.IsFull(err) && b.reserve.becomes(name, b.keep) {
			f, err = b.FS.Open(name)
		}
		return err
	})
	return b.wrap(f, err)
}

func (b borrower) Open(name string) (disk.File, error) { return b.wrap(b.FS.Open(name)) }

func (b borrower) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return file{f, b}, nil
}

// Rename may need a block for the new name.
func (b borrower) Rename(from, to string) error {
	return b.withRoom(func() error { return b.FS.Rename(from, to) })
}

func (b borrower) Free() (int64, error) {
	free, err := b.FS.Free()
	return free + min(b.reserve.bytesBeyond(b.keep), math.MaxInt64-free), err
}

type file struct {
	disk.File
	folder borrower
}

func (f file) WriteAt(p []byte, offset int64) (written int, err error) {
	err = f.folder.withRoom(func() error {
		written, err = f.File.WriteAt(p, offset)
		return err
	})
	return written, err
}
