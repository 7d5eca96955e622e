// Package reserve keeps some of a disk in empty files, so that a validator can
// still commit and carry out a trim after something else has filled it.
//
// A write that does not fit removes a file and is tried again at once. Space
// that was freed any sooner would go to whatever is filling the disk. A sync
// is never tried again.
package reserve

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/internal/storage/disk"
)

const (
	// Prefix starts the names of the reserve's files.
	Prefix   = "reserve-"
	twinName = Prefix + "twin"
	// pieces is how many there are. Removing a whole file gives its space back on
	// every file system, and an inode too, which cutting one short does not.
	pieces = 16
)

// Reserve is safe for concurrent use.
type Reserve struct {
	folder disk.FS
	short  atomic.Bool

	mu         sync.Mutex
	pieceBytes int64 // zero on a file system that cannot allocate
	// The first held pieces exist. Those after the first sure are from an earlier
	// run, and a crash or a copy may have left them without their space.
	held, sure int
	// Where a snapshot would keep the pieces' space, each that is sure has a twin: an open file with no name, of twinBytes.
	twins     []disk.File
	twinBytes int64
}

// Open finds what is left of a reserve of so many bytes. It changes nothing.
func Open(folder disk.FS, bytes int64) (*Reserve, error) {
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	r := &Reserve{folder: folder, pieceBytes: bytes / pieces}
	if s, tells := folder.(disk.Snapshotter); tells && s.SnapshotsNamedBlocks() {
		r.twinBytes = r.pieceBytes / 2
	}
	for piece := range pieces {
		if slices.Contains(names, pieceName(piece)) {
			r.held = piece + 1
		}
	}
	return r, nil
}

func pieceName(piece int) string { return fmt.Sprintf("%s%02d", Prefix, piece) }

// Half is the folder for the log, which must leave room for the work of a trim.
func (r *Reserve) Half() disk.FS { return borrower{r.folder, r, pieces / 2} }

// Whole is the folder for the ID index and checkpoints, which a trim waits for.
func (r *Reserve) Whole() disk.FS { return borrower{r.folder, r, 0} }

// Short reports, without waiting, that a write has not fitted and the reserve
// has not been made whole since. It also shows a quota, which Free may not.
func (r *Reserve) Short() bool { return r.short.Load() }

// Free is the free space beside a whole reserve.
func (r *Reserve) Free() (int64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.free()
}

func (r *Reserve) free() (int64, error) {
	free, err := r.folder.Free()
	// The twins are part of the margin that writes leave anyway.
	return max(free-int64(pieces-r.held)*r.pieceBytes+int64(len(r.twins))*r.twinBytes, 0), err
}

// Refill makes the reserve whole, if that leaves as much again free.
func (r *Reserve) Refill() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	free, err := r.free()
	if err != nil || free < pieces*r.pieceBytes {
		return err
	}
	for r.sure < pieces && r.pieceBytes > 0 && err == nil {
		err = r.allocateNext()
	}
	r.short.Store(disk.IsFull(err))
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		r.pieceBytes = 0
	case err != nil && !disk.IsFull(err):
		return fmt.Errorf("reserve disk space: %w", err)
	}
	return nil
}

func (r *Reserve) allocateNext() error {
	name := pieceName(r.sure)
	if err := r.allocateTwin(); err != nil {
		return err
	}
	f, err := r.folder.Create(name)
	if err != nil {
		return err
	}
	if err := errors.Join(f.Allocate(r.pieceBytes), f.Close()); err != nil {
		return errors.Join(err, r.folder.Remove(name))
	}
	r.sure++
	r.held = max(r.held, r.sure)
	return nil
}

func (r *Reserve) allocateTwin() error {
	if r.twinBytes == 0 || len(r.twins) > r.sure {
		return nil
	}
	f, err := r.folder.Create(twinName)
	if err != nil {
		return err
	}
	if err = r.folder.Remove(twinName); err == nil {
		err = f.Allocate(r.twinBytes)
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	r.twins = append(r.twins, f)
	return nil
}

// release gives up one piece, if more than keep are held.
func (r *Reserve) release(keep int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.short.Store(true)
	if r.held <= keep {
		return false
	}
	name := pieceName(r.held - 1)
	// A hard link, as in a snapshot made of them, would keep the space. If this fails, the removal may still free it.
	_ = disk.WithFile(r.folder, name, func(f disk.File, _ int64) error { return f.Truncate(0) })
	if err := r.folder.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	r.dropLast()
	return true
}

// becomes turns a piece into an empty file of another name, if more than keep are held and only inodes seem to be lacking.
// Removing it would free none while some program has it open, and any program could take the one that it did free.
func (r *Reserve) becomes(name string, keep int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if free, err := r.folder.Free(); err != nil || free < r.pieceBytes || r.held <= keep {
		return false
	}
	piece := pieceName(r.held - 1)
	empty := func(f disk.File, _ int64) error { return errors.Join(f.Truncate(0), f.Sync()) } // so that no crash leaves zeros under the name
	if disk.WithFile(r.folder, piece, empty) != nil || r.folder.Rename(piece, name) != nil {
		return false
	}
	r.short.Store(true)
	r.dropLast()
	return true
}

func (r *Reserve) dropLast() {
	r.held--
	r.sure = min(r.sure, r.held)
	for ; len(r.twins) > r.held; r.twins = r.twins[:len(r.twins)-1] {
		_ = r.twins[len(r.twins)-1].Close() // which frees its space even if it fails
	}
}

func (r *Reserve) bytesBeyond(keep int) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return int64(max(r.held-keep, 0)) * r.pieceBytes
}
