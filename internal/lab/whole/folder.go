package whole

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// processFolder is a disk as one process sees it. It fails once that has died.
type processFolder struct {
	*memdisk.Disk
	p *process
	// slow is in the names of the files whose syncs take time. While a goroutine waits for a mutex, the clock stands
	// still, so the other files, whose syncs are made under mutexes that many want, must take none.
	slow string
}

func (p *process) folder(slow string) processFolder { return processFolder{p.disk, p, slow} }

func (f processFolder) whileAlive(do func() error) error {
	f.p.changing.RLock()
	defer f.p.changing.RUnlock()
	if err := f.Lost(); err != nil {
		return err
	}
	return do()
}

func (f processFolder) open(name string, open func(string) (disk.File, error)) (file disk.File, err error) {
	if err := f.whileAlive(func() error { file, err = open(name); return err }); err != nil {
		return nil, err
	}
	return &processFile{File: file, p: f.p, slow: strings.Contains(name, f.slow)}, nil
}

func (f processFolder) Create(name string) (disk.File, error) {
	if f.p.host.full.Load() > 0 {
		return nil, syscall.ENOSPC
	}
	return f.open(name, f.Disk.Create)
}

func (f processFolder) Free() (int64, error) {
	if f.p.host.full.Load() > 0 {
		return 0, nil
	}
	return 1 << 40, nil
}

func (f processFolder) Open(name string) (disk.File, error) { return f.open(name, f.Disk.Open) }

func (f processFolder) OpenUncached(name string) (disk.File, error) {
	return f.open(name, f.Disk.OpenUncached)
}

func (f processFolder) Remove(name string) error {
	return f.whileAlive(func() error { return f.Disk.Remove(name) })
}

func (f processFolder) Rename(from, to string) error {
	return f.whileAlive(func() error { return f.Disk.Rename(from, to) })
}

func (f processFolder) SyncDir() error { return f.whileAlive(f.Disk.SyncDir) }
func (f processFolder) Check() error   { return f.Lost() }
func (f processFolder) Close() error   { return nil }

func (f processFolder) Lost() error {
	if !f.p.alive() {
		return memdisk.ErrCrashed
	}
	return nil
}

type processFile struct {
	disk.File
	p        *process
	slow     bool
	unsynced atomic.Int64
}

// Allocate spares the memory of a validator's reserve.
func (f *processFile) Allocate(int64) error { return errors.ErrUnsupported }

func (f *processFile) WriteAt(data []byte, offset int64) (int, error) {
	if size, _ := f.Size(); f.p.host.full.Load() > 0 && offset+int64(len(data)) > size { // after an error, the write fails too
		return 0, syscall.ENOSPC
	}
	f.unsynced.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *processFile) Sync() error {
	finish := memdisk.BeginSync(f.File)
	if h := f.p.host; f.slow {
		wait := h.syncTime + time.Duration(f.unsynced.Swap(0))*time.Second/time.Duration(h.diskBytesPerSecond)
		for wait > 0 && pause.For(f.p.life, wait) {
			wait = time.Duration(h.stalledUntil.Load()) - h.now()
		}
	}
	if !f.p.alive() {
		return memdisk.ErrCrashed
	}
	return finish()
}
