package disk

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	resting "github.com/weirlog/weir/internal/base/pause"
)

// A network file system may keep a lock to the host that took it, and still report success. So a writer on one
// also keeps rewriting a file of its own. Another that starts takes the folder only if that file lies still, and then
// deletes it. A writer whose file is gone stops before its next answer or removal, in case it was only paused.

const (
	// HolderPrefix begins the name of such a file.
	HolderPrefix = "holder-"
	beatEvery    = time.Second
	stillFor     = 5 * beatEvery
)

// ErrHeld is ErrLocked where only such a file shows it.
var ErrHeld = fmt.Errorf("%w, on a host that its file system's locks do not reach", ErrLocked)

// Holder is that file. A nil one stands for a folder on a local disk.
type Holder struct {
	path    string
	stop    context.CancelFunc
	beating sync.WaitGroup
}

// HoldIfRemote is Hold for a folder that other hosts may have mounted. It returns nil for any other.
func HoldIfRemote(folder string) (*Holder, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(folder, &stat); err != nil || !isRemote(&stat) {
		return nil, err
	}
	return Hold(folder)
}

// Hold makes its own file before it looks for others, so that two which start together cannot miss each other.
func Hold(folder string) (*Holder, error) {
	ctx, stop := context.WithCancel(context.Background())
	h := &Holder{path: filepath.Join(folder, HolderPrefix+rand.Text()), stop: stop}
	err := h.beat(os.O_CREATE)
	if err == nil {
		h.beating.Go(func() {
			for resting.For(ctx, beatEvery) {
				_ = h.beat(0) // Check tells of a file that is gone, and other writes of a disk that fails
			}
		})
		err = h.displaceOthers(folder)
	}
	if err != nil {
		return nil, errors.Join(err, h.Release())
	}
	return h, nil
}

// beat opens and closes the file each time, since that is when such a file system passes changes on.
func (h *Holder) beat(flag int) error {
	f, err := os.OpenFile(h.path, os.O_WRONLY|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(rand.Text())
	return errors.Join(err, f.Close())
}

func (h *Holder) displaceOthers(folder string) error {
	before, err := h.others(folder)
	for waited := time.Duration(0); err == nil && len(before) > 0 && waited < stillFor; waited += beatEvery {
		time.Sleep(beatEvery)
		var now map[string][]byte
		now, err = h.others(folder)
		for path, text := range now {
			if !bytes.Equal(text, before[path]) {
				return ErrHeld
			}
		}
		before = now
	}
	for path := range before {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

func (h *Holder) others(folder string) (map[string][]byte, error) {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	texts := map[string][]byte{}
	for _, entry := range entries {
		if path := filepath.Join(folder, entry.Name()); strings.HasPrefix(entry.Name(), HolderPrefix) && path != h.path {
			if text, err := os.ReadFile(path); err == nil {
				texts[path] = text
			} else if !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	return texts, nil
}

// Check fails if another process may have read the folder, and so would not know what has been written since.
func (h *Holder) Check() error {
	if h == nil {
		return nil
	}
	f, err := os.Open(h.path)
	if err != nil {
		return fmt.Errorf("a process on another host may have taken the folder: %w", err)
	}
	return f.Close()
}

// Reserve makes a file that must not exist yet. A process that was paused would otherwise empty its successor's.
func (h *Holder) Reserve(name string) error {
	if h == nil {
		return nil
	}
	f, err := os.OpenFile(filepath.Join(filepath.Dir(h.path), name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return cmp.Or(h.Check(), err)
	}
	// Whoever takes the folder from now on finds the file, and gives its own a higher number.
	return errors.Join(f.Close(), h.Check())
}

// Release deletes the file.
func (h *Holder) Release() error {
	if h == nil {
		return nil
	}
	h.stop()
	h.beating.Wait()
	return os.RemoveAll(h.path)
}
