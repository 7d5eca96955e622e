package marker

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/config"
)

// ServiceFolder is the runtime folder that the systemd unit and the container's instructions provide.
const ServiceFolder = "/run/weir"

// ErrNoFolder means that the configuration names no runtime folder, and none of the usual ones will do.
var ErrNoFolder = errors.New("there is no folder in memory for the marker")

// File is a Marker that outlives the process. Only one process at a time has it open.
type File struct {
	*Marker
	file   *os.File
	mapped []byte
}

// Open maps a validator's marker, and makes a blank one if there is none.
func Open(cfg *config.Validator) (*File, error) {
	path, err := pathOf(cfg)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, fmt.Errorf("opening the marker: %w", err)
	}
	mapped, err := lockAndMap(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the marker %s: %w", path, err), file.Close())
	}
	return &File{(*Marker)(unsafe.Pointer(&mapped[0])), file, mapped}, nil
}

func lockAndMap(file *os.File) ([]byte, error) {
	const size = int(unsafe.Sizeof(Marker{}))
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("another validator of this name and data path uses it, so give each its own runtime_dir: %w", err)
	}
	// On a full tmpfs, a write fails with an error, and a first store with a signal.
	if info, err := file.Stat(); err != nil {
		return nil, err
	} else if info.Size() < int64(size) {
		if _, err := file.WriteAt(make([]byte, size), 0); err != nil {
			return nil, err
		}
	}
	// A mapping would hold its descriptor's lock, and a killed process's memory can outlast it.
	unlocked, err := os.OpenFile(file.Name(), os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	defer unlocked.Close()
	return unix.Mmap(int(unlocked.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// Close leaves the marker for the next process. Nothing may use it afterwards.
func (f *File) Close() error { return errors.Join(unix.Munmap(f.mapped), f.file.Close()) }

// Set makes a stopped validator's marker match the folder that a restore or a recovery has just made.
func Set(cfg *config.Validator, run, counter uint64) error {
	f, err := Open(cfg)
	if errors.Is(err, ErrNoFolder) {
		return nil
	} else if err != nil {
		return err
	}
	f.Set(run, counter)
	return f.Close()
}

// Remove does to a stopped validator's marker what a reboot would.
func Remove(cfg *config.Validator) error {
	path, err := pathOf(cfg)
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrNoFolder) {
		return nil
	}
	return err
}

// pathOf lets the validators of several clusters share a folder.
func pathOf(cfg *config.Validator) (string, error) {
	folder, err := runtimeFolder(cfg.RuntimeDir)
	sum := sha256.Sum256([]byte(filepath.Clean(cfg.Data)))
	return filepath.Join(folder, fmt.Sprintf("%s-%x.marker", cfg.Name, sum[:8])), err
}

func runtimeFolder(configured string) (string, error) {
	if configured != "" {
		err := os.MkdirAll(configured, 0o700)
		if err == nil {
			err = checkInMemory(configured)
		}
		if err != nil {
			return "", fmt.Errorf("runtime_dir: %w", err)
		}
		return configured, nil
	}
	if checkInMemory(ServiceFolder) == nil && unix.Access(ServiceFolder, unix.W_OK) == nil {
		return ServiceFolder, nil
	}
	folder, err := userFolder()
	if err == nil {
		err = makePrivate(folder)
	}
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrNoFolder, err)
	}
	return folder, nil
}

// makePrivate is for a place where any user could have made the folder first.
func makePrivate(folder string) error {
	if err := os.Mkdir(folder, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Lstat(folder, &stat); err != nil {
		return err
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR || int(stat.Uid) != os.Geteuid() || stat.Mode&0o022 != 0 {
		return fmt.Errorf("%s is not a folder that only this user can change", folder)
	}
	return nil
}
