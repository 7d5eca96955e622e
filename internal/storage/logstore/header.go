package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// A segment starts with two copies of its header, since no peer could supply one:
//
//	"weir-log" | version (4) | flags (4) | sequence (8) | salt (8) | born (8) | created (8)
//	| previous entry: index (8), term (8), position (8) | CRC (4)
//
// Every later version must keep the magic, the version and the CRC where they are. One
// that adds a kind of frame must raise the version, or the frame passes for a torn tail.
const (
	headerMagic   = "weir-log"
	formatVersion = 1
	headerBytes   = 76
	framesOffset  = 2 * headerBytes
	// stateHeaderBytes is the most that a state frame takes before its data.
	stateHeaderBytes = frameFixedBytes + 5*binary.MaxVarintLen64

	flagRestarts = 1
)

// errUnreadable reports a part of a segment that is missing, fails its checksum
// or lies in a bad block, as opposed to a failure of the whole disk.
var errUnreadable = errors.New("unreadable")

type header struct {
	sequence uint64
	salt     uint64
	// born is the file's own birth time, and created the time by Options.Now,
	// in nanoseconds since 1970.
	born, created int64
	// previous is the log's last entry when the segment was made.
	previous record.Mark
	// restarts means that Reset made the segment, and all earlier ones are void.
	restarts bool

	seed seed // the header's CRC
}

func (h *header) name() string { return segmentName(h.sequence) }

// encode returns both copies, and sets the seed.
func (h *header) encode() []byte {
	var flags uint32
	if h.restarts {
		flags = flagRestarts
	}
	p := binary.LittleEndian.AppendUint32([]byte(headerMagic), formatVersion)
	p = binary.LittleEndian.AppendUint32(p, flags)
	for _, n := range []uint64{
		h.sequence, h.salt, uint64(h.born), uint64(h.created),
		h.previous.Index, h.previous.Term, h.previous.Position,
	} {
		p = binary.LittleEndian.AppendUint64(p, n)
	}
	h.seed = seed(crc32.Checksum(p, castagnoli))
	return slices.Repeat(binary.LittleEndian.AppendUint32(p, uint32(h.seed)), 2)
}

// anySequence stands for a file whose name no longer gives its number. Segments count from 1.
const anySequence = 0

// readHeader reads the header of the segment that is named for sequence.
func readHeader(f disk.File, size int64, sequence uint64) (header, error) {
	copies, err := readAt(f, 0, framesOffset)
	if disk.IsUnreadable(err) {
		copies, _, err = readSegment(f, size)
		copies = copies[:min(len(copies), framesOffset)]
	}
	if err != nil {
		return header{}, err
	}
	for p := range slices.Chunk(copies, headerBytes) {
		if len(p) < headerBytes || !bytes.HasPrefix(p, []byte(headerMagic)) {
			continue
		}
		sum := binary.LittleEndian.Uint32(p[headerBytes-4:])
		if sum != crc32.Checksum(p[:headerBytes-4], castagnoli) {
			continue
		}
		if version := binary.LittleEndian.Uint32(p[8:]); version > formatVersion {
			return header{}, fmt.Errorf("%s has version %d: %w", segmentName(sequence), version, ErrNewerFormat)
		}
		flags := binary.LittleEndian.Uint32(p[12:])
		if flags&^flagRestarts != 0 {
			return header{}, fmt.Errorf("%s has the flags %#x: %w", segmentName(sequence), flags, ErrNewerFormat)
		}
		number := func(i int) uint64 { return binary.LittleEndian.Uint64(p[16+8*i:]) }
		if number(0) == sequence || sequence == anySequence {
			return header{
				sequence: number(0), salt: number(1), born: int64(number(2)), created: int64(number(3)),
				previous: record.Mark{Index: number(4), Term: number(5), Position: number(6)},
				restarts: flags&flagRestarts != 0,
				seed:     seed(sum),
			}, nil
		}
	}
	return header{}, errUnreadable
}

// readOpeningCommit returns the Commit of the state that follows the header, or zero if that is damaged.
func readOpeningCommit(f disk.File, size int64, s seed) (uint64, error) {
	p, _, err := readAround(f, framesOffset, min(stateHeaderBytes, max(size-framesOffset, 0)))
	if opening, ok := parseFrame(p, s, framesOffset); ok {
		return opening.state.Commit, err
	}
	return 0, err
}

// birthOf is f's birth time as a header records it: 0 if there is none.
func birthOf(f disk.File) (int64, error) {
	born, err := f.Born()
	if err != nil || born.IsZero() {
		return 0, err
	}
	return born.UnixNano(), nil
}

func (h *header) createdAt() time.Time { return time.Unix(0, h.created) }

// readAt reads size bytes into a new buffer, or as many as the file has.
func readAt(f disk.File, offset, size int64) ([]byte, error) {
	return readInto(nil, f, offset, size)
}

func readInto(p []byte, f disk.File, offset, size int64) ([]byte, error) {
	if int64(len(p)) < size {
		p = make([]byte, size)
	}
	p = p[:size]
	n, err := f.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return p[:n], nil
}
