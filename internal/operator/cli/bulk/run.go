package bulk

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

const noteVersion = 1

// note is what is kept on disk from before a run's first write until its last.
type note struct {
	Version int `json:"version"`
	// First is the first write's ID. Each later write's is one higher.
	First api.ID `json:"first_id"`
	// Digest covers every payload. A pipe has none, since it cannot be read ahead.
	Digest  string    `json:"digest,omitempty"`
	Started time.Time `json:"started"`
}

// run is one attempt to write an input. It holds a lock on its note, which is
// how a run still going is told from one that was interrupted.
type run struct {
	note
	file    *os.File
	path    string
	resumed bool
}

// StateDir returns the folder for the notes of unfinished runs.
func StateDir() string {
	home, _ := os.UserHomeDir() // without one, the current folder serves
	base := cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(home, ".local", "state"))
	return cmp.Or(os.Getenv("WEIR_STATE_DIR"), filepath.Join(base, "weir"))
}

// nthID counts up from an ID. A UUIDv7 keeps its time, since its last 62 bits are random.
func nthID(first api.ID, n uint64) (id api.ID) {
	low, carry := bits.Add64(binary.BigEndian.Uint64(first[8:]), n, 0)
	binary.BigEndian.PutUint64(id[:8], binary.BigEndian.Uint64(first[:8])+carry)
	binary.BigEndian.PutUint64(id[8:], low)
	return id
}

// runKey names the runs that could be the same one. It goes by the first payload
// and not by a path, so that it holds for a pipe and for a file that was moved.
func runKey(log api.LogID, gateway string, firstPayload []byte) string {
	sum := sha256.Sum256(api.AppendSigned(nil, log, gateway, api.ID{}, firstPayload))
	return hex.EncodeToString(sum[:16])
}

// interruptedRuns locks and returns the runs under a key that no process holds.
func interruptedRuns(dir, key string) (runs []*run, err error) {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), key) {
			continue
		}
		r, failure := claim(filepath.Join(dir, file.Name()))
		if err = errors.Join(err, failure); r != nil {
			runs = append(runs, r)
		}
	}
	return runs, err
}

// claim returns nil if the run is still going, or has just finished.
func claim(path string) (*run, error) {
	file, err := os.Open(path)
	if err == nil {
		r := &run{file: file, path: path, resumed: true}
		if err = r.load(); err == nil {
			return r, nil
		}
		file.Close()
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, nil
	}
	return nil, fmt.Errorf("%s: %w", path, err)
}

func (r *run) load() error {
	if err := lock(r.file); err != nil {
		return err
	}
	// Its owner may have finished, and removed it, between the open and the lock.
	if _, err := os.Stat(r.path); err != nil {
		return err
	}
	if err := json.NewDecoder(r.file).Decode(&r.note); err != nil {
		return err
	}
	if r.Version != noteVersion {
		return fmt.Errorf("has version %d, and this weir reads version %d", r.Version, noteVersion)
	}
	return nil
}

// startRun makes a new run's note durable. The note is whole and locked before
// it has a name that another process looks for.
func startRun(dir, key, digest string) (*run, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "new-")
	if err != nil {
		return nil, err
	}
	r := &run{file: file, note: note{Version: noteVersion, First: client.NewID(), Digest: digest, Started: time.Now()}}
	r.path = filepath.Join(dir, fmt.Sprintf("%s-%s.json", key, r.First))
	err = errors.Join(lock(file), json.NewEncoder(file).Encode(r.note), file.Sync())
	if err == nil {
		err = errors.Join(os.Rename(file.Name(), r.path), syncDir(dir))
	}
	if err != nil {
		os.Remove(file.Name())
		file.Close()
		return nil, err
	}
	return r, nil
}

// forget ends a run for good: the same input will be new writes. A note that
// came back after a power cut would swallow those, so its removal is synced.
func (r *run) forget() error {
	return errors.Join(os.Remove(r.path), syncDir(filepath.Dir(r.path)), r.release())
}

// release leaves the note for a later attempt.
func (r *run) release() error { return r.file.Close() }

func lock(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
