package logstore

import (
	"fmt"
	"slices"

	"github.com/weirlog/weir/internal/storage/disk"
)

// A block that the disk cannot read is taken for zeros. Those fail the checksums
// of whatever was there, so a bad sector is damage like any other.
const (
	// blockBytes is the unit in which file systems read and write.
	blockBytes = 4096
	// maxBadBlocks bounds the time for one read, since a drive may try for many
	// seconds at each. More than that are a failing disk rather than bad sectors.
	maxBadBlocks = 16
)

func blockOf(offset int64) int64 { return offset - offset%blockBytes }

// readAround is readAt with zeros for the bad blocks, whose offsets it returns.
// If it gives up, it returns what lies before that place too.
func readAround(f disk.File, offset, size int64) (p []byte, bad []int64, err error) {
	if p, err = readAt(f, offset, size); !disk.IsUnreadable(err) {
		return p, nil, err
	}
	for at, end := offset, offset+size; at < end; {
		length := min(blockOf(at)+blockBytes, end) - at
		part, err := readAt(f, at, length)
		if disk.IsUnreadable(err) && len(bad) < maxBadBlocks {
			part, bad = make([]byte, length), append(bad, blockOf(at))
		} else if err != nil || len(part) == 0 {
			return p, bad, err
		}
		p, at = append(p, part...), at+int64(len(part))
	}
	return p, bad, nil
}

// readSegment reads a whole file around its bad blocks. A validator may give up
// its vote over what it finds there. So a file that is mostly unreadable, as when
// part of the storage is out of reach, is an error instead.
func readSegment(f disk.File, size int64) (data []byte, bad []int64, err error) {
	size = min(size, maxFrameOffset)
	if data, bad, err = readAround(f, 0, size); err == nil && int64(len(bad))*blockBytes >= size {
		data, err = readAt(f, 0, size)
		bad = nil
	}
	if disk.IsUnreadable(err) {
		err = fmt.Errorf("too much is unreadable; if that lasts, start the validator on a new disk: %w", err)
	}
	return data, bad, err
}

// readAround reads into the stretch's buffer, unless a block is bad.
func (s *stretch) readAround(offset, size int64) (p []byte, bad []int64, err error) {
	if p, err = readInto(s.buffer, s.file, offset, size); !disk.IsUnreadable(err) {
		return p, nil, err
	}
	return readAround(s.file, offset, size)
}

// readEnds returns the start of the stretch's one frame, which holds its header,
// and the bad blocks among those that it starts and ends in.
func (s *stretch) readEnds() (start []byte, bad []int64, err error) {
	start, bad, err = s.readAround(s.offset(), min(s.bytes(), blockBytes))
	if err != nil {
		return nil, nil, err
	}
	_, badEnd, err := s.readAround(s.offset()+s.bytes()-1, 1)
	return start, append(bad, badEnd...), err
}

// widen returns p, the stretch's bytes, with zeros out to the edges of any bad
// block that it starts or ends in. A write to part of a block has to read the rest,
// while a write to all of it lets the drive replace the sector.
func (s *stretch) widen(p []byte, bad []int64) (wide []byte, from int64) {
	from, to := s.offset(), s.offset()+s.bytes()
	if first := blockOf(from); slices.Contains(bad, first) {
		from = first
	}
	if last := blockOf(to - 1); slices.Contains(bad, last) {
		to = last + blockBytes
	}
	wide = make([]byte, to-from)
	if from == 0 {
		h := *s.header // encode changes it
		copy(wide, h.encode())
	}
	copy(wide[s.offset()-from:], p)
	return wide, from
}
