package ids

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/weirlog/weir/internal/storage/disk"
)

// LastSealedFrom is the first position of the last primary run, or zero. Unless it was sealed ahead, a trim has reached it.
func (x *Index) LastSealedFrom() uint64 {
	for _, p := range slices.Backward(x.view.Load().tiling) {
		if p.run.kind.primary() {
			return p.first
		}
	}
	return 0
}

// ReachesPast reports whether any run holds a later position, even one that Open has passed over.
// Covered does not tell, since it stops at the first derived run that is missing or damaged.
func (x *Index) ReachesPast(last uint64) (bool, error) {
	names, err := x.fs.List()
	return slices.ContainsFunc(names, func(name string) bool { return endOfFile(name) > last }), err
}

// RemovePast durably deletes every run that holds a position after last, and the saved tops. No Index may be at work.
func RemovePast(fs disk.FS, last uint64) error {
	if last == 0 {
		return RemoveAll(fs)
	}
	if err := RemoveTops(fs); err != nil {
		return err
	}
	return errors.Join(disk.RemoveMatching(fs, func(name string) bool { return endOfFile(name) > last }), fs.SyncDir())
}

// endOfFile is the last position of a run, whether it is whole, staged or incoming. It is zero for any other file.
func endOfFile(name string) uint64 {
	if s, ok := parseRunName(name); ok {
		return s.last
	}
	for _, prefix := range []string{stagedPrefix, incomingPrefix} {
		if s, ok := parseName(name, prefix, tombstone); ok {
			return s.last
		}
	}
	return 0
}

// Cut durably drops all that the files hold past a position, which no tombstone may pass.
// It can be repeated after a crash. The Index is then good only for Close.
func (x *Index) Cut(last uint64) error {
	x.working.Lock()
	defer x.working.Unlock()
	for _, p := range x.view.Load().tiling.overlapping(extent{last, last}) {
		if p.run.kind.primary() && p.run.last > last {
			if err := x.writeSealed(piece{extent{p.first, last}, p.run}); err != nil {
				return err
			}
		}
	}
	names, err := x.fs.List()
	if err != nil {
		return err
	}
	// The last goes first, so that a crash leaves no gap, which would pass for damage.
	for _, name := range slices.Backward(names) {
		if endOfFile(name) > last && !strings.HasPrefix(name, coarsePrefix) {
			if err := errors.Join(x.fs.Remove(name), x.fs.SyncDir()); err != nil {
				return err
			}
		}
	}
	return RemoveDerived(x.fs)
}

// writeSealed makes a run of part of a sealed one.
func (x *Index) writeSealed(p piece) error {
	if p.run.kind != sealed {
		return fmt.Errorf("%s cannot be cut at position %d", p.run.name, p.last)
	}
	s := shape{sealed, p.extent}
	w, err := x.createWriter(s, s.fileName()+tempSuffix)
	if err != nil {
		return err
	}
	entries := x.newMerger(tiling{p}, sortKey{})
	for e, wanted, ok := entries.next(); ok && err == nil; e, wanted, ok = entries.next() {
		if wanted {
			w.add(e)
		}
		if len(w.pending) >= scanStepBytes {
			_, err = w.flush(math.MaxInt)
		}
	}
	return w.finish(errors.Join(err, entries.err()))
}

// finish ends a run and gives it its name, or discards it if that or an earlier step has failed.
func (w *writer) finish(err error) error {
	if err == nil {
		w.end()
		_, err = w.flush(math.MaxInt)
	}
	if err == nil {
		err = w.commit(w.run.name)
	}
	if err != nil {
		w.discard()
	}
	return err
}
