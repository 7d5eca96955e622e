package disk

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strconv"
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
		cached, err := anyCached(fd, offset, 1)
		if cached { // as a dirty page is
			return errCached
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return u.File.ReadAt(p, offset)
}

// anyCached reports whether the page cache holds a part of a range.
func anyCached(fd int, offset, length int64) (bool, error) {
	offset, length = wholePages(offset, length)
	pages, err := unix.Mmap(fd, offset, int(length), unix.PROT_NONE, unix.MAP_PRIVATE)
	if err != nil {
		return false, err
	}
	resident := make([]byte, len(pages)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&pages[0])), uintptr(length), uintptr(unsafe.Pointer(&resident[0])))
	if errno != 0 {
		err = errno
	}
	return slices.ContainsFunc(resident, func(flags byte) bool { return flags&1 != 0 }), errors.Join(err, unix.Munmap(pages))
}

func wholePages(offset, length int64) (int64, int64) {
	size := int64(os.Getpagesize())
	return offset - offset%size, (offset%size + length + size - 1) / size * size
}

// DropStalePages compares before it drops, so that a scrub of a sound drive costs readers none of their cache.
func (f osFile) DropStalePages(offset, length int64) {
	if length <= 0 {
		return
	}
	_ = withDescriptor(f.File, "drop cached pages of", func(fd int) error { // the read that follows meets any trouble
		if cached, err := anyCached(fd, offset, length); err == nil && !cached {
			return nil
		}
		switch stale, known := f.differsFromDrive(fd, offset, length); {
		case stale: // the kernel keeps any large page that reaches beyond a range
			return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
		case !known:
			start, whole := wholePages(offset, length)
			return unix.Fadvise(fd, start, whole, unix.FADV_DONTNEED)
		}
		return nil
	})
}

// differsFromDrive is not known on a file system that has no direct reads.
func (f osFile) differsFromDrive(fd int, offset, length int64) (differs, known bool) {
	again, err := os.Open("/proc/self/fd/" + strconv.Itoa(fd)) // the file may have been renamed
	if err != nil {
		return false, false
	}
	defer again.Close()
	if u, err := bypassCache(osFile{again}); err != nil || !u.(uncachedFile).direct {
		return false, false
	}
	start, whole := wholePages(offset, length)
	buffer, err := unix.Mmap(-1, 0, int(whole+length), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	if err != nil {
		return false, false
	}
	defer unix.Munmap(buffer) //nolint:errcheck // it is a whole mapping
	stored, cached := buffer[:whole], buffer[whole:]
	if _, err := again.ReadAt(stored, start); IsUnreadable(err) {
		return true, true
	}
	_, _ = f.ReadAt(cached, offset) // what either read lacks stays zero
	return !bytes.Equal(stored[offset-start:][:length], cached), true
}
