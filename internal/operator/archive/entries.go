package archive

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// An object of entries begins with a table, so that one entry can be found without the rest:
//
//	count (4) | for each entry: term (8), last position (8), bytes (4), type (1) | each entry's data
const countBytes, rowBytes = 4, 21

// stretch is consecutive entries of the log.
type stretch struct {
	after, through Mark
	rows           []byte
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
	s.rows = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(s.rows, e.GetTerm()), position)
	s.rows = append(binary.LittleEndian.AppendUint32(s.rows, uint32(len(e.Data))), byte(e.GetType()))
	s.entries, s.ends, s.bytes = append(s.entries, e), append(s.ends, position), s.bytes+rowBytes+len(e.Data)
	return nil
}

func (s *stretch) encode() (parts [][]byte) {
	parts = append(parts, binary.LittleEndian.AppendUint32(nil, uint32(len(s.entries))), s.rows)
	for _, e := range s.entries {
		parts = append(parts, e.Data)
	}
	return parts
}

// decodeEntries returns exactly the entries that ref stands for. They share data.
func decodeEntries(ref Ref, data []byte) (*stretch, error) {
	if len(data) < countBytes {
		return nil, errMalformed(ref.Object)
	}
	end := countBytes + rowBytes*uint64(binary.LittleEndian.Uint32(data))
	if end > uint64(len(data)) {
		return nil, errMalformed(ref.Object)
	}
	s := stretch{through: ref.After}
	for rows, data := data[countBytes:end], data[end:]; len(rows) > 0 && s.through.Index < ref.Through.Index; rows = rows[rowBytes:] {
		size := binary.LittleEndian.Uint32(rows[16:])
		if uint64(size) > uint64(len(data)) {
			return nil, errMalformed(ref.Object)
		}
		e := &raftpb.Entry{Index: new(s.through.Index + 1), Term: new(binary.LittleEndian.Uint64(rows)), Type: raftpb.EntryType(rows[20]).Enum(), Data: data[:size:size]}
		if err := s.add(e); err != nil {
			return nil, err
		}
		data = data[size:]
	}
	if s.through != ref.Through {
		return nil, errMalformed(ref.Object)
	}
	return &s, nil
}
