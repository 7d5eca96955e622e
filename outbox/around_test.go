package outbox_test

import (
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox"
)

// A hook stands between the store and its disk. It may run an operation, fail it or hold it up.
type hook func(name string, operation func() error) error

func around(cfg outbox.Config, h hook) outbox.Config {
	return cfg.Through(func(fs disk.FS) disk.FS { return hookedFS{fs, h} })
}

func through[T any](h hook, name string, operation func() (T, error)) (result T, err error) {
	err = h(name, func() (err error) { result, err = operation(); return err })
	return result, err
}

type hookedFS struct {
	disk.FS
	hook hook
}

func (h hookedFS) file(name string, open func() (disk.File, error)) (disk.File, error) {
	file, err := through(h.hook, name, open)
	if err != nil {
		return nil, err
	}
	return hookedFile{file, h.hook}, nil
}

func (h hookedFS) Create(name string) (disk.File, error) {
	return h.file("Create", func() (disk.File, error) { return h.FS.Create(name) })
}

func (h hookedFS) Open(name string) (disk.File, error) {
	return h.file("Open", func() (disk.File, error) { return h.FS.Open(name) })
}

func (h hookedFS) Remove(name string) error {
	return h.hook("Remove", func() error { return h.FS.Remove(name) })
}

func (h hookedFS) Rename(from, to string) error {
	return h.hook("Rename", func() error { return h.FS.Rename(from, to) })
}

func (h hookedFS) List() ([]string, error) { return through(h.hook, "List", h.FS.List) }
func (h hookedFS) SyncDir() error          { return h.hook("SyncDir", h.FS.SyncDir) }
func (h hookedFS) Free() (int64, error)    { return through(h.hook, "Free", h.FS.Free) }

type hookedFile struct {
	disk.File
	hook hook
}

func (h hookedFile) ReadAt(p []byte, offset int64) (int, error) {
	return through(h.hook, "ReadAt", func() (int, error) { return h.File.ReadAt(p, offset) })
}

func (h hookedFile) WriteAt(p []byte, offset int64) (int, error) {
	return through(h.hook, "WriteAt", func() (int, error) { return h.File.WriteAt(p, offset) })
}

func (h hookedFile) Size() (int64, error)     { return through(h.hook, "Size", h.File.Size) }
func (h hookedFile) Born() (time.Time, error) { return through(h.hook, "Born", h.File.Born) }
func (h hookedFile) Sync() error              { return h.hook("Sync", h.File.Sync) }

func (h hookedFile) Close() error {
	defer h.File.Close()
	return h.hook("Close", func() error { return nil })
}
