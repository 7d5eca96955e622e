package archive

import (
	"encoding/binary"
	"hash/crc32"
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// An object of entries begins with a row for each, so that a salvage can find and check one entry without the rest:
//
//	for each entry: term (8), last position (8), offset (4), bytes (4), type (1), checksum (4) | each entry's data
//
// With Ref.RowsTwice the rows follow again, last first.
const rowBytes, summedBytes = 29, 25

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(index uint64, row, data []byte) uint32 {
	return crc32.Update(crc32.Update(uint32(index), castagnoli, row[:summedBytes]), castagnoli, data)
}

// stretch is consecutive entries of the log.
type stretch struct {
	after, through Mark
	entries        []*raftpb.Entry
	ends           []uint64 // the last position at or before each entry
	bytes          int
}

func (s *stretch) add(e *raftpb.Entry) error {
	d, err := record.Describe(e)
	if err != nil {
		return err
	}
	position, err := d.After(s.through.Position)
	if err != nil {
		return err
	}
	s.through = Mark{e.GetIndex(), e.GetTerm(), position}
	s.entries, s.ends, s.bytes = append(s.entries, e), append(s.ends, position), s.bytes+rowBytes+len(e.Data)
	return nil
}

func (s *stretch) encode(rowsTwice bool) [][]byte {
	offset := rowBytes * len(s.entries)
	parts := [][]byte{make([]byte, offset)}
	for i, e := range s.entries {
		row := parts[0][i*rowBytes:]
		binary.LittleEndian.PutUint64(row, e.GetTerm())
		binary.LittleEndian.PutUint64(row[8:], s.ends[i])
		binary.LittleEndian.PutUint32(row[16:], uint32(offset))
		binary.LittleEndian.PutUint32(row[20:], uint32(len(e.Data)))
		row[24] = byte(e.GetType())
		binary.LittleEndian.PutUint32(row[summedBytes:], checksum(e.GetIndex(), row, e.Data))
		parts, offset = append(parts, e.Data), offset+len(e.Data)
	}
	for i := len(s.entries) - 1; rowsTwice && i >= 0; i-- {
		parts = append(parts, parts[0][i*rowBytes:][:rowBytes])
	}
	return parts
}

// intactEntries yields those of ref's entries that pass their checksums, each with its last position. They share data.
func intactEntries(ref Ref, data []byte) iter.Seq2[*raftpb.Entry, uint64] {
	return func(yield func(*raftpb.Entry, uint64) bool) {
		for index, at := ref.After.Index+1, 0; index <= ref.Through.Index && at+rowBytes <= len(data); index, at = index+1, at+rowBytes {
			e, position := entryAt(index, data[at:], data)
			if e == nil && ref.RowsTwice && len(data) == ref.Bytes { // any other end may be a payload, which can pose as a row
				e, position = entryAt(index, data[len(data)-at-rowBytes:], data)
			}
			if e != nil && !yield(e, position) {
				return
			}
		}
	}
}

// entryAt returns nil unless a row and its entry are intact.
func entryAt(index uint64, row, data []byte) (e *raftpb.Entry, position uint64) {
	start := uint64(binary.LittleEndian.Uint32(row[16:]))
	end := start + uint64(binary.LittleEndian.Uint32(row[20:]))
	if start == 0 || end > uint64(len(data)) || checksum(index, row, data[start:end]) != binary.LittleEndian.Uint32(row[summedBytes:]) {
		return nil, 0
	}
	e = &raftpb.Entry{Index: new(index), Term: new(binary.LittleEndian.Uint64(row)), Type: raftpb.EntryType(row[24]).Enum(), Data: data[start:end:end]}
	return e, binary.LittleEndian.Uint64(row[8:])
}

// decodeEntries returns exactly the entries that ref stands for.
func decodeEntries(ref Ref, data []byte) (*stretch, error) {
	s := stretch{after: ref.After, through: ref.After}
	for e := range intactEntries(ref, data) {
		if err := s.add(e); err != nil {
			return nil, err
		}
	}
	if s.through != ref.Through || uint64(len(s.entries)) != ref.Through.Index-ref.After.Index {
		return nil, errMalformed(ref.Object)
	}
	return &s, nil
}
