package disk

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"
	"unsafe"
)

// A bad sector and storage that is out of reach both fail a read with EIO. The first
// must be repaired. The second says nothing of the files, and may strike every
// validator at once, so it must never be taken for damage.

// ErrOutage reports a failed read on a disk that cannot be shown to work.
var ErrOutage = errors.New("the disk fails reads, and may be out of reach")

// Drive is the part of an FS that reads need. List need only name some of its files.
type Drive interface {
	Open(name string) (File, error)
	OpenUncached(name string) (File, error)
	List() ([]string, error)
	Pause(time.Duration)
}

var errBadSector = errors.New("bad sector")

const (
	// rereads is how often ReadAt reads again.
	rereads = 2
	// Lasts tries so many times, each after that many pauses.
	lastingTries, pausesPerTry = 5, 8
	pause                      = 250 * time.Millisecond

	// probesInARow must all succeed, since a disk with a broken path fails only some reads.
	probesInARow = 8
	// maxFailedProbes bounds the search for a block to probe, since a failed read may take seconds.
	maxFailedProbes = 16
	// probeBytes is a size and an alignment that suit an uncached read on any drive.
	probeBytes = 4096
)

// IsUnreadable reports whether ReadAt found a bad sector, or a block that fails the file
// system's own checksum. That justifies a repair from a good copy. Any step that cannot
// be undone needs Lasts too.
func IsUnreadable(err error) bool { return errors.Is(err, errBadSector) }

// ReadAt is f.ReadAt for callers that take an unreadable file for damaged. It fails so
// only if it does again and again while the drive gives other data, and else with ErrOutage.
func ReadAt(fs Drive, f io.ReaderAt, p []byte, offset int64) (int, error) {
	n, err := f.ReadAt(p, offset)
	if !errors.Is(err, syscall.EIO) {
		return n, err
	}
	fails, outage := keepsFailing(fs, rereads, 0, func() (bool, error) {
		n, err = f.ReadAt(p, offset)
		return errors.Is(err, syscall.EIO), nil
	})
	switch {
	case outage != nil:
		return 0, fmt.Errorf("%w: %w", err, outage)
	case fails:
		return n, fmt.Errorf("%w: %w", errBadSector, err)
	}
	return n, err
}

// Lasts reports whether something that has met a bad sector goes on failing for ten
// seconds, in all of which the drive gives other data. Part of a disk can be away for a while.
func Lasts(fs Drive, try func() (fails bool, err error)) (bool, error) {
	return keepsFailing(fs, lastingTries, pausesPerTry, try)
}

func keepsFailing(fs Drive, tries, pauses int, try func() (fails bool, err error)) (bool, error) {
	w, err := findWitness(fs)
	if err != nil {
		return false, err
	}
	defer w.Close()
	for range tries {
		if err := w.watch(fs, pauses); err != nil {
			return false, err
		}
		if fails, err := try(); err != nil || !fails {
			return false, err
		}
	}
	err = w.watch(fs, 0)
	return err == nil, err
}

// witness is a stored block, whose reads show that the drive works. They bypass
// the page cache, which answers during an outage too.
type witness struct {
	File
	offset int64
	block  []byte
}

// findWitness tries both ends of each file.
func findWitness(fs Drive) (*witness, error) {
	names, cause := fs.List()
	w, failures := &witness{block: alignedBlock()}, 0
	for _, name := range names {
		found, err := w.openIn(fs, name)
		if found {
			return w, nil
		}
		if err != nil {
			cause = err
		}
		if errors.Is(err, syscall.EIO) {
			if failures += 2; failures >= maxFailedProbes {
				break
			}
		}
	}
	return nil, outage(cause)
}

func (w *witness) openIn(fs Drive, name string) (found bool, err error) {
	if w.File, err = fs.OpenUncached(name); err != nil {
		return false, err
	}
	size, err := w.Size()
	for _, w.offset = range slices.Compact([]int64{0, max(size-1, 0) / probeBytes * probeBytes}) {
		stored, readErr := w.read()
		if stored {
			return true, nil
		}
		err = errors.Join(err, readErr)
	}
	return false, errors.Join(err, w.Close())
}

// read reports whether the block gave bytes other than zeros, which a file system can make up without the drive.
func (w *witness) read() (stored bool, err error) {
	n, err := w.ReadAt(w.block, w.offset)
	if n > 0 || errors.Is(err, io.EOF) {
		err = nil
	}
	return slices.ContainsFunc(w.block[:n], func(b byte) bool { return b != 0 }), err
}

// watch probes the drive, and again after each of so many pauses.
func (w *witness) watch(fs Drive, pauses int) error {
	for ; ; pauses-- {
		for range probesInARow {
			if stored, err := w.read(); !stored {
				return outage(err)
			}
		}
		if pauses == 0 {
			return nil
		}
		fs.Pause(pause)
	}
}

// outage does not wrap its cause, which is about another file than the caller's.
func outage(cause error) error {
	if cause == nil {
		return ErrOutage
	}
	return fmt.Errorf("%w (%s)", ErrOutage, cause.Error())
}

func alignedBlock() []byte { return aligned(probeBytes) }

func aligned(size int) []byte {
	p := make([]byte, size+probeBytes)
	return p[-uintptr(unsafe.Pointer(&p[0]))%probeBytes:][:size]
}
