package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/weirlog/weir/internal/storage/disk"
)

// TrimThrough durably removes the closed segments that hold nothing above index,
// and moves Base to the end of the last of them. It needs no free space.
func (l *Log) TrimThrough(index uint64) error {
	l.trimming.Lock()
	defer l.trimming.Unlock()
	if err := l.writable(); err != nil {
		return err
	}
	l.mu.Lock()
	count := slices.IndexFunc(l.segments, func(s *segment) bool {
		return s.closed.IsZero() || s.last.Index > index || s.last.Index >= l.trimBelow
	})
	trimmed := slices.Clone(l.segments[:count])
	l.segments = slices.Delete(l.segments, 0, count)
	first := l.segments[0]
	l.damaged = l.damaged[len(marksThrough(l.damaged, first.before.Index)):]
	files := l.forget(trimmed)
	l.mu.Unlock()
	if count == 0 {
		return nil
	}
	return errors.Join(releaseAll(files), l.removeBefore(first.sequence, sequencesOf(trimmed)))
}

// TrimAndNote is TrimThrough for a trim that is stored nowhere else. It leaves a note of the
// index, which Open reports, so that the late start does not pass for the loss of a file.
func (l *Log) TrimAndNote(index uint64) error {
	if err := l.noteTrim(index); err != nil {
		return err
	}
	if err := l.TrimThrough(index); err != nil {
		return err
	}
	return l.noteTrim(index) // if there was no room even for a name, there is now
}

func (l *Log) noteTrim(index uint64) error {
	l.trimming.Lock()
	defer l.trimming.Unlock()
	if err := l.writable(); err != nil || index <= l.trimmed.value {
		return err
	}
	err := l.trimmed.set(l.fs, index)
	if disk.IsFull(err) && !l.trimmed.exists && l.first.exists && len(l.leftovers) == 0 {
		err = l.trimmed.takeOver(l.fs, &l.first, index) // which removeBefore would have to give up for room anyway
	}
	if err := unlessFull(err); err != nil {
		return fmt.Errorf("note a trim: %w", err)
	}
	return l.mustHold(l.fs.SyncDir())
}

// FinishTrim tries again to remove the files that a failed trim has left, if there are any.
func (l *Log) FinishTrim() error {
	l.trimming.Lock()
	defer l.trimming.Unlock()
	if len(l.leftovers) == 0 {
		return nil
	}
	if err := l.writable(); err != nil {
		return err
	}
	l.mu.Lock()
	first := l.segments[0].sequence
	l.mu.Unlock()
	return l.removeBefore(first, nil)
}

// forget accounts for segments that have left l.segments, and returns their
// files for release. The caller holds mu.
func (l *Log) forget(segments []*segment) []*sharedFile {
	for _, s := range segments {
		l.setBytes(s, 0)
		s.removed = true
	}
	return l.unload(segments...)
}

func sequencesOf(segments []*segment) []uint64 {
	sequences := make([]uint64, len(segments))
	for i, s := range segments {
		sequences[i] = s.sequence
	}
	return sequences
}

// removeBefore records that the log starts at segment first, and then removes
// the given earlier ones. With that record Open can tell a trim, finished or
// not, from the loss of a file.
func (l *Log) removeBefore(first uint64, earlier []uint64) error {
	l.leftovers = append(l.leftovers, earlier...)
	err := l.first.set(l.fs, first)
	if disk.IsFull(err) {
		// With no record, Open starts at the oldest segment that it finds.
		err = l.first.remove(l.fs)
	}
	if err != nil {
		return fmt.Errorf("trim the log: %w", err)
	}
	if err := l.mustHold(l.fs.SyncDir()); err != nil {
		return err
	}
	for ; len(l.leftovers) > 0; l.leftovers = l.leftovers[1:] {
		if err := l.fs.Remove(segmentName(l.leftovers[0])); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("trim the log: %w", err)
		}
	}
	if l.first.exists {
		return nil
	}
	if err := unlessFull(l.first.set(l.fs, first)); err != nil { // the removals have made room
		return fmt.Errorf("trim the log: %w", err)
	}
	return l.mustHold(l.fs.SyncDir())
}
