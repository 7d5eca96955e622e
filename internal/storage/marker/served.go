package marker

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/weirlog/weir/internal/base/atomicfile"
	"github.com/weirlog/weir/internal/config"
)

const maxServedBytes = 8 << 10

// ServedFiles keep a marker's Served through a reboot, and through a change of data folder. They lie
// outside that folder, so that they stay when the folders of a restore are given up for the old ones.
type ServedFiles struct {
	mu sync.Mutex
	// own goes by the data folder's path. The shared ones go by the validator's name and address, whichever folder it uses.
	own    servedFile
	shared []servedFile
	data   string
}

type servedFile struct {
	path  string
	saved servedJSON
}

type servedJSON struct {
	Log      uint64 `json:"log"`
	Epoch    uint64 `json:"epoch"`
	Restores uint64 `json:"restores"`
	// Data is the folder that was in use. Only a shared file has it.
	Data string `json:"data,omitempty"`
}

func (s servedJSON) history() History { return History{s.Log, s.Epoch, s.Restores} }

// OpenServed reads the file beside a data folder, and gives a blank marker what it holds. The result can be used even after an error.
func OpenServed(data string, m *Marker) (*ServedFiles, error) {
	f := &ServedFiles{data: filepath.Clean(data)}
	f.own.path = filepath.Join(f.data+"-host", "served.json")
	err := f.own.read()
	if err == nil && m.Served().Log == 0 {
		m.SetServed(f.own.saved.history())
	}
	return f, err
}

// Share adds the files that all of a validator's data folders have in common: one in memory, for a folder on any volume, and
// one for the folders that lie side by side. If the validator last ran in another folder, the marker gets what it served there.
func (f *ServedFiles) Share(cfg *config.Validator, m *Marker) (err error) {
	sum := sha256.Sum256([]byte(cfg.Peers[cfg.Name]))
	name := fmt.Sprintf("%s-%x.served", cfg.Name, sum[:8])
	if runtime, err := runtimeFolder(cfg.RuntimeDir); err == nil {
		f.shared = append(f.shared, servedFile{path: filepath.Join(runtime, name)})
	}
	f.shared = append(f.shared, servedFile{path: filepath.Join(filepath.Dir(f.data), name)})

	var last servedJSON
	for i := range f.shared {
		err = errors.Join(err, f.shared[i].read())
		last = cmp.Or(last, f.shared[i].saved)
	}
	if own := m.Served(); last.Log != 0 && last.Data != f.data && last.history() != own && (own.Log == 0 || own.Log == last.Log) {
		// A marker that has missed that no longer shows its folder to be the newest. One that a restore has just set has no place yet.
		if m.Place().Log != 0 {
			m.Clear()
		}
		m.SetServed(last.history())
	}
	return err
}

// Save touches the disk only after a change. A log that has had no restore needs no file.
func (f *ServedFiles) Save(served History) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := servedJSON{Log: served.Log, Epoch: served.Epoch, Restores: served.Restores}
	err := f.own.save(now)
	now.Data = f.data
	for i := range f.shared {
		// A host may let the validator write nothing beside its data but the folder of its own file.
		if failure := f.shared[i].save(now); !errors.Is(failure, fs.ErrPermission) && !errors.Is(failure, syscall.EROFS) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

func (f *servedFile) read() error {
	file, err := os.OpenFile(f.path, os.O_RDWR, 0) // one that cannot be changed may be out of date
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var stored servedJSON
	if err := json.NewDecoder(io.LimitReader(file, maxServedBytes)).Decode(&stored); err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	f.saved = stored
	return nil
}

func (f *servedFile) save(served servedJSON) error {
	if served == f.saved || served.Log == 0 || served.Restores == 0 && f.saved.Restores == 0 {
		return nil
	}
	folder := filepath.Dir(f.path)
	text, err := json.Marshal(served)
	if err == nil {
		err = os.MkdirAll(folder, 0o700)
	}
	if err == nil {
		err = atomicfile.Write(f.path, append(text, '\n'), 0o600)
	}
	if err == nil {
		err = atomicfile.SyncName(folder)
	}
	if err == nil {
		f.saved = served
	}
	return err
}
