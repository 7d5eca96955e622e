package disk

import (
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

// Watched is a Dir that notices such a loss: in every Sync of the file itself, and
// for all the other files in Check.
type Watched struct {
	*Dir
	needed func(name string) bool

	// changing is shared by the calls that change names. A verdict holds it alone,
	// so as not to take one of those for a loss.
	changing sync.RWMutex
	mu       sync.Mutex
	files    map[string]*listing
}

// listing is a file's place in the folder.
type listing struct{ name string } // empty once it has been removed

// Watch follows the files of d whose loss matters, which needed picks by name.
func Watch(d *Dir, needed func(name string) bool) (*Watched, error) {
	w := &Watched{Dir: d, needed: needed, files: map[string]*listing{}}
	names, err := d.List()
	for _, name := range names {
		w.files[name] = &listing{name}
	}
	return w, err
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
	names, _ := w.List() // without it, each file is looked for by itself
	listed := make(map[string]bool, len(names))
	for _, name := range names {
		listed[name] = true
	}
	var missing []*listing
	w.mu.Lock()
	for name, l := range w.files {
		if !listed[name] {
			missing = append(missing, l)
		}
	}
	w.mu.Unlock()
	for _, l := range missing {
		if err := w.checkFile(l, nil); err != nil {
			return err
		}
	}
	return nil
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

// Sync succeeds only if the file was still in its place when its bytes were durable.
func (f watchedFile) Sync() error {
	if err := f.osFile.Sync(); err != nil {
		return err
	}
	if err := f.folder.checkFolder(); err != nil {
		return err
	}
	return f.folder.checkFile(f.listing, f.File)
}
