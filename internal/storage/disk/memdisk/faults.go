package memdisk

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
)

// Unlimited is the capacity of a new Disk.
const Unlimited = math.MaxInt64

// ErrCrashed is what a process that has crashed gets from its disk.
var ErrCrashed = errors.New("the process has crashed")

// CrashAt makes the nth change from now fail, counting from 1, and with it
// every operation until Restart or PowerLoss. A change is a Create, Remove,
// Rename, SyncDir, WriteAt, Truncate or Sync. A write that crashes is half done.
func (d *Disk) CrashAt(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.crashAt = d.changes + n
}

// Changes counts the changes attempted so far.
func (d *Disk) Changes() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.changes
}

// Restart is the death of the process alone. Its handles die, and what it left
// unsynced stays readable and unsynced.
func (d *Disk) Restart() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.restart()
}

func (d *Disk) restart() {
	d.life++
	d.crashAt = 0
}

// PowerLoss is a Restart that keeps what was synced, a random share of the
// other blocks and a random prefix of the other changes to names.
func (d *Disk) PowerLoss(rng *rand.Rand) { d.PowerLossIn(TearBytes, rng) }

// PowerLossIn is PowerLoss on a drive that keeps or loses whole sectors, whose size is a multiple of TearBytes.
func (d *Disk) PowerLossIn(sectorBytes int, rng *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.restart()
	d.keepNameChanges(rng.IntN(len(d.pending) + 1))
	d.names = maps.Clone(d.durable)
	for _, name := range d.names.sorted() {
		d.names[name].losePower(rng, sectorBytes/TearBytes)
	}
}

// ForgetUnsyncedNames undoes every change to names since the last SyncDir, as a power loss may.
func (d *Disk) ForgetUnsyncedNames() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.keepNameChanges(0)
	d.names = maps.Clone(d.durable)
}

// RemovalUnsynced reports whether a name has been taken away since the last SyncDir, so that a power loss may bring it back.
func (d *Disk) RemovalUnsynced(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.pending, func(c nameChange) bool { return c.from == name })
}

// SetCapacity limits the total size of the files. A write that does not fit is
// done in part and fails with syscall.ENOSPC, as does Create on a full disk.
func (d *Disk) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = bytes
}

// FailSyncs makes syncs fail, or work again. As on Linux, the blocks of a
// failed sync still read back and later syncs succeed without them, so a power
// loss takes them unless they are written again.
func (d *Disk) FailSyncs(fail bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failSyncs = fail
}

// FlipByte inverts the bits of mask in one stored byte.
func (d *Disk) FlipByte(name string, offset int64, mask byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	file, err := d.find("flip", name)
	if err != nil {
		return err
	}
	if offset < 0 || offset >= int64(len(file.data)) {
		return fmt.Errorf("flip %s: offset %d is outside its %d bytes", name, offset, len(file.data))
	}
	file.data[offset] ^= mask
	if offset < int64(len(file.durable)) {
		file.durable[offset] ^= mask
	}
	return nil
}

// SectorBytes is the size of a bad sector.
const SectorBytes = 4096

// SpoilSector makes the sector around an offset fail with syscall.EIO, until one
// write covers all of it. As on Linux, a write to part of it fails too.
func (d *Disk) SpoilSector(name string, offset int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	file, err := d.find("spoil", name)
	if err == nil {
		file.bad = append(file.bad, offset-offset%SectorBytes)
	}
	return err
}

// ClearBadSectors makes every spoilt sector give its old bytes again.
func (d *Disk) ClearBadSectors() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, file := range d.names {
		file.bad = nil
	}
}

// DropCache takes the named files out of the page cache, or with no name, all.
func (d *Disk) DropCache(names ...string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, file := range d.names {
		if len(names) == 0 || slices.Contains(names, name) {
			file.dropCache()
		}
	}
}

// FailReads is an outage that changes no byte. Of the reads that reach the drive, it lets
// skip succeed, and then count fail with syscall.EIO. The page cache goes on answering.
func (d *Disk) FailReads(skip, count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readsToPass, d.readsToFail = skip, count
}

// ReadsToFail is how many of those failures are still to come.
func (d *Disk) ReadsToFail() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.readsToFail
}

func (d *Disk) readFails() bool {
	switch {
	case d.readsToPass > 0:
		d.readsToPass--
	case d.readsToFail > 0:
		d.readsToFail--
		return true
	}
	return false
}

// Clone is a block snapshot: the same files with the same birth times, all synced.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	clone := New()
	clone.births = d.births
	for name, file := range d.names {
		clone.names[name] = &inode{born: file.born}
		clone.names[name].setContent(file.data)
	}
	clone.durable = maps.Clone(clone.names)
	return clone
}

// Copy is a copy into a new folder: a Clone with new birth times.
func (d *Disk) Copy() *Disk {
	copied := New()
	copied.births = d.births
	copied.Overwrite(d)
	return copied
}

// Overwrite restores a backup over a stopped process's folder, as cp does. Files
// that exist keep their birth times, and files that the backup lacks stay.
func (d *Disk) Overwrite(backup *Disk) {
	backup = backup.Clone()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.restart()
	// Neither disk may reuse a birth time of the other.
	d.births.Store(max(d.births.Load(), backup.births.Load()))
	for _, name := range backup.names.sorted() {
		if d.names[name] == nil {
			d.changeName(nameChange{to: name, file: &inode{born: d.births.Add(1)}})
		}
		d.names[name].setContent(backup.names[name].data)
	}
	d.keepNameChanges(len(d.pending))
}
