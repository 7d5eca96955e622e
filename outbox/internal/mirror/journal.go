package mirror

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/weirlog/weir/internal/storage/disk"
)

// A journal is a row of frames, each of which is synced before the next is written:
//
//	"wjf1" number(8) bulkBytes(4) changesBytes(4) bulkChecksum(4) checksum(4) bulk changes
//
// Numbers are big-endian. The checksum covers the rest of the head and the changes. It starts from
// a secret salt, so that nothing in the bulk can pass for a frame.
//
// An empty frame follows each sync, until the next takes its place. So a frame that has
// another behind it was once whole, and only the very last can be an unfinished write.
const (
	magic = "wjf1"
	// HeadBytes is how far into its frame the bulk begins.
	HeadBytes = 28
)

// Frame is one entry of a journal.
type Frame struct {
	Number uint64
	// Bulk is read back in pieces, which their reader checks. Damage to it spares the frame.
	Bulk, Changes []byte
}

func (f *Frame) size() int { return HeadBytes + len(f.Bulk) + len(f.Changes) }

func frameChecksum(salt uint32, head, changes []byte) uint32 {
	return crc32.Update(crc32.Update(salt, castagnoli, head[:HeadBytes-4]), castagnoli, changes)
}

// Journal is open for appending.
type Journal struct {
	files  [2]disk.File
	salt   uint32
	size   int64
	last   uint64 // the number of the last frame
	buffer []byte
}

// CreateJournal makes both files durably.
func CreateJournal(folder disk.FS, name string, salt uint32) (j *Journal, err error) {
	j = &Journal{salt: salt}
	for i, copyName := range Names(name) {
		if j.files[i], err = folder.Create(copyName); err != nil {
			return nil, errors.Join(err, j.Close())
		}
	}
	if err := folder.SyncDir(); err != nil {
		return nil, errors.Join(err, j.Close())
	}
	return j, nil
}

// Size is where the next frame will begin.
func (j *Journal) Size() int64 { return j.size }

// Append writes a frame to both files. It is durable after Sync.
func (j *Journal) Append(f Frame) error {
	err := j.write(f)
	j.size, j.last = j.size+int64(f.size()), f.Number
	return err
}

func (j *Journal) write(f Frame) error {
	b := binary.BigEndian.AppendUint64(append(j.buffer[:0], magic...), f.Number)
	b = binary.BigEndian.AppendUint32(b, uint32(len(f.Bulk)))
	b = binary.BigEndian.AppendUint32(b, uint32(len(f.Changes)))
	b = binary.BigEndian.AppendUint32(b, crc32.Checksum(f.Bulk, castagnoli))
	b = binary.BigEndian.AppendUint32(b, frameChecksum(j.salt, b, f.Changes))
	j.buffer = append(append(b, f.Bulk...), f.Changes...)
	for _, file := range j.files {
		if _, err := file.WriteAt(j.buffer, j.size); err != nil {
			return err
		}
	}
	return nil
}

// Sync syncs both files at once, so that it takes about as long as for one.
func (j *Journal) Sync() error {
	second := make(chan error, 1)
	go func() { second <- j.files[1].Sync() }()
	if err := errors.Join(j.files[0].Sync(), <-second); err != nil {
		return err
	}
	return j.write(Frame{Number: j.last + 1})
}

// Close does not sync.
func (j *Journal) Close() (err error) {
	for _, file := range j.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// soundness is how much of a frame a copy holds.
type soundness int

const (
	none soundness = iota
	changesOnly
	whole
)

// frameAt takes no frame that is numbered at or below after. That is what a deleted journal has left in a sector.
func frameAt(data []byte, offset int, salt uint32, after uint64) (Frame, soundness) {
	if offset+HeadBytes > len(data) || string(data[offset:offset+len(magic)]) != magic {
		return Frame{}, none
	}
	head, rest := data[offset:], data[offset+HeadBytes:]
	bulk, changes := uint64(binary.BigEndian.Uint32(head[12:])), uint64(binary.BigEndian.Uint32(head[16:]))
	if bulk+changes > uint64(len(rest)) {
		return Frame{}, none
	}
	f := Frame{Number: binary.BigEndian.Uint64(head[4:]), Bulk: rest[:bulk], Changes: rest[bulk : bulk+changes]}
	switch {
	case f.Number <= after, frameChecksum(salt, head, f.Changes) != binary.BigEndian.Uint32(head[24:]):
		return Frame{}, none
	case crc32.Checksum(f.Bulk, castagnoli) != binary.BigEndian.Uint32(head[20:]):
		return f, changesOnly
	}
	return f, whole
}

// found is the better of two copies of a frame.
type found struct {
	Frame
	soundness
	offset, copy int
	differs      bool // from the other copy
}

func findFrames(copies [2][]byte, salt uint32, after uint64) (frames []found) {
	for offset := 0; offset < max(len(copies[0]), len(copies[1])); {
		a, inA := frameAt(copies[0], offset, salt, after)
		b, inB := frameAt(copies[1], offset, salt, after)
		order := cmp.Or(cmp.Compare(inA, inB), cmp.Compare(a.size(), b.size()))
		best := found{a, inA, offset, 0, order != 0}
		if order < 0 {
			best = found{b, inB, offset, 1, true}
		}
		if best.soundness == none {
			offset++
			continue
		}
		if frames, offset = append(frames, best), offset+best.size(); len(best.Changes) > 0 {
			after = best.Number
		}
	}
	if last := len(frames) - 1; last >= 0 && frames[last].soundness != whole {
		return frames[:last]
	}
	return frames
}

// accountsFor reports that no synced frame can lie only in the sectors that could not be read.
func accountsFor(frames []found, copies [2][]byte, unreadable [2]bool) bool {
	if !unreadable[0] && !unreadable[1] {
		return true
	}
	end, closed := 0, false
	for _, f := range frames {
		if f.offset != end || f.soundness != whole {
			return false
		}
		end, closed = end+f.size(), len(f.Changes) == 0
	}
	// Each copy has every synced frame, unless it has been cut short.
	return closed || !unreadable[0] && len(copies[0]) >= len(copies[1]) || !unreadable[1] && len(copies[1]) >= len(copies[0])
}

// Recover returns every frame past a number that either copy holds, and leaves them durable in both. It names
// the copies that it found damaged. A frame that both lack shows as a gap in the numbers.
func Recover(folder disk.FS, name string, salt uint32, after uint64) (frames []Frame, damaged []string, err error) {
	names, copies := Names(name), [2][]byte{}
	var unreadable [2]bool
	for i := range copies {
		if copies[i], unreadable[i], err = readOne(folder, names[i]); err != nil {
			return nil, nil, err
		}
	}
	all := findFrames(copies, salt, after)
	if !accountsFor(all, copies, unreadable) {
		return nil, nil, fmt.Errorf("%s: %w", name, ErrUnreadable)
	}
	if len(all) == 0 {
		return nil, nil, nil
	}
	last := all[len(all)-1]
	bytesOf := func(f found) []byte { return copies[f.copy][f.offset:][:f.size()] }
	for i, copyName := range names {
		switch lacks := slices.IndexFunc(all, func(f found) bool { return f.differs && f.copy != i }); {
		case lacks < 0:
			err = writeAgain(folder, copyName, bytesOf(last), int64(last.offset))
		case lacks < len(all)-1:
			damaged = append(damaged, copyName)
			fallthrough
		default:
			image := make([]byte, last.offset+last.size())
			for _, f := range all {
				copy(image[f.offset:], bytesOf(f))
			}
			err = Replace(folder, copyName, image)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	for _, f := range all {
		frames = append(frames, f.Frame)
	}
	return frames, damaged, nil
}

// Replace durably puts a single plain file in the place of another.
func Replace(folder disk.FS, name string, data []byte) error {
	if err := WriteOne(folder, name+disk.TempSuffix, data); err != nil {
		return err
	}
	if err := folder.Rename(name+disk.TempSuffix, name); err != nil {
		return err
	}
	return folder.SyncDir()
}

// writeAgain is for the last frame, whose sync may have failed. Linux then shows
// the bytes, but no later sync stores them.
func writeAgain(folder disk.FS, name string, data []byte, offset int64) error {
	return disk.WithFile(folder, name, func(file disk.File, _ int64) error {
		if _, err := file.WriteAt(data, offset); err != nil {
			return err
		}
		return file.Sync()
	})
}
