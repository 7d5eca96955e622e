package check

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/api"
)

// ChunkRecords is how many positions share one digest. Chunk n holds the
// positions from n*ChunkRecords, so all who read a log cut it alike.
const ChunkRecords = 1024

// Chunk sums up the records at First to Last, which lie in one chunk.
type Chunk struct {
	First  uint64 `json:"first"`
	Last   uint64 `json:"last"`
	Digest uint64 `json:"digest"`
}

func (c *Chunk) add(position, digest uint64) {
	if c.First == 0 {
		c.First = position
	}
	c.Last = position
	c.Digest += digestAt(position, digest) // a sum lets chunks be joined
}

// digestAt ties a record to its position.
func digestAt(position, digest uint64) uint64 {
	high, low := bits.Mul64(digest, position*0x9e3779b97f4a7c15|1)
	return high ^ low
}

// JoinChunks returns fewer chunks for the same records, each within a stretch of so many
// positions. That must be a multiple of the stretch that they have now.
func JoinChunks(chunks []Chunk, positions uint64) (joined []Chunk) {
	for _, c := range chunks {
		if n := len(joined) - 1; n >= 0 && joined[n].Last+1 == c.First && c.First%positions != 0 {
			joined[n].Last, joined[n].Digest = c.Last, joined[n].Digest+c.Digest
		} else {
			joined = append(joined, c)
		}
	}
	return joined
}

// Contradicts reports whether two chunks cover the same positions with other records.
func (c Chunk) Contradicts(other Chunk) bool {
	return c.First == other.First && c.Last == other.Last && c.Digest != other.Digest
}

type span struct{ first, end uint64 }

// Log is the one log that every reader must see. The first reader to reach a
// position settles what it holds, and the others are compared with that, a
// chunk at a time. It is safe for concurrent use.
type Log struct {
	ledger          *Ledger
	first           uint64
	shared, onlyIDs bool
	verify          func([]api.Record) error
	next            atomic.Uint64 // the first position that nobody has read

	mu     sync.Mutex
	chunks []Chunk // from the one that holds first
	unread []span  // trimmed before anyone read them
}

// NewLog checks the positions from first. In a shared log, records of gateways
// that the ledger does not know are someone else's and no violation.
func NewLog(ledger *Ledger, first uint64, shared bool) *Log {
	l := &Log{ledger: ledger, first: first, shared: shared}
	l.next.Store(first)
	return l
}

// OnlyIDs says that readers get no payloads or signatures. Call it before any starts.
func (l *Log) OnlyIDs() { l.onlyIDs = true }

// Next returns the first position that nobody has read.
func (l *Log) Next() uint64 { return l.next.Load() }

// Chunks returns the digests of what has been read.
func (l *Log) Chunks() []Chunk {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.chunks), func(c Chunk) bool { return c.First == 0 })
}

// Unread counts the records that were trimmed before anyone read them.
func (l *Log) Unread() (count uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.unread {
		count += s.end - s.first
	}
	return count
}

// Finish reports lost writes and stray records. Call it once every attempt has its outcome, and
// the whole log has been read.
func (l *Log) Finish() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ledger.Finish(func(position uint64) bool {
		return slices.ContainsFunc(l.unread, func(s span) bool { return s.first <= position && position < s.end })
	})
}

// chunk returns the chunk that holds a position. The caller holds the lock.
func (l *Log) chunk(position uint64) *Chunk {
	i := int(position/ChunkRecords - l.first/ChunkRecords)
	for len(l.chunks) <= i {
		l.chunks = append(l.chunks, Chunk{})
	}
	return &l.chunks[i]
}

// extend takes records in a row, and settles those that no other reader has brought.
func (l *Log) extend(records []api.Record, digests []uint64) {
	if records[len(records)-1].Position < l.Next() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	next := l.Next()
	for i := range records {
		r := &records[i]
		if r.Position < next {
			continue
		}
		next = r.Position + 1
		if !l.onlyIDs {
			l.chunk(r.Position).add(r.Position, digests[i])
		}
		if key, ours := l.ledger.names.Key(r.Gateway, &r.ID); ours {
			l.ledger.Logged(key, r.Position, digests[i])
		} else if !l.shared {
			l.ledger.violations.Add(NeverSent, "position %d holds a write of %q, which is no gateway of this run", r.Position, r.Gateway)
		}
	}
	l.next.Store(next)
}

// Reader checks one pass through the log. It is not safe for concurrent use.
type Reader struct {
	log     *Log
	name    string
	next    uint64
	chunk   Chunk
	digests []uint64
	bundle  openBundle
}

// Reader starts a pass at a position, which must not be past Next.
func (l *Log) Reader(name string, from uint64) *Reader {
	return &Reader{log: l, name: name, next: from}
}

// Next returns the position that the reader must be given next.
func (r *Reader) Next() uint64 { return r.next }

// Visit takes the next record that the reader was given.
func (r *Reader) Visit(record *api.Record) { r.VisitAll([]api.Record{*record}) }

// VisitAll takes the next records. Readers that keep level with each other share a lock only once for each call.
func (r *Reader) VisitAll(records []api.Record) {
	for len(records) > 0 {
		first, count := records[0].Position, 1
		if first < r.next {
			r.log.ledger.violations.Add(OutOfOrder, "%s got position %d after %d", r.name, first, r.next-1)
			records = records[1:]
			continue
		}
		if first > r.next {
			r.log.ledger.violations.Add(Gap, "%s got position %d after %d", r.name, first, r.next-1)
			r.chunk, r.bundle = Chunk{}, openBundle{}
		}
		if first >= r.log.first {
			for count < len(records) && records[count].Position == first+uint64(count) {
				count++
			}
			r.visitRow(records[:count])
		}
		r.next, records = first+uint64(count), records[count:]
	}
}

// visitRow takes records whose positions follow each other.
func (r *Reader) visitRow(records []api.Record) {
	if r.log.onlyIDs {
		r.digests = slices.Grow(r.digests[:0], len(records))[:len(records)] // each is noDigest
		r.log.extend(records, r.digests)
		return
	}
	r.followBundles(records)
	r.digests = r.digests[:0]
	for i := range records {
		r.digests = append(r.digests, digestOf(&records[i]))
	}
	r.log.extend(records, r.digests)
	for i, digest := range r.digests {
		if r.chunk.add(records[i].Position, digest); (r.chunk.Last+1)%ChunkRecords == 0 {
			r.Flush()
		}
	}
}

// Flush compares the records since the last whole chunk. Call it when the
// reader has reached the log's end.
func (r *Reader) Flush() {
	if r.chunk.First == 0 {
		return
	}
	r.log.mu.Lock()
	settled := *r.log.chunk(r.chunk.First)
	r.log.mu.Unlock()
	if r.chunk.Contradicts(settled) {
		r.log.ledger.violations.Add(ReadersDisagree, "%s got other records at %d to %d than were read there before",
			r.name, settled.First, settled.Last)
	}
	r.chunk = Chunk{}
}

// Trimmed moves the reader on to the oldest record that the log still holds.
func (r *Reader) Trimmed(first uint64) {
	if first <= r.next {
		return
	}
	r.next, r.chunk, r.bundle = first, Chunk{}, openBundle{}
	l := r.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if next := l.next.Load(); next < first {
		l.unread = append(l.unread, span{next, first})
		l.ledger.Unread(next, first)
		l.next.Store(first)
		*l.chunk(first) = Chunk{}
	}
}
