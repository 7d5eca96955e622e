package record

import (
	"encoding/binary"
	"fmt"
	"iter"

	"go.etcd.io/raft/v3/raftpb"
)

// The first byte of a normal Raft entry says what it holds, and in which
// version of the format. An entry with no data holds nothing.
//
//	batch:   1 | first position (8, little-endian) | count (4) | records
//	command: 2 | a wire.Command
const (
	kindBatch   = 1
	kindCommand = 2

	// BatchHeaderBytes is the room that SealBatch needs before the records.
	BatchHeaderBytes = 1 + 8 + 4
)

// Batch is the records of one entry, at consecutive positions.
type Batch struct {
	First uint64
	Count uint32
	data  []byte
}

// SealBatch fills in the header at the start of an entry's data.
func SealBatch(data []byte, first uint64, count uint32) {
	data[0] = kindBatch
	binary.LittleEndian.PutUint64(data[1:], first)
	binary.LittleEndian.PutUint32(data[9:], count)
}

// BatchOf returns the records of e, if it holds any.
func BatchOf(e *raftpb.Entry) (Batch, bool) {
	data := e.GetData()
	if e.GetType() != raftpb.EntryNormal || len(data) < BatchHeaderBytes || data[0] != kindBatch {
		return Batch{}, false
	}
	return Batch{
		First: binary.LittleEndian.Uint64(data[1:]),
		Count: binary.LittleEndian.Uint32(data[9:]),
		data:  data[BatchHeaderBytes:],
	}, true
}

// Last is the position of the batch's last record.
func (b Batch) Last() uint64 { return b.First + uint64(b.Count) - 1 }

// All yields each record with its position. The Record is reused between
// turns. The leader parsed these bytes before it proposed them, and they have
// been under a checksum since, so All just stops at any that are malformed.
func (b Batch) All() iter.Seq2[uint64, *Record] {
	return func(yield func(uint64, *Record) bool) {
		var r Record
		var err error
		for position, rest := b.First, b.data; len(rest) > 0; position++ {
			if rest, err = r.Cut(rest); err != nil || !yield(position, &r) {
				return
			}
		}
	}
}

// CommandData wraps an encoded command as an entry's data.
func CommandData(command []byte) []byte { return append([]byte{kindCommand}, command...) }

// CommandOf returns the encoded command of e, if it holds one.
func CommandOf(e *raftpb.Entry) ([]byte, bool) {
	data := e.GetData()
	if e.GetType() != raftpb.EntryNormal || len(data) == 0 || data[0] != kindCommand {
		return nil, false
	}
	return data[1:], true
}

// CheckKind fails for an entry of a kind that this release does not know. Such an
// entry may hold records, so no position after it can be trusted.
func CheckKind(e *raftpb.Entry) error {
	_, isBatch := BatchOf(e)
	if _, isCommand := CommandOf(e); isBatch || isCommand || e.GetType() != raftpb.EntryNormal || len(e.GetData()) == 0 {
		return nil
	}
	return fmt.Errorf("entry %d is of an unknown kind; a newer release may have written it", e.GetIndex())
}

// Mark is a place in the log: an entry, and the last position at or before it.
type Mark struct {
	Index, Term, Position uint64
}
