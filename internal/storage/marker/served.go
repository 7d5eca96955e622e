package marker

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/weirlog/weir/internal/base/atomicfile"
)

const maxServedBytes = 1 << 10

// ServedFile keeps a marker's Served through a reboot. It lies beside the data folder,
// so that it stays when the folders of a restore are given up for the old ones.
type ServedFile struct {
	path string

	mu    sync.Mutex
	saved History
}

type servedJSON struct {
	Log      uint64 `json:"log"`
	Epoch    uint64 `json:"epoch"`
	Restores uint64 `json:"restores"`
}

// OpenServed reads the file beside a data folder, and gives a blank marker what it holds. The result can be used even after an error.
func OpenServed(data string, m *Marker) (*ServedFile, error) {
	f := &ServedFile{path: filepath.Join(filepath.Clean(data)+"-host", "served.json")}
	file, err := os.OpenFile(f.path, os.O_RDWR, 0) // one that cannot be changed may be out of date
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	} else if err != nil {
		return f, err
	}
	defer file.Close()
	var stored servedJSON
	if err := json.NewDecoder(io.LimitReader(file, maxServedBytes)).Decode(&stored); err != nil {
		return f, fmt.Errorf("%s: %w", f.path, err)
	}
	if f.saved = History(stored); m.Served().Log == 0 {
		m.SetServed(f.saved)
	}
	return f, nil
}

// Save touches the disk only after a change. A log that has had no restore needs no file.
func (f *ServedFile) Save(served History) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if served == f.saved || served.Log == 0 || served.Restores == 0 && f.saved.Restores == 0 {
		return nil
	}
	folder := filepath.Dir(f.path)
	text, err := json.Marshal(servedJSON(served))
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
