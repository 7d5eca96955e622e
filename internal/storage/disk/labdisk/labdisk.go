// Package labdisk wraps a real data folder so that a lab can slow it, fill it,
// fail its syncs and, once its process is killed, cut its power.
package labdisk

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
)

// Disk implements disk.FS. Until the first Set it behaves as the folder does.
type Disk struct {
	disk.FS
	device *device
	room   atomic.Int64 // while it is full
	cold   atomic.Int64

	mu      sync.Mutex
	journal *journal
	// files holds those that are open or have unsynced bytes, by name.
	files map[string]*fileState
}

// Wrap returns a Disk over folder. The journal, a file outside the folder, says
// what is unsynced. It outlives the process, for PowerLoss and for the next Wrap.
func Wrap(folder disk.FS, journalPath string) (*Disk, error) {
	j, err := openJournal(journalPath, folder)
	if err != nil {
		return nil, err
	}
	d := &Disk{FS: folder, device: newDevice(), journal: j, files: map[string]*fileState{}}
	for unsyncedFile := range j.inUse() {
		d.files[unsyncedFile.name()] = &fileState{name: unsyncedFile.name(), born: unsyncedFile.born, synced: unsyncedFile.synced.Load(), unsyncedFile: unsyncedFile}
	}
	return d, nil
}

// Close releases the journal, after which writes fail. It does not close the folder.
func (d *Disk) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, state := range d.files {
		state.unsyncedFile = nil
	}
	return d.journal.close()
}

// Set changes the disk's condition, for the syncs in progress too.
func (d *Disk) Set(c Condition) {
	if !d.full() {
		d.room.Store(0)
	}
	d.device.condition.Store(&condition{c, time.Now()})
}

func (d *Disk) full() bool { return d.device.condition.Load().Full }

// regains reports whether the space that is freed must be counted.
func (d *Disk) regains() bool {
	c := d.device.condition.Load()
	return c.Full && !c.StaysFull
}

// takeSpace fails if the disk is full and so many bytes do not fit.
func (d *Disk) takeSpace(op, name string, bytes int64) error {
	for d.full() {
		room := d.room.Load()
		if room < max(bytes, 1) {
			return &fs.PathError{Op: op, Path: name, Err: syscall.ENOSPC}
		}
		if d.room.CompareAndSwap(room, room-bytes) {
			break
		}
	}
	return nil
}

// Free implements disk.FS.
func (d *Disk) Free() (int64, error) {
	if d.full() {
		return d.room.Load(), nil
	}
	return d.FS.Free()
}

// SyncDir implements disk.FS.
func (d *Disk) SyncDir() error { return d.device.sync(0, d.FS.SyncDir) }

// Create implements disk.FS.
func (d *Disk) Create(name string) (disk.File, error) {
	if err := d.takeSpace("create", name, 0); err != nil {
		return nil, err
	}
	d.unlink(name)
	return d.track(name, d.FS.Create)
}

// Open implements disk.FS.
func (d *Disk) Open(name string) (disk.File, error) { return d.track(name, d.FS.Open) }

func (d *Disk) track(name string, open func(string) (disk.File, error)) (disk.File, error) {
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	size, born, err := describe(f)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	state := d.files[name]
	if state == nil {
		state = &fileState{name: name, born: born, synced: size}
		d.files[name] = state
	}
	if state.handles == 0 {
		state.size = size
	}
	state.handles++
	return &file{File: f, disk: d, name: name, state: state}, nil
}

func describe(f disk.File) (size, born int64, err error) {
	size, sizeErr := f.Size()
	birth, err := f.Born()
	return size, birth.UnixNano(), errors.Join(sizeErr, err)
}

// Remove implements disk.FS.
func (d *Disk) Remove(name string) error {
	d.unlink(name)
	if d.regains() {
		d.room.Add(d.sizeOf(name))
	}
	return d.FS.Remove(name)
}

// sizeOf is zero for a file that cannot be measured.
func (d *Disk) sizeOf(name string) int64 {
	f, err := d.FS.Open(name)
	if err != nil {
		return 0
	}
	defer f.Close()
	size, _ := f.Size()
	return size
}

// unlink stops tracking a name that is about to go, and charges for what its file left unsynced.
func (d *Disk) unlink(name string) {
	d.mu.Lock()
	var uncharged int64
	if state := d.files[name]; state != nil {
		uncharged = state.takeUncharged()
		d.untrack(state)
	}
	d.mu.Unlock()
	d.device.transfer(request{written: uncharged})
}

// untrack leaves a file's handles working, but out of the journal. The caller holds mu.
func (d *Disk) untrack(state *fileState) {
	state.dropUnsyncedFile()
	delete(d.files, state.name)
	state.name = ""
}

// Rename implements disk.FS.
func (d *Disk) Rename(from, to string) error {
	if from != to {
		d.unlink(to)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	state := d.files[from]
	if state == nil {
		return d.FS.Rename(from, to)
	}
	if state.unsyncedFile != nil {
		state.unsyncedFile.beginRename(to)
	}
	err := d.FS.Rename(from, to)
	if state.unsyncedFile != nil {
		state.unsyncedFile.endRename(err == nil)
	}
	if err == nil {
		delete(d.files, from)
		d.files[to], state.name = state, to
	}
	return err
}
