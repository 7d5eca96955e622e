package disk

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

var errCached = errors.New("the page cache holds the block, and the file system has no direct reads")

// uncachedFile drops a file's pages before each read, since some file systems
// refuse O_DIRECT, and some accept it and answer from the page cache all the same.
type uncachedFile struct {
	osFile
	// direct is false if that is known of this file, as on ext4 with data=journal.
	direct bool
}

func bypassCache(f osFile) (File, error) {
	u := uncachedFile{osFile: f}
	err := withDescriptor(u.File, "bypass the page cache", func(fd int) error {
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_DIRECT)
		if errors.Is(err, unix.EINVAL) {
			return nil
		}
		var stat unix.Statx_t
		_ = unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat) // old kernels do not say
		u.direct = stat.Mask&unix.STATX_DIOALIGN == 0 || stat.Dio_offset_align != 0
		return err
	})
	return u, err
}

func (u uncachedFile) ReadAt(p []byte, offset int64) (int, error) {
	err := withDescriptor(u.File, "drop cached pages of", func(fd int) error {
		if err := unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED); err != nil || u.direct {
			return err
		}
		return checkDropped(fd, offset)
	})
	if err != nil {
		return 0, err
	}
	return u.File.ReadAt(p, offset)
}

// checkDropped fails if the page at an offset is still cached, as a dirty one is.
func checkDropped(fd int, offset int64) error {
	size := os.Getpagesize()
	page, err := unix.Mmap(fd, offset-offset%int64(size), size, unix.PROT_NONE, unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	var resident byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), uintptr(size), uintptr(unsafe.Pointer(&resident)))
	if errno != 0 {
		err = errno
	} else if resident&1 != 0 {
		err = errCached
	}
	return errors.Join(err, unix.Munmap(page))
}
