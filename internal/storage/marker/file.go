package marker

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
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
	cfg  *config.Validator
	file *os.File
}

const size = unsafe.Sizeof(Marker{})

// Open maps a validator's marker, and makes a blank one if there is none.
func Open(cfg *config.Validator) (*File, error) {
	f := &File{cfg: cfg}
	if err := f.attach(); err != nil {
		return nil, err
	}
	f.dropStale()
	return f, nil
}

// attach maps the file at the marker's path. A marker that is already in use keeps its address and its values.
func (f *File) attach() error {
	path, err := pathOf(f.cfg)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return fmt.Errorf("opening the marker: %w", err)
	}
	mapped, err := lockAndMap(file, f.Marker)
	if err != nil {
		return errors.Join(fmt.Errorf("the marker %s: %w", path, err), file.Close())
	}
	if f.file = file; f.Marker == nil {
		f.Marker = mapped
	}
	return nil
}

func lockAndMap(file *os.File, inUse *Marker) (*Marker, error) {
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("another validator of this name and data path uses it, so give each its own runtime_dir: %w", err)
	}
	contents, flags := make([]byte, size), unix.MAP_SHARED
	if inUse != nil {
		contents, flags = unsafe.Slice((*byte)(unsafe.Pointer(inUse)), size), flags|unix.MAP_FIXED
	} else if _, err := file.ReadAt(contents, 0); err != nil && !errors.Is(err, io.EOF) { // that of release 0.5.0 is shorter
		return nil, err
	}
	// On a full tmpfs, a write fails with an error, and a first store with a signal.
	if _, err := file.WriteAt(contents, 0); err != nil {
		return nil, err
	}
	// A mapping would hold its descriptor's lock, and a killed process's memory can outlast it.
	unlocked, err := os.OpenFile(file.Name(), os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	defer unlocked.Close()
	mapped, err := unix.MmapPtr(int(unlocked.Fd()), 0, unsafe.Pointer(inUse), size, unix.PROT_READ|unix.PROT_WRITE, flags)
	return (*Marker)(mapped), err
}

// Keep makes the file again if it has been deleted, and reports whether it had. Nothing may change the marker meanwhile.
func (f *File) Keep() (deleted bool, err error) {
	old := f.file
	own, err := old.Stat()
	if err != nil {
		return false, err
	}
	if named, err := os.Lstat(old.Name()); err == nil && os.SameFile(own, named) {
		return false, nil
	}
	if err := f.attach(); err != nil {
		return true, err
	}
	return true, old.Close()
}

// Close leaves the marker for the next process. Nothing may use it afterwards.
func (f *File) Close() error {
	_, err := f.Keep()
	return errors.Join(err, unix.MunmapPtr(unsafe.Pointer(f.Marker), size), f.file.Close())
}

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

// CheckFolder reports why a configured runtime folder will not do. One that is missing is judged by where it would be made.
func CheckFolder(configured string) error {
	if configured == "" {
		return nil
	}
	_, err := os.Stat(configured + "/.") // the dot makes a plain file fail
	if parent := filepath.Dir(configured); errors.Is(err, fs.ErrNotExist) && parent != configured {
		return CheckFolder(parent)
	} else if err == nil {
		err = checkInMemory(configured)
	}
	if err != nil {
		return fmt.Errorf("runtime_dir: %w", err)
	}
	return nil
}

func runtimeFolder(configured string) (string, error) {
	if configured != "" {
		if err := CheckFolder(configured); err != nil {
			return "", err
		}
		if err := os.MkdirAll(configured, 0o700); err != nil {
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
