package logstore

import (
	"errors"
	"fmt"

	"github.com/weirlog/weir/internal/storage/record"
)

// Rotation has three steps, which ride on the caller's own calls:
//
//  1. The Sync that finds the segment full writes its footer first.
//  2. The next Append starts a successor, under a temporary name.
//  3. The next Sync syncs the successor, and publishes it.
//
// So its whole cost is one sync of the folder. After a crash between the steps,
// Open cuts the footer off like a torn tail and removes the unpublished file.

// Rotate syncs, and closes the active segment unless it holds no entries.
func (l *Log) Rotate() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.writable(); err != nil {
		return err
	}
	if l.writer.segment.count() == 0 {
		return l.sync()
	}
	return l.rotate()
}

func (l *Log) rotate() error {
	if err := l.writeFooter(); err != nil {
		return err
	}
	if err := l.sync(); err != nil {
		return err
	}
	if err := l.startSuccessor(); err != nil {
		return err
	}
	return l.sync()
}

func (l *Log) writeFooter() error {
	w := &l.writer
	if w.hasFooter {
		return nil
	}
	if err := l.extend(encodeFooter(&w.segment.contents, w.segment.seed, w.end)); err != nil {
		return err
	}
	w.hasFooter = true
	l.mu.Lock()
	defer l.mu.Unlock()
	l.setBytes(w.segment, w.end)
	return nil
}

// startSuccessor makes a new segment the active one. The last has its footer, and is synced.
func (l *Log) startSuccessor() error {
	old := l.writer.segment
	next, err := l.createSegment(header{sequence: old.sequence + 1, previous: old.last})
	if err != nil {
		return err
	}
	l.writeTo(next)
	l.mu.Lock()
	old.final = old.last
	l.segments = append(l.segments, next)
	l.bytes += next.bytes
	l.mu.Unlock()
	return nil
}

// createSegment writes a header and the whole state to the unpublished file,
// so that the log never needs an earlier segment for its state.
func (l *Log) createSegment(h header) (*segment, error) {
	file, err := l.fs.Create(unpublishedName)
	if err != nil {
		return nil, fmt.Errorf("start a log segment: %w", err)
	}
	h.salt, h.created = l.options.Salt, l.options.Now().UnixNano()
	opening := stateFrame(l.writer.state)
	if h.born, err = birthOf(file); err == nil {
		p := h.encode()
		_, err = file.WriteAt(l.encode(p, &opening, h.seed, framesOffset), 0)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start a log segment: %w", err), file.Close(), l.fs.Remove(unpublishedName))
	}
	return &segment{header: h, openingCommit: opening.state.Commit, contents: emptyAfter(h.previous), bytes: opening.end, file: share(file)}, nil
}

// writeTo points the writer at a segment from createSegment.
func (l *Log) writeTo(s *segment) {
	w := &l.writer
	w.segment, w.end, w.synced, w.published, w.hasFooter = s, s.bytes, 0, false, false
}

// publish gives the active segment, which is synced, its final name. Only then
// is its predecessor closed, since until then that holds the durable state.
func (l *Log) publish() error {
	w := &l.writer
	if err := l.mustHold(l.fs.Rename(unpublishedName, w.segment.name())); err != nil {
		return err
	}
	if err := l.mustHold(l.fs.SyncDir()); err != nil {
		return err
	}
	w.published = true
	if w.segment.restarts {
		return nil
	}
	l.mu.Lock()
	predecessor := l.segments[len(l.segments)-2]
	predecessor.closed, predecessor.closingCommit = w.segment.createdAt(), w.segment.openingCommit
	evicted := l.touch(predecessor)
	l.mu.Unlock()
	return releaseAll(evicted)
}

// Reset durably and atomically drops every entry, and makes base both Base and
// Last. The State stays as it is.
func (l *Log) Reset(base record.Mark) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.writable(); err != nil {
		return err
	}
	if err := l.sync(); err != nil {
		return err
	}
	l.trimming.Lock()
	defer l.trimming.Unlock()
	return l.restart(l.writer.segment.sequence+1, base)
}

// restart replaces all segments by a new one. Publishing it is the atomic step.
func (l *Log) restart(sequence uint64, base record.Mark) error {
	next, err := l.createSegment(header{sequence: sequence, previous: base, restarts: true})
	if err != nil {
		return err
	}
	l.writeTo(next)
	if err := l.sync(); err != nil {
		return errors.Join(err, next.file.release())
	}
	l.mu.Lock()
	old := l.segments
	l.segments = []*segment{next}
	l.bytes += next.bytes
	l.overrides++
	l.damaged, l.givenUp = nil, 0
	files := l.forget(old)
	l.mu.Unlock()
	return errors.Join(releaseAll(files), l.removeBefore(sequence, sequencesOf(old)))
}
