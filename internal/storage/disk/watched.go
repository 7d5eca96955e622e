package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// ErrVanished reports that something else has deleted, moved or replaced a folder
// or one of its files. An open file goes on taking writes and syncs after that, and
// all of them would be gone at the next start.
var ErrVanished = errors.New("was deleted, moved or replaced while it was in use")

// Watched is a Dir that notices such a loss in every Sync of any of its files. Check
// does so between syncs, and also sees what another host has taken from a network file system.
type Watched struct {
	*Dir
	needed func(name string) bool

	// changing is shared by the calls that change names. A verdict holds it alone,
	// so as not to take one of those for a loss.
	changing sync.RWMutex
	mu       sync.Mutex
	files    map[string]*listing

	// hearing is held while departures are looked into, so that no Sync passes one that another has taken.
	hearing    sync.Mutex
	departures *departures
	lost       error
}

// listing is a file's place in the folder.
type listing struct {
	name string // empty once it has been removed
	// leaving is set while this process removes or renames it.
	leaving bool
}

// Watch follows the files of d whose loss matters, which needed picks by name.
func Watch(d *Dir, needed func(name string) bool) (*Watched, error) {
	w := &Watched{Dir: d, needed: needed, files: map[string]*listing{}, departures: watchDepartures(d.path)}
	names, err := d.List()
	for _, name := range names {
		w.files[name] = &listing{name: name}
	}
	if err != nil {
		w.departures.close()
	}
	return w, err
}

// Close closes the Dir too.
func (w *Watched) Close() error {
	w.hearing.Lock()
	defer w.hearing.Unlock()
	w.departures.close()
	return w.Dir.Close()
}

// leave keeps a Sync from waiting for a slow removal, to learn that it was this process's own.
func (w *Watched) leave(name string) (done func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	l := cmp.Or(w.files[name], &listing{})
	l.leaving = true
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		l.leaving = false
	}
}

// move gives a name to a listing, or to none, in place of the one that had it.
// The caller holds w.mu.
func (w *Watched) move(l *listing, name string) {
	if old := w.files[name]; old != nil {
		old.name = ""
		delete(w.files, name)
	}
	if l != nil {
		delete(w.files, l.name)
		l.name, w.files[name] = name, l
	}
}

// Create implements FS.
func (w *Watched) Create(name string) (File, error) {
	w.changing.RLock()
	defer w.changing.RUnlock()
	f, err := w.Dir.Create(name)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.move(nil, name) // any older file may be gone
		return nil, err
	}
	l := &listing{}
	w.move(l, name)
	return watchedFile{f.(osFile), w, l}, nil
}

// Open implements FS.
func (w *Watched) Open(name string) (File, error) {
	w.mu.Lock()
	l := w.files[name]
	w.mu.Unlock()
	f, err := w.Dir.Open(name)
	if err != nil || l == nil {
		return f, err
	}
	return watchedFile{f.(osFile), w, l}, nil
}

// Remove implements FS.
func (w *Watched) Remove(name string) error {
	w.changing.RLock()
	defer w.changing.RUnlock()
	defer w.leave(name)()
	err := w.Dir.Remove(name)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.move(nil, name)
	}
	return err
}

// Rename implements FS.
func (w *Watched) Rename(from, to string) error {
	w.changing.RLock()
	defer w.changing.RUnlock()
	defer w.leave(from)()
	err := w.Dir.Rename(from, to)
	if err == nil && from != to {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.move(w.files[from], to)
	}
	return err
}

// Check fails with ErrVanished if the folder or a needed file is no longer in its
// place. It passes over other failures, which the folder's users meet for themselves.
func (w *Watched) Check() error {
	if err := w.checkFolder(); err != nil {
		return err
	}
	// Without the lock's file, a process on another host could take the folder.
	if path := filepath.Join(w.path, LockName); w.lock != nil && displaced(path, w.lock) {
		return fmt.Errorf("the file %s %w", path, ErrVanished)
	}
	return w.checkNames(w.unlisted())
}

// unlisted returns the files that a listing of the folder lacks.
func (w *Watched) unlisted() (missing []string) {
	names, _ := w.List() // without it, each file is looked for by itself
	listed := make(map[string]bool, len(names))
	for _, name := range names {
		listed[name] = true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for name := range w.files {
		if !listed[name] {
			missing = append(missing, name)
		}
	}
	return missing
}

func (w *Watched) checkNames(names []string) error {
	for _, name := range names {
		w.mu.Lock()
		l := w.files[name]
		own := l == nil || l.leaving
		w.mu.Unlock()
		if own {
			continue
		}
		if err := w.checkFile(l, nil); err != nil {
			return err
		}
	}
	return nil
}

// checkDepartures fails for good once a needed file has left the folder.
func (w *Watched) checkDepartures() error {
	w.hearing.Lock()
	defer w.hearing.Unlock()
	names, all := w.departures.take()
	if !all {
		names = w.unlisted()
	}
	w.lost = cmp.Or(w.lost, w.checkNames(names))
	return w.lost
}

func (w *Watched) checkFolder() error {
	if displaced(w.path, w.folder) {
		return fmt.Errorf("the data folder %s %w", w.path, ErrVanished)
	}
	return nil
}

// checkFile looks for a file by its name, and if open is not nil, for that very file.
func (w *Watched) checkFile(l *listing, open *os.File) error {
	look := func() error {
		w.mu.Lock()
		name := l.name
		w.mu.Unlock()
		if path := filepath.Join(w.path, name); name != "" && w.needed(name) && displaced(path, open) {
			return fmt.Errorf("the file %s %w", path, ErrVanished)
		}
		return nil
	}
	if look() == nil {
		return nil
	}
	w.changing.Lock()
	defer w.changing.Unlock()
	return look()
}

// displaced reports whether path certainly leads nowhere, or to another file than open.
func displaced(path string, open *os.File) bool {
	found, err := os.Stat(path)
	if err != nil || open == nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	held, err := open.Stat()
	return err == nil && !os.SameFile(found, held)
}

type watchedFile struct {
	osFile
	folder  *Watched
	listing *listing
}

// Sync succeeds only if every needed file was still in its place when these bytes were durable.
func (f watchedFile) Sync() error {
	if err := f.osFile.Sync(); err != nil {
		return err
	}
	if err := f.folder.checkFolder(); err != nil {
		return err
	}
	return cmp.Or(f.folder.checkFile(f.listing, f.File), f.folder.checkDepartures())
}
