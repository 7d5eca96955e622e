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

// Watched is a Dir that notices such a loss in every Sync of any of its files. Lost does so at
// once, by the system's word alone. Check also sees what another host has taken from a network file system.
type Watched struct {
	*Dir
	needed func(name string) bool

	// changing is shared by the calls that change names. A verdict holds it alone,
	// so as not to take one of those for a loss.
	changing sync.RWMutex
	mu       sync.Mutex
	files    map[string]*listing
	// own counts the calls of this process that are changing each name.
	own        map[string]int
	departures *departures
	unheard    bool // set if a departure may have gone unreported since the last listing
	lost       error

	// searching is held while a Sync lists the folder, so that no other passes what that one will find.
	searching sync.Mutex
}

// listing is a file's place in the folder.
type listing struct {
	name string // empty once it has been removed
}

// Watch follows the files of d whose loss matters, which needed picks by name.
func Watch(d *Dir, needed func(name string) bool) (*Watched, error) {
	w := &Watched{Dir: d, needed: needed, files: map[string]*listing{}, own: map[string]int{}, departures: watchDepartures(d.path)}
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
	w.mu.Lock()
	w.departures.close()
	w.mu.Unlock()
	return w.Dir.Close()
}

// change marks a name's departures as this process's own, until done is called.
func (w *Watched) change(name string) (done func()) {
	count := func(calls int) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.hear()
		if w.own[name] += calls; w.own[name] == 0 {
			delete(w.own, name)
		}
	}
	count(1)
	return func() { count(-1) }
}

// hear judges the departures that the system has reported. The caller holds w.mu.
func (w *Watched) hear() {
	names, all := w.departures.take()
	w.unheard = w.unheard || !all
	for _, name := range names {
		if name == wholeFolder || name == LockName || w.own[name] == 0 && w.files[name] != nil && w.needed(name) {
			w.lost = cmp.Or(w.lost, w.vanished(name))
		}
	}
}

// wholeFolder stands among the departures for the folder itself.
const wholeFolder = "."

func (w *Watched) vanished(name string) error {
	if name == wholeFolder {
		return fmt.Errorf("the data folder %s %w", w.path, ErrVanished)
	}
	return fmt.Errorf("the file %s %w", filepath.Join(w.path, name), ErrVanished)
}

// Lost fails for good with ErrVanished once the system has reported that something else
// took the folder or a needed file. It never waits for the disk.
func (w *Watched) Lost() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hear()
	return w.lost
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
	defer w.change(name)()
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
	defer w.change(name)()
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
	defer w.change(from)()
	defer w.change(to)()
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
	if err := cmp.Or(w.checkFolder(), w.Lost()); err != nil {
		return err
	}
	// Without the lock's file, a process on another host could take the folder.
	if w.lock != nil && displaced(filepath.Join(w.path, LockName), w.lock) {
		return w.vanished(LockName)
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
		own := l == nil || w.own[name] > 0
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
	w.searching.Lock()
	defer w.searching.Unlock()
	w.mu.Lock()
	w.hear()
	unheard := w.unheard
	w.unheard = false
	w.mu.Unlock()
	var err error
	if unheard {
		err = w.checkNames(w.unlisted())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lost = cmp.Or(w.lost, err)
	return w.lost
}

func (w *Watched) checkFolder() error {
	if displaced(w.path, w.folder) {
		return w.vanished(wholeFolder)
	}
	return nil
}

// checkFile looks for a file by its name, and if open is not nil, for that very file.
func (w *Watched) checkFile(l *listing, open *os.File) error {
	look := func() error {
		w.mu.Lock()
		name := l.name
		w.mu.Unlock()
		if name != "" && w.needed(name) && displaced(filepath.Join(w.path, name), open) {
			return w.vanished(name)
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
