package record

// Stored is the data of the batch's entry. It must not be changed.
func (b *Batch) Stored() []byte { return b.data }

// Entry is a raftpb.Entry. The Go client reads batches too, and must not link Raft.
type Entry[T ~int32] interface {
	GetIndex() uint64
	GetType() T
	GetData() []byte
}

// These are raftpb's types of entry, which the log's files store too.
const entryNormal, entryConfChange, entryConfChangeV2 = 0, 1, 2

// Data is a normal Entry that has no place in a log.
type Data []byte

// GetIndex is zero.
func (Data) GetIndex() uint64 { return 0 }

// GetType is Entry's.
func (Data) GetType() int32 { return entryNormal }

// GetData is Entry's.
func (d Data) GetData() []byte { return d }
