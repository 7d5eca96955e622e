package labdisk

import "github.com/weirlog/weir/internal/storage/disk"

// fileState is shared by a file's handles, and guarded by Disk.mu.
//
// Only growth counts as unsynced: bytes below synced survive a power loss even
// if they were written again since, as they may on a real disk.
type fileState struct {
	name         string // empty once the file has none
	born         int64
	size, synced int64
	// uncharged is the bytes written for which the device has not yet taken time.
	uncharged int64
	handles   int
	changing  int // writes and truncations in progress
	// unsyncedFile is the file's place in the journal, while it may have unsynced bytes.
	unsyncedFile *unsyncedFile
}

func (s *fileState) takeUncharged() (bytes int64) {
	bytes, s.uncharged = s.uncharged, 0
	return bytes
}

func (s *fileState) dropUnsyncedFile() {
	if s.unsyncedFile != nil {
		s.unsyncedFile.release()
		s.unsyncedFile = nil
	}
}

func (s *fileState) setSynced(synced int64) {
	s.synced = min(synced, s.size)
	if s.synced == s.size && s.changing == 0 {
		s.dropUnsyncedFile()
	} else if s.unsyncedFile != nil {
		s.unsyncedFile.synced.Store(s.synced)
	}
}

// file implements disk.File.
type file struct {
	disk.File
	disk  *Disk
	name  string // as opened, for errors
	state *fileState
}

// change journals the file, runs act, and then runs account under the lock.
func (f *file) change(act func() error, account func(*fileState)) (err error) {
	d, s := f.disk, f.state
	d.mu.Lock()
	if s.unsyncedFile == nil && s.name != "" {
		if s.unsyncedFile, err = d.journal.add(s.name, s.born, s.synced); err != nil {
			d.mu.Unlock()
			return err
		}
	}
	s.changing++
	d.mu.Unlock()

	err = act()

	d.mu.Lock()
	defer d.mu.Unlock()
	s.changing--
	if err == nil {
		account(s)
	}
	return err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	if err := f.disk.takeSpace("write", f.name, int64(len(p))); err != nil {
		return 0, err
	}
	err = f.change(func() (err error) {
		n, err = f.File.WriteAt(p, offset)
		return err
	}, func(s *fileState) {
		s.size = max(s.size, offset+int64(n))
		s.uncharged += int64(n)
	})
	f.cache(offset, n)
	return n, err
}

// Allocate writes nothing, so it takes none of the device's time.
func (f *file) Allocate(size int64) error {
	if err := f.disk.takeSpace("allocate", f.name, size); err != nil {
		return err
	}
	return f.File.Allocate(size)
}

func (f *file) Truncate(size int64) error {
	if f.disk.regains() {
		before, _ := f.Size() // zero if it cannot be measured
		f.disk.room.Add(max(before-size, 0))
	}
	return f.change(func() error { return f.File.Truncate(size) }, func(s *fileState) {
		s.size = size
		s.setSynced(s.synced)
	})
}

func (f *file) Sync() error {
	d, s := f.disk, f.state
	d.mu.Lock()
	size, uncharged := s.size, s.takeUncharged()
	d.mu.Unlock()
	if err := d.device.sync(uncharged, f.File.Sync); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	s.setSynced(max(s.synced, size))
	return nil
}

// Close of a file's last handle waits for the device to take its unsynced bytes,
// so that no write is free. They stay unsynced.
func (f *file) Close() error {
	if err := f.File.Close(); err != nil {
		return err
	}
	d, s := f.disk, f.state
	var uncharged int64
	d.mu.Lock()
	if s.handles--; s.handles == 0 {
		uncharged = s.takeUncharged()
		if s.unsyncedFile == nil {
			d.untrack(s)
		}
	}
	d.mu.Unlock()
	d.device.transfer(request{written: uncharged})
	return nil
}
