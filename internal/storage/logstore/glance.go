package logstore

import (
	"encoding/binary"
	"io"
)

// maxFrameHeaderBytes is the fixed part and five uvarints.
const maxFrameHeaderBytes = frameFixedBytes + 5*binary.MaxVarintLen64

// Glance lets look read parts of the data of the entry that holds a position, and
// returns its verdict, or false if the entry cannot be reached. The bytes are not
// checked: it is for a caller that knows which bytes it hopes to find.
func (l *Log) Glance(position uint64, look func(data *io.SectionReader) bool) bool {
	index, err := l.IndexOf(position)
	if err != nil {
		return false
	}
	run, err := l.stretchFrom(index, index+1, 0)
	if err != nil {
		return false
	}
	defer func() { _ = run.file.release() }() // it was only read

	var header [maxFrameHeaderBytes]byte
	n, _ := run.file.ReadAt(header[:], run.offset()) // one that is cut short does not parse
	f, ok := parseFrame(header[:n], run.seed, run.offset())
	if !ok || !f.kind.isEntry() || f.mark.Index != index {
		return false
	}
	length, _ := binary.Uvarint(header[frameFixedBytes:])
	return look(io.NewSectionReader(run.file, f.end-int64(length), int64(length)))
}
