package labdisk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/storage/disk"
)

const (
	journalMagic = "weirlab1"
	// maxUnsyncedFiles is how many files can have unsynced bytes at once.
	maxUnsyncedFiles = 1024
	maxNameBytes     = 255
)

// journal is a table in a memory-mapped file. A store to it costs no system
// call, and survives SIGKILL. It never leaves its host, so its layout is native.
type journal struct {
	memory []byte
	table  *table // nil once closed
	cache  *mappedCache
}

type table struct {
	magic         [len(journalMagic)]byte
	unsyncedFiles [maxUnsyncedFiles]unsyncedFile
}

// unsyncedFile says that a file's bytes from synced on are not durable. The process can
// die between any two stores, so each change takes effect with one atomic store.
type unsyncedFile struct {
	flags  atomic.Uint64
	synced atomic.Int64
	born   int64
	// names has the file's name and, during a rename, its next. Both end in a zero.
	names [2][maxNameBytes + 1]byte
}

const (
	flagSecondName = 1 << iota
	flagInUse
	flagRenaming
)

func (n *unsyncedFile) name() string {
	name, _, _ := bytes.Cut(n.names[n.flags.Load()&flagSecondName][:], []byte{0})
	return string(name)
}

func (n *unsyncedFile) setName(which uint64, name string) {
	n.names[which][copy(n.names[which][:maxNameBytes], name)] = 0
}

func (n *unsyncedFile) release() { n.flags.Store(0) }

func (n *unsyncedFile) beginRename(to string) {
	n.setName(^n.flags.Load()&flagSecondName, to)
	n.flags.Or(flagRenaming)
}

func (n *unsyncedFile) endRename(renamed bool) {
	flags := n.flags.Load() &^ flagRenaming
	if renamed {
		flags ^= flagSecondName
	}
	n.flags.Store(flags)
}

// openJournal maps the journal at path, or a new one, and brings it up to date with folder.
func openJournal(path string, folder disk.FS) (*journal, error) {
	memory, err := mapFile(path, int(unsafe.Sizeof(table{})))
	if err != nil {
		return nil, fmt.Errorf("open disk journal %s: %w", path, err)
	}
	j := &journal{memory: memory, table: (*table)(unsafe.Pointer(&memory[0]))}
	if j.table.magic == [len(journalMagic)]byte{} {
		copy(j.table.magic[:], journalMagic)
	}
	if string(j.table.magic[:]) != journalMagic {
		return nil, errors.Join(fmt.Errorf("%s is not a disk journal of this version", path), j.close())
	}
	if j.cache, err = mapCache(path); err != nil {
		return nil, errors.Join(err, j.close())
	}
	for n := range j.inUse() {
		if err := n.reconcile(folder); err != nil {
			return nil, errors.Join(err, j.close())
		}
	}
	return j, nil
}

func mapFile(path string, size int) ([]byte, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != 0 && info.Size() != int64(size) {
		return nil, fmt.Errorf("it has %d bytes, and a journal has %d", info.Size(), size)
	}
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// reconcile settles a rename that a kill interrupted, and releases the unsynced file if
// its file is gone or is another, as after a wipe or a restore.
func (n *unsyncedFile) reconcile(folder disk.FS) error {
	f, err := folder.Open(n.name())
	if n.flags.Load()&flagRenaming != 0 {
		renamed := errors.Is(err, fs.ErrNotExist)
		if n.endRename(renamed); renamed {
			f, err = folder.Open(n.name())
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		n.release()
		return nil
	}
	if err != nil {
		return err
	}
	defer f.Close()
	size, born, err := describe(f)
	if err == nil && (born != n.born || size <= n.synced.Load()) {
		n.release()
	}
	return err
}

func (j *journal) inUse() iter.Seq[*unsyncedFile] {
	return func(yield func(*unsyncedFile) bool) {
		for i := range j.table.unsyncedFiles {
			if n := &j.table.unsyncedFiles[i]; n.flags.Load() != 0 && !yield(n) {
				return
			}
		}
	}
}

func (j *journal) add(name string, born, synced int64) (*unsyncedFile, error) {
	if j.table == nil {
		return nil, fs.ErrClosed
	}
	for i := range j.table.unsyncedFiles {
		if n := &j.table.unsyncedFiles[i]; n.flags.Load() == 0 {
			n.setName(0, name)
			n.born = born
			n.synced.Store(synced)
			n.flags.Store(flagInUse)
			return n, nil
		}
	}
	return nil, fmt.Errorf("write %s: the lab's disk can track only %d unsynced files", name, maxUnsyncedFiles)
}

func (j *journal) close() error {
	if j.table == nil {
		return fs.ErrClosed
	}
	j.table = nil
	return errors.Join(unix.Munmap(j.memory), j.cache.close())
}
