package logstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/weirlog/weir/internal/storage/disk"
)

// Open needs more than the entries: each segment's header, the footers of the closed ones, and
// every frame of the last. A flaw in those would cost the vote. No peer has a copy, but
// a running log has all of it in memory. So Scrub looks for flaws, and MendFlaw mends them.

// Flawed reports whether Scrub has found work for MendFlaw.
func (l *Log) Flawed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.flawed != 0
}

// noteFlaw keeps one at a time. The next pass finds any other again.
func (l *Log) noteFlaw(sequence uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flawed = cmp.Or(l.flawed, sequence)
}

// heldSegment is a segment as it was at one moment, with a hold on its file.
type heldSegment struct {
	header
	contents
	file   *sharedFile
	size   int64
	active bool
	// cutLater means that a later segment has replaced some entries, which its footer must list too.
	cutLater bool
}

// hold fails with ErrTrimmed for a segment that has left the log.
func (l *Log) hold(sequence uint64) (held heldSegment, err error) {
	find := func() (*segment, error) {
		if first := l.segments[0].sequence; sequence >= first && sequence <= l.active().sequence {
			return l.segments[sequence-first], nil
		}
		return nil, ErrTrimmed
	}
	err = l.withSegment(find, func(s *segment) {
		held = heldSegment{s.header, s.contents, s.file.hold(), s.bytes, s == l.active(), s.last != s.final}
	})
	return held, err
}

// checkSegmentsAfter checks the segments whose entries, if they have any, follow an index.
func (l *Log) checkSegmentsAfter(index uint64) error {
	if errors.Is(l.writable(), ErrReadOnly) {
		return nil // nothing could be mended
	}
	l.mu.Lock()
	var sequences []uint64
	first, _ := slices.BinarySearchFunc(l.segments, index, func(s *segment, index uint64) int { return cmp.Compare(s.before.Index, index) })
	for _, s := range l.segments[first:] {
		if s.before.Index != index {
			break
		}
		sequences = append(sequences, s.sequence)
	}
	l.mu.Unlock()
	for _, sequence := range sequences {
		if err := l.checkSegment(sequence); err != nil && !errors.Is(err, ErrTrimmed) {
			return err
		}
	}
	return nil
}

func (l *Log) checkSegment(sequence uint64) error {
	s, err := l.hold(sequence)
	if err != nil {
		return err
	}
	s.file.DropStalePages(0, framesOffset)
	s.file.DropStalePages(s.entriesEnd(), s.size-s.entriesEnd())
	good, err := s.headerIsGood()
	if good && s.active {
		good, err = s.framesAreGood(s.entriesEnd(), s.size)
	} else if good {
		good, err = s.footerIsGood()
	}
	if err == nil && !good {
		l.noteFlaw(sequence)
	}
	return errors.Join(err, s.file.release())
}

// checkGaps checks the frames before each entry of a stretch of the last segment, back to an offset.
func (l *Log) checkGaps(run *stretch, from int64) error {
	s := heldSegment{header: *run.header, file: run.file}
	good, err := s.framesAreGood(from, run.offset()+run.bytes())
	if err == nil && !good {
		l.noteFlaw(run.sequence)
	}
	return err
}

func (s *heldSegment) entriesEnd() int64 {
	if len(s.slots) == 0 {
		return framesOffset
	}
	return s.slots[len(s.slots)-1].end()
}

func (s *heldSegment) headerIsGood() (bool, error) {
	stored, _, err := readAround(s.file, 0, framesOffset)
	return err == nil && bytes.Equal(stored, s.encode()), err
}

func (s *heldSegment) footerIsGood() (bool, error) {
	footer, err := readSummary(s.file, s.size, s.seed)
	if err == nil {
		err = footer.readIndex(s.file, s.seed)
	}
	if errors.Is(err, errUnreadable) {
		return false, nil
	}
	return err == nil, err
}

// framesAreGood reports whether Open could pass from one offset to another. It could pass an entry's bad data, which is damage.
func (s *heldSegment) framesAreGood(from, to int64) (bool, error) {
	data, _, err := readAround(s.file, from, to-from)
	if err != nil && !disk.IsUnreadable(err) {
		return false, err
	}
	for at := from; at < to; {
		f, ok := parseFrame(data[min(at-from, int64(len(data))):], s.seed, at)
		if !ok || !f.kind.isEntry() && !f.intact(s.seed) {
			footer, err := readSummary(s.file, to, s.seed) // a full segment has one before its successor begins
			return err == nil && footer.indexOffset == at, nil
		}
		at = f.end
	}
	return true, nil
}

// MendFlaw durably mends the segment in which Scrub has found a flaw. It closes the last one,
// whose frames Open then no longer needs. It waits for the writer, as Repair does.
func (l *Log) MendFlaw() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	sequence, failure := l.flawed, l.failure
	l.flawed = 0
	l.mu.Unlock()
	if failure != nil || sequence == 0 {
		return failure
	}
	if sequence == l.writer.segment.sequence {
		if err := l.rotate(); err != nil {
			return err
		}
	}
	if err := l.mendClosed(sequence); err != nil {
		return fmt.Errorf("mend %s: %w", segmentName(sequence), err)
	}
	l.mends.Add(1)
	return nil
}

// Mends counts the damage that went with no Repair: the flaws, and what Open cut off or set aside.
func (l *Log) Mends() uint64 { return l.mends.Load() }

// mendClosed gives a closed segment a new header and footer if it needs them, and syncs it.
func (l *Log) mendClosed(sequence uint64) error {
	s, err := l.hold(sequence)
	if errors.Is(err, ErrTrimmed) {
		return nil
	} else if err != nil {
		return err
	}
	size := s.size
	if err = s.mendHeader(); err == nil {
		err = s.mendFooter()
	}
	err = errors.Join(err, l.mustHold(s.file.Sync()))
	l.mu.Lock()
	if first := l.segments[0].sequence; sequence >= first && s.size != size {
		l.setBytes(l.segments[sequence-first], s.size)
	}
	l.mu.Unlock()
	return errors.Join(err, s.file.release())
}

func (s *heldSegment) mendHeader() error {
	if good, err := s.headerIsGood(); good || err != nil {
		return err
	}
	if writable, err := s.clearBlockAt(0); !writable {
		return err
	}
	_, err := s.file.WriteAt(s.encode(), 0)
	return err
}

// mendFooter appends a new footer. No scan could make it if the damage took state frames too.
func (s *heldSegment) mendFooter() (err error) {
	if s.size, err = s.file.Size(); err != nil { // a repair's zeros may have gone past the end
		return err
	}
	if good, err := s.footerIsGood(); good || err != nil || s.cutLater {
		return err
	}
	if writable, err := s.clearBlockAt(s.size - 1); !writable {
		return err
	}
	footer := encodeFooter(&s.contents, s.seed, s.size)
	if _, err = s.file.WriteAt(footer, s.size); err == nil {
		s.size += int64(len(footer))
	}
	return err
}

// clearBlockAt writes zeros over a bad block, since no part of one can be written. It leaves
// one that holds an entry to Repair, which has a peer's copy in hand.
func (s *heldSegment) clearBlockAt(offset int64) (writable bool, err error) {
	block := blockOf(offset)
	if _, bad, err := readAround(s.file, offset, 1); err != nil || len(bad) == 0 {
		return err == nil, err
	}
	if slices.ContainsFunc(s.slots, func(at slot) bool { return int64(at.offset) < block+blockBytes && block < at.end() }) {
		return false, nil
	}
	if _, err = s.file.WriteAt(make([]byte, blockBytes), block); err == nil {
		s.size = max(s.size, block+blockBytes)
	}
	return err == nil, err
}
