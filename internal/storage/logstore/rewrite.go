package logstore

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// Open cuts a broken chain at the break, and later files then get old names for other entries.
// Copies of an archive are merged by name, so an archive's file is written again with its own range.

// ErrUnknownRange reports a broken file of which nothing says any more what entries it held.
var ErrUnknownRange = errors.New("nothing says which entries it held")

// Reach is how far an archive is known to have come.
type Reach struct {
	// File is the number of its newest file, or zero if that is not known.
	File  uint64
	Entry uint64
	// Ends is the last entry of each of the files just before File.
	Ends []uint64
}

func (r Reach) endOf(file uint64) (index uint64, known bool) {
	if file >= r.File || r.File-file > uint64(len(r.Ends)) {
		return 0, false
	}
	return r.Ends[uint64(len(r.Ends))-(r.File-file)], true
}

// A Break is the file at which an archive's chain ends too early.
type Break struct {
	File uint64

	after    record.Mark
	restarts bool
	// through is where the next file starts. Unless exact, only its Index is known.
	through record.Mark
	exact   bool
	newest  bool
	// unnumbered is set if nothing says how many files were lost from this one on.
	unnumbered bool
}

// NewestFile is the number of the file that takes appends.
func (l *Log) NewestFile() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.active().sequence
}

// FirstBreak returns nil for an archive that has none, or that Open has already cut. It changes nothing.
func FirstBreak(fs disk.FS, reach Reach) (*Break, error) {
	l, s, err := inspect(fs, Options{Archive: true}, true)
	if err != nil {
		return nil, err
	}
	l.failure = ErrReadOnly
	b, err := s.firstBreak(reach)
	return b, errors.Join(err, l.Close())
}

func (s *survey) firstBreak(reach Reach) (*Break, error) {
	present := numbersIn(s.names, segmentPrefix)
	if len(present) == 0 || s.stored.Cause != "" {
		return nil, nil
	}
	newest, tail := max(reach.File, present[len(present)-1]), present[len(s.obsolete)]
	if len(s.chain) > 0 {
		tail = s.chain[len(s.chain)-1].sequence
	}
	if s.found.Cause == "" && tail == newest && s.tail.last.Index >= reach.Entry {
		return nil, nil
	}
	last, err := s.readCandidate(present[len(present)-1], false)
	if err != nil {
		return nil, err
	}
	unnumbered := reach.File == 0 && last.hasFooter && last.last.Index < reach.Entry
	if unnumbered {
		newest++
	}
	var around [3]candidate // the tail, and the two files after it
	for i := range around {
		if sequence := tail + uint64(i); slices.Contains(present, sequence) {
			if around[i], err = s.readCandidate(sequence, false); err != nil {
				return nil, err
			}
		}
	}
	b, file, next := &Break{File: tail}, around[0], around[1]
	start, startKnown := file.start()
	if end, known := file.end(next); len(s.chain) > 0 && tail < newest && known && (file.hasFooter && file.last == end || s.tail.last == end) {
		b.File, start, startKnown, file, next = tail+1, end, true, around[1], around[2]
	}
	b.after, b.restarts, b.newest = start, b.File == 1 || file.segment != nil && file.restarts, b.File == newest
	b.through, b.exact = file.end(next)
	endKnown := b.exact
	if !b.exact {
		b.through.Index, endKnown = reach.endOf(b.File)
	}
	if b.unnumbered = unnumbered && b.newest; b.newest {
		// If a closed file is the last that is left, any number may have followed.
		b.through, endKnown = record.Mark{Index: max(reach.Entry, start.Index)}, !file.hasFooter || file.last.Index >= reach.Entry
	}
	if b.newest && !endKnown {
		return nil, fmt.Errorf("the file after %s cannot be made again: %w", segmentName(b.File), ErrUnknownRange)
	}
	if !startKnown && b.File != 1 || !endKnown {
		return nil, fmt.Errorf("%s cannot be made again: %w", segmentName(b.File), ErrUnknownRange)
	}
	return b, nil
}

func (c candidate) start() (record.Mark, bool) {
	if c.segment == nil {
		return record.Mark{}, false
	}
	return c.previous, true
}

// end is where the next file says that this one ends, or else its own footer.
func (c candidate) end(next candidate) (record.Mark, bool) {
	if end, known := next.start(); known || !c.hasFooter {
		return end, known
	}
	return c.last, true
}

// Rewrite atomically replaces the broken file. The function gives at least one entry, from an index on.
func (b *Break) Rewrite(fs disk.FS, o Options, entries func(from uint64) ([]*raftpb.Entry, error)) error {
	o, err := o.withDefaults()
	if err != nil {
		return err
	}
	// This log holds the one file, which stays unpublished until its only sync.
	l := &Log{fs: fs, options: o}
	s, err := l.createSegment(header{sequence: b.File, previous: b.after, restarts: b.restarts})
	if err != nil {
		return err
	}
	l.segments = []*segment{s}
	l.writeTo(s)
	if err = b.fill(l, entries); err == nil {
		err = s.file.Sync()
	}
	if err = errors.Join(err, s.file.release()); err != nil {
		return errors.Join(err, fs.Remove(unpublishedName))
	}
	if err := fs.Rename(unpublishedName, s.name()); err != nil {
		return err
	}
	return fs.SyncDir()
}

func (b *Break) fill(l *Log, entries func(from uint64) ([]*raftpb.Entry, error)) error {
	for last := l.Last(); last.Index < b.through.Index; last = l.Last() {
		next, err := entries(last.Index + 1)
		if err != nil {
			return err
		}
		if err := l.append(next[:min(uint64(len(next)), b.through.Index-last.Index)], State{}); err != nil {
			return err
		}
		// Every file but the newest was closed for being full, so less than that was one file.
		if b.unnumbered && l.writer.end >= l.options.SegmentBytes {
			return fmt.Errorf("%s was followed by other files, and cannot be made again: %w", segmentName(b.File), ErrUnknownRange)
		}
	}
	if b.newest {
		return nil
	}
	if last := l.Last(); last.Index != b.through.Index || b.exact && last != b.through {
		return fmt.Errorf("%s ended at %+v, but the entries that were fetched for it end at %+v", segmentName(b.File), b.through, last)
	}
	return l.writeFooter()
}
