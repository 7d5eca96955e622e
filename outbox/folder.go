package outbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox/internal/firststore"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

// ErrLocked means that another outbox has the folder open.
var ErrLocked = errors.New("another outbox is using this folder")

// ErrNeedsExport means that the folder is from release 0.2.0, and has yet to be exported.
var ErrNeedsExport = errors.New("its store is from release 0.2.0, and needs one step first. In a copy of Weir's source, " +
	"run `go run -C outbox/export020 . FOLDER` with this folder's full path, as the outbox's user")

const (
	storeName = "store"
	// usedName lies beside the store's folder, and so outlasts a mount that has failed.
	usedName = "used"
	usedText = "The folder " + storeName + " holds this outbox's transfers, and it does not start without them.\n"
	// stampName shows that a store is complete. Its name keeps release 0.2.0 from starting an empty store here.
	stampName = firststore.Barrier
)

var errNoStore = errors.New("its store is missing, or both copies of the catalog are damaged. If there was an outbox here, see whether its disk is mounted. " +
	"If this is a new one, make it with `weir outbox init` or --init, or in Go with outbox.Create")

// folder is the store's, locked.
type folder struct {
	disk.FS
	watched *disk.Watched
	holder  *disk.Holder
	path    string
}

func openFolder(cfg *Config) (*folder, error) {
	path := filepath.Join(cfg.Dir, storeName)
	dir, err := disk.OpenDir(path)
	if errors.Is(err, disk.ErrLocked) {
		return nil, ErrLocked
	} else if err != nil {
		return nil, err
	}
	watched, err := disk.Watch(dir, storeFile.MatchString)
	if err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	f := &folder{FS: watched, watched: watched, path: path}
	if cfg.wrap != nil {
		f.FS = cfg.wrap(watched)
	}
	if f.holder, err = disk.HoldIfRemote(path); errors.Is(err, disk.ErrHeld) {
		err = fmt.Errorf("%w, from a host that its file system's locks do not reach", ErrLocked)
	}
	if err != nil {
		return nil, errors.Join(err, watched.Close())
	}
	return f, nil
}

func (f *folder) close() error { return errors.Join(f.holder.Release(), f.watched.Close()) }

// survey returns the names in the store's folder, and whether the file beside it says that there must be a store.
func (f *folder) survey(dir string) (names []string, used bool, err error) {
	if names, err = f.List(); err != nil {
		return nil, false, err
	}
	if _, err = os.Stat(filepath.Join(dir, usedName)); errors.Is(err, fs.ErrNotExist) {
		return names, false, nil
	}
	return names, true, err
}

// open returns the folder's store. It converts that of release 0.2.0, if need be.
func (f *folder) open(cfg *Config, onSettled func([]string)) (*store, error) {
	names, used, err := f.survey(cfg.Dir)
	if err != nil {
		return nil, err
	}
	stamped := slices.Contains(names, stampName)

	var first *os.File
	if !stamped && slices.ContainsFunc(names, firststore.Owns) {
		if used && slices.ContainsFunc(names, storeFile.MatchString) {
			return nil, errors.New("it holds two stores, one of them from release 0.2.0; move away the files of the one that is not wanted")
		}
		if first, err = os.Open(filepath.Join(f.path, firststore.ExportName)); errors.Is(err, fs.ErrNotExist) {
			return nil, ErrNeedsExport
		} else if err != nil {
			return nil, err
		}
		defer first.Close()
		// A conversion that was cut short begins again.
		if err := errors.Join(setUsed(cfg.Dir, false), removeFiles(f, storeFile.MatchString)); err != nil {
			return nil, err
		}
		used = false
	}
	s, err := openStore(f, cfg, first != nil, onSettled)
	if err != nil {
		return nil, err
	}
	if first != nil {
		if err := s.convert(first, cfg.Keep); err != nil {
			_ = s.close()
			return nil, errors.Join(err, removeFiles(f, storeFile.MatchString))
		}
	}
	if err := f.complete(s, cfg.Dir, stamped, used); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

// complete leaves the files by which the next start knows that a store must be here, and which one.
func (f *folder) complete(s *store, dir string, stamped, used bool) error {
	if !stamped {
		if err := mirror.WriteOne(f, stampName, nil); err != nil {
			return err
		}
		if err := f.SyncDir(); err != nil {
			return err
		}
	}
	if err := removeFiles(f, firststore.Owns); err != nil {
		return err
	}
	place, err := f.place()
	if err != nil {
		return err
	}
	s.place = s.sourceAt(place)
	if err := s.migrate(); err != nil || used {
		return err
	}
	return setUsed(dir, true)
}

func setUsed(path string, used bool) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	if used {
		err = mirror.WriteOne(dir, usedName, []byte(usedText))
	} else if err = dir.Remove(usedName); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, dir.SyncDir(), dir.Close())
}

// removeFiles looks for the holder after the listing, so that has none of a successor's files.
func removeFiles(folder *folder, unwanted func(name string) bool) error {
	names, err := folder.List()
	if err == nil {
		err = folder.holder.Check()
	}
	for _, name := range names {
		if err == nil && unwanted(name) {
			err = folder.Remove(name)
		}
	}
	return err
}
