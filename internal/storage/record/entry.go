package record

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// The first byte of a normal Raft entry says what it holds, and in which format.
// An entry with no data holds nothing. Fixed-width numbers are little-endian.
//
//	batch in rows: 1 | first position (8) | count (4) | records
//	command:       2 | a wire.Command
//	packed batch:  3 | first position (8) | count (4) | the rest, in packed.go
const (
	tagRows    = 1
	tagCommand = 2
	tagPacked  = 3

	firstAt, countAt = 1, firstAt + 8

	// RowsHeaderBytes is the room that PutRowsHeader needs before the records.
	RowsHeaderBytes = countAt + 4
)

// ErrUnknownKind reports an entry that may hold anything, records included.
var ErrUnknownKind = errors.New("it is of an unknown kind; a newer release may have written it")

// Kind is what an entry holds.
type Kind uint8

// The kinds of entry.
const (
	KindEmpty Kind = iota
	KindBatch
	KindCommand
	KindConfChange
)

// Description is what an entry says of itself in its first few bytes.
type Description struct {
	Index uint64
	Kind  Kind
	// A batch holds Count records, at consecutive positions from First.
	First uint64
	Count uint32
	Date  Date
	// Level is the least at which a log may hold a batch in this format.
	Level Level
	// RecordBytes is the sum of its records' sizes, which is what credit, shares and
	// the bound count. StoredBytes is what the entry takes on a disk or a link.
	RecordBytes, StoredBytes int
}

// Describe reads the header of an entry, and none of its records.
func Describe[T ~int32](e Entry[T]) (Description, error) {
	d, err := describe(e)
	d.Index = e.GetIndex()
	return d, d.explain(err)
}

func describe[T ~int32](e Entry[T]) (Description, error) {
	data := e.GetData()
	d := Description{StoredBytes: len(data)}
	switch kind := e.GetType(); {
	case kind == entryConfChange || kind == entryConfChangeV2:
		d.Kind = KindConfChange
	case kind != entryNormal:
		return Description{}, ErrUnknownKind
	case len(data) == 0:
	case data[0] == tagCommand:
		d.Kind = KindCommand
	case data[0] == tagRows:
		return describeRows(data)
	case data[0] == tagPacked:
		return describePacked(data)
	default:
		return Description{}, ErrUnknownKind
	}
	return d, nil
}

func describeRows(data []byte) (Description, error) {
	if len(data) < RowsHeaderBytes {
		return Description{}, ErrMalformed
	}
	return Description{
		Kind: KindBatch, Level: Level1, First: binary.LittleEndian.Uint64(data[firstAt:]), Count: binary.LittleEndian.Uint32(data[countAt:]),
		RecordBytes: len(data) - RowsHeaderBytes, StoredBytes: len(data),
	}, nil
}

func (d *Description) explain(err error) error {
	if err != nil {
		return fmt.Errorf("entry %d: %w", d.Index, err)
	}
	return nil
}

// Last is the position of a batch's last record.
func (d *Description) Last() uint64 { return d.First + uint64(d.Count) - 1 }

// After returns the log's last position once the entry has followed a position.
// It fails if that would leave a gap, or give a position twice.
func (d *Description) After(position uint64) (uint64, error) {
	if d.Kind == KindBatch && d.First != position+1 {
		return 0, fmt.Errorf("entry %d starts at position %d, where %d was due", d.Index, d.First, position+1)
	}
	return position + uint64(d.Count), nil
}

// PutRowsHeader fills in the header at the start of an entry's data.
func PutRowsHeader(data []byte, first uint64, count uint32) {
	data[0] = tagRows
	binary.LittleEndian.PutUint64(data[firstAt:], first)
	binary.LittleEndian.PutUint32(data[countAt:], count)
}

// CommandData wraps an encoded command as an entry's data.
func CommandData(command []byte) []byte { return append([]byte{tagCommand}, command...) }

// CommandOf returns the encoded command of e, if it holds one.
func CommandOf[T ~int32](e Entry[T]) ([]byte, bool) {
	if d, err := describe(e); err != nil || d.Kind != KindCommand {
		return nil, false
	}
	return e.GetData()[1:], true
}

// Mark is a place in the log: an entry, and the last position at or before it.
type Mark struct {
	Index, Term, Position uint64
}
