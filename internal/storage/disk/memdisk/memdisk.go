// Package memdisk is a data folder in memory, which tests can fill, damage,
// copy, crash and deprive of power. It uses no goroutines, clocks or map
// order, so a seed replays a run exactly.
package memdisk

import (
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
)

// Disk implements disk.FS.
type Disk struct {
	mu sync.Mutex

	names   folder // as programs see it
	durable folder // as of the last SyncDir
	pending []nameChange

	// births is shared with copies, so that no two files get the same birth time.
	births *atomic.Int64
	// life counts restarts. Handles from an earlier life are dead.
	life int

	capacity  int64
	failSyncs bool
	// So many reads of the drive succeed, and then so many fail.
	readsToPass, readsToFail int
	changes                  int // operations so far that could change the disk
	crashAt                  int // the value of changes at which to crash; 0 for never
}

type folder map[string]*inode

// nameChange is a creation, a removal or, with both names, a rename.
type nameChange struct {
	from, to string
	file     *inode
}

func (f folder) apply(c nameChange) {
	delete(f, c.from)
	if c.to != "" {
		f[c.to] = c.file
	}
}

func (f folder) sorted() []string { return slices.Sorted(maps.Keys(f)) }

// New returns an empty disk with no limit on its size.
func New() *Disk {
	return &Disk{names: folder{}, durable: folder{}, births: new(atomic.Int64), capacity: Unlimited}
}

func (d *Disk) crashed() bool { return d.crashAt != 0 && d.changes >= d.crashAt }

// beginChange counts an operation, and fails it if the process has crashed.
func (d *Disk) beginChange() error {
	d.changes++
	if d.crashed() {
		return ErrCrashed
	}
	return nil
}

func (d *Disk) changeName(c nameChange) {
	d.names.apply(c)
	d.pending = append(d.pending, c)
}

func (d *Disk) find(op, name string) (*inode, error) {
	if d.crashed() {
		return nil, ErrCrashed
	}
	if err := disk.CheckName(name); err != nil {
		return nil, err
	}
	file, ok := d.names[name]
	if !ok {
		return nil, &fs.PathError{Op: op, Path: name, Err: fs.ErrNotExist}
	}
	return file, nil
}

// Create implements disk.FS.
func (d *Disk) Create(name string) (disk.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.beginChange(); err != nil {
		return nil, err
	}
	if err := disk.CheckName(name); err != nil {
		return nil, err
	}
	if d.free() == 0 {
		return nil, &fs.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	file := &inode{born: d.births.Add(1)}
	d.changeName(nameChange{to: name, file: file})
	return &handle{disk: d, file: file, life: d.life}, nil
}

// Open implements disk.FS.
func (d *Disk) Open(name string) (disk.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	file, err := d.find("open", name)
	if err != nil {
		return nil, err
	}
	return &handle{disk: d, file: file, life: d.life}, nil
}

// OpenUncached implements disk.FS.
func (d *Disk) OpenUncached(name string) (disk.File, error) {
	f, err := d.Open(name)
	if err == nil {
		f.(*handle).uncached = true
	}
	return f, err
}

// Pause implements disk.FS, and takes no time.
func (d *Disk) Pause(time.Duration) {}

// Remove implements disk.FS.
func (d *Disk) Remove(name string) error { return d.move("remove", name, "") }

// Rename implements disk.FS.
func (d *Disk) Rename(from, to string) error {
	if err := disk.CheckName(to); err != nil {
		return err
	}
	return d.move("rename", from, to)
}

func (d *Disk) move(op, from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.beginChange(); err != nil {
		return err
	}
	file, err := d.find(op, from)
	if err != nil {
		return err
	}
	d.changeName(nameChange{from: from, to: to, file: file})
	return nil
}

// List implements disk.FS.
func (d *Disk) List() ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.crashed() {
		return nil, ErrCrashed
	}
	return d.names.sorted(), nil
}

// SyncDir implements disk.FS.
func (d *Disk) SyncDir() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.beginChange(); err != nil {
		return err
	}
	if d.failSyncs {
		return syscall.EIO
	}
	d.keepNameChanges(len(d.pending))
	return nil
}

// keepNameChanges makes the first n pending changes durable and forgets the rest.
func (d *Disk) keepNameChanges(n int) {
	for _, c := range d.pending[:n] {
		d.durable.apply(c)
	}
	d.pending = nil
}

// Free implements disk.FS.
func (d *Disk) Free() (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.free(), nil
}

func (d *Disk) free() int64 {
	if d.capacity == Unlimited {
		return d.capacity
	}
	return max(0, d.capacity-d.used())
}

// Used is the total size of the files that have names.
func (d *Disk) Used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.used()
}

func (d *Disk) used() (total int64) {
	for _, file := range d.names {
		total += int64(len(file.data))
	}
	return total
}
