package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// drive gives a memdisk its timing, and knows what is not yet durable on it.
type drive struct {
	disk *memdisk.Disk

	busyUntil, hungUntil time.Duration
	slowUntil, slowBy    time.Duration
	// fuse, if positive, counts the changes left until the power fails.
	fuse int
	blow func()

	// cached is the page cache, and readUntil is when the last cold read ends.
	cached    [cachedBlocks]uint64
	readUntil time.Duration

	unsynced []*file
	// handles is the newest one for each of the log's names, so that it can follow a rename.
	handles map[string]*file
}

// folder is one process's disk.FS.
type folder struct {
	*memdisk.Disk
	p *process
}

// file is an open file. It notes what each sync will make durable.
type file struct {
	disk.File
	p    *process
	name string

	unsyncedFrom  int64
	unsyncedBytes int
	contents      []*content
	syncs         int
}

func inLog(name string) bool { return strings.HasPrefix(name, "log-") }

// change runs one operation that alters the disk.
func (p *process) change(operation func() error) error {
	d := &p.drive
	if p.dead {
		return memdisk.ErrCrashed
	}
	if d.fuse--; d.fuse == 0 {
		d.disk.CrashAt(1)
		p.diskFailed = true
		p.after(0, d.blow)
	}
	return operation()
}

// sync makes the running task wait for the drive, and only then syncs.
func (p *process) sync(bytes int, operation func() error) error {
	if t, d := p.workers.running, &p.drive; t != nil && t.waits {
		took := p.plan.syncDelay
		if !p.plan.evenSyncs {
			took = p.between(took/2, took*3/2)
		}
		took += time.Duration(bytes) * time.Second / time.Duration(p.plan.bytesPerSecond)
		if p.now < d.slowUntil {
			took += p.between(d.slowBy/2, d.slowBy)
		}
		d.busyUntil = max(d.busyUntil, p.now) + took
		for until := d.busyUntil; p.now < until; until = min(d.hungUntil, p.now+pollEvery) {
			if p.resumeAt(until, t); !t.suspend() {
				return memdisk.ErrCrashed
			}
		}
	}
	err := p.change(operation)
	p.diskFailed = p.diskFailed || err != nil
	return err
}

func (f folder) Create(name string) (created disk.File, err error) {
	err = f.p.change(func() error {
		created, err = f.Disk.Create(name)
		return err
	})
	return f.wrap(name, created, err)
}

func (f folder) Open(name string) (disk.File, error) {
	opened, err := f.Disk.Open(name)
	return f.wrap(name, opened, err)
}

func (f folder) wrap(name string, inner disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	wrapped := &file{File: inner, p: f.p, name: name}
	if inLog(name) {
		f.p.drive.handles[name] = wrapped
	}
	return wrapped, nil
}

func (f folder) Remove(name string) error {
	return f.p.change(func() error { return f.Disk.Remove(name) })
}

func (f folder) Rename(from, to string) error {
	err := f.p.change(func() error { return f.Disk.Rename(from, to) })
	if err == nil {
		f.p.past.onRename(from, to)
		f.p.drive.onRename(from, to)
	}
	return err
}

// onRename keeps a segment's unsynced bytes known: it is made under one name, and filled under another.
func (d *drive) onRename(from, to string) {
	if f := d.handles[from]; f != nil {
		delete(d.handles, from)
		f.name, d.handles[to] = to, f
	}
}

func (f folder) SyncDir() error { return f.p.sync(0, f.Disk.SyncDir) }

func (f *file) Truncate(size int64) error {
	return f.p.change(func() error { return f.File.Truncate(size) })
}

func (f *file) WriteAt(data []byte, offset int64) (n int, err error) {
	err = f.p.change(func() error {
		n, err = f.File.WriteAt(data, offset)
		return err
	})
	f.cache(offset, n)
	switch t, d := f.p.workers.running, &f.p.drive; {
	case f.p.dead || n == 0:
		return n, err
	case inLog(f.name):
		if f.unsyncedBytes == 0 {
			f.unsyncedFrom, d.unsynced = offset, append(d.unsynced, f)
		}
		f.contents = append(f.contents, f.p.ledger.contentsStoredIn(data[:n])...)
	case t != nil:
		t.waits = true
	}
	f.unsyncedBytes += n
	return n, err
}

// Sync covers what had been written when it began, and no more.
func (f *file) Sync() error {
	size, _ := f.Size() // the sync fails too
	bytes, contents, syncs := f.unsyncedBytes, len(f.contents), f.syncs
	if err := f.p.sync(bytes, memdisk.BeginSync(f.File)); err != nil || f.syncs != syncs {
		return err // or a later sync has overtaken it
	}
	f.p.ledger.onSynced(f.p.machine, f.contents[:contents])
	f.contents, f.unsyncedBytes, f.unsyncedFrom, f.syncs = f.contents[contents:], f.unsyncedBytes-bytes, size, syncs+1
	if f.unsyncedBytes == 0 {
		f.p.drive.unsynced = slices.DeleteFunc(f.p.drive.unsynced, func(other *file) bool { return other == f })
	} else {
		f.p.reach("append during a sync")
	}
	return nil
}

// abandonUnsynced credits the machine with what a dead process had written,
// since the next one syncs whatever it finds of that.
func (m *machine) abandonUnsynced() {
	for _, f := range m.drive.unsynced {
		m.ledger.onSynced(m, f.contents)
	}
	m.drive.unsynced, m.drive.busyUntil, m.drive.readUntil = nil, 0, 0
}

// durable reads the log's state from a copy of the disk that lacks every
// unsynced append. It reports false if the folder is under suspicion.
func (m *machine) durable() (state logstore.State, ok, hasTailCut bool) {
	image := m.drive.disk.Clone()
	var err error
	for _, f := range m.drive.unsynced {
		if copied, missing := image.Open(f.name); missing == nil {
			err = errors.Join(err, copied.Truncate(f.unsyncedFrom))
		}
	}
	_, found, openErr := logstore.OpenReadOnly(image, logstore.Options{SectorBytes: memdisk.TearBytes})
	if err = errors.Join(err, openErr); err != nil {
		m.failf("reading a copy of %s's disk: %v", m, err)
	}
	if found.TailCut && !m.past.logFlipped {
		m.failf("%s is with its tail cut, though no byte of its log was ever made wrong", m)
	}
	return found.State, found.Suspect == "", found.TailCut
}
