package logstore

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// A frame is a header and data, each with its own checksum, so that an entry
// whose data is damaged is still known by its index and term:
//
//	header CRC (4) | data CRC (4) | synced (4) | kind (1) | uvarints | data
//
// The uvarints are the data's length and then, in a state frame, term, vote,
// commit and counter; in the others, index, term and position.
const frameFixedBytes = 13

type frameKind byte

const (
	// The kinds of entry are in the order of raftpb.EntryType.
	kindEntry frameKind = iota + 0xf8
	kindConfChange
	kindConfChangeV2
	// kindCut drops the entries after its mark.
	kindCut
	// kindState ends an Append, and so does kindStateLocal, whose data is State.Local.
	kindState
	kindStateLocal
)

func (k frameKind) isKnown() bool { return kindEntry <= k && k <= kindStateLocal }
func (k frameKind) isEntry() bool { return kindEntry <= k && k <= kindConfChangeV2 }
func (k frameKind) isState() bool { return k == kindState || k == kindStateLocal }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// seed starts every checksum in one segment. It derives from the salt.
type seed uint32

// sum is the checksum of bytes that belong at offset, and nowhere else.
func (s seed) sum(offset int64, p []byte) uint32 {
	return crc32.Update(uint32(s)^uint32(offset), castagnoli, p)
}

type frame struct {
	kind frameKind
	// synced is how much of the file was durable when the frame was written.
	synced int64
	mark   record.Mark // unless it is a state frame
	state  State       // of a state frame, without Local
	data   []byte
	// padding is how many needless bytes encode adds to the uvarint of the length.
	padding int

	// encode and parseFrame set the rest.
	offset, end int64
	dataSum     uint32
}

func entryFrame(e *raftpb.Entry, position uint64) frame {
	return frame{
		kind: kindEntry + frameKind(e.GetType()),
		mark: record.Mark{Index: e.GetIndex(), Term: e.GetTerm(), Position: position},
		data: e.GetData(),
	}
}

func stateFrame(s State) frame {
	f := frame{kind: kindState, state: s, data: s.Local}
	if s.Local != nil {
		f.kind, f.state.Local = kindStateLocal, nil
	}
	return f
}

// numbers returns the uvarints of the header that follow the length.
func (f *frame) numbers() (fields [4]*uint64, count int) {
	if f.kind.isState() {
		return [4]*uint64{&f.state.Term, &f.state.Vote, &f.state.Commit, &f.state.Counter}, 4
	}
	return [4]*uint64{&f.mark.Index, &f.mark.Term, &f.mark.Position}, 3
}

// encode appends the frame as it is to be stored at offset.
func (f *frame) encode(dst []byte, s seed, offset int64) []byte {
	start := len(dst)
	f.offset, f.dataSum = offset, s.sum(offset, f.data)
	dst = append(dst, 0, 0, 0, 0)
	dst = binary.LittleEndian.AppendUint32(dst, f.dataSum)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(f.synced))
	dst = append(dst, byte(f.kind))
	dst = binary.AppendUvarint(dst, uint64(len(f.data)))
	for range min(f.padding, binary.MaxVarintLen64-(len(dst)-start-frameFixedBytes)) {
		dst[len(dst)-1] |= 0x80
		dst = append(dst, 0)
	}
	fields, count := f.numbers()
	for _, field := range fields[:count] {
		dst = binary.AppendUvarint(dst, *field)
	}
	binary.LittleEndian.PutUint32(dst[start:], s.sum(offset, dst[start+4:]))
	dst = append(dst, f.data...)
	f.end = offset + int64(len(dst)-start)
	return dst
}

// parseFrame reads the frame at the start of p, which is at offset in its file.
// It reports whether the header is good. The data may be bad or short: see intact.
func parseFrame(p []byte, s seed, offset int64) (f frame, ok bool) {
	if len(p) < frameFixedBytes || !frameKind(p[12]).isKnown() {
		return f, false
	}
	f.kind = frameKind(p[12])
	r := numberReader{rest: p[frameFixedBytes:]}
	length := r.next()
	fields, count := f.numbers()
	for _, field := range fields[:count] {
		*field = r.next()
	}
	headerBytes := len(p) - len(r.rest)
	if r.failed || length > maxFrameOffset || s.sum(offset, p[4:headerBytes]) != binary.LittleEndian.Uint32(p) {
		return f, false
	}
	f.dataSum = binary.LittleEndian.Uint32(p[4:])
	f.synced = int64(binary.LittleEndian.Uint32(p[8:]))
	f.offset, f.end = offset, offset+int64(headerBytes)+int64(length)
	if length <= uint64(len(r.rest)) {
		f.data = r.rest[:length:length]
	}
	return f, f.synced <= offset
}

// intact reports whether a parsed frame's data is all there and unchanged.
func (f *frame) intact(s seed) bool {
	return f.data != nil && s.sum(f.offset, f.data) == f.dataSum
}

// numberReader reads uvarints. After a bad one it gives zeros.
type numberReader struct {
	rest   []byte
	failed bool
}

func (r *numberReader) next() uint64 {
	value, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.rest, r.failed = nil, true
		return 0
	}
	r.rest = r.rest[n:]
	return value
}

func (r *numberReader) mark() record.Mark {
	return record.Mark{Index: r.next(), Term: r.next(), Position: r.next()}
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func appendMark(dst []byte, m record.Mark) []byte {
	return appendNumbers(dst, m.Index, m.Term, m.Position)
}
