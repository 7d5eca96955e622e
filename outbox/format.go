package outbox

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
)

// formatVersion rises whenever an older program could misread the store.
const formatVersion = 1

// A table is the first byte of the store's keys. IDs rise in the order of acceptance.
type table byte

const (
	summaryTable table = 's' // nothing → the summary, as JSON
	rows         table = 't' // ID → row
	payloads     table = 'p' // ID → payload, while the row has one
	references   table = 'r' // reference → ID
	positions    table = 'c' // position → ID, for committed rows
	waiting      table = 'w' // ID → nothing, for waiting rows
	lost         table = 'l' // ID → nothing, for lost rows
)

func (t table) key(rest []byte) []byte {
	return append(append(make([]byte, 0, 1+len(rest)), byte(t)), rest...)
}

func positionBytes(position uint64) []byte { return binary.BigEndian.AppendUint64(nil, position) }

// summary is stored with every change, so that a restart reads nothing else.
type summary struct {
	Format  int       `json:"format"`
	Gateway string    `json:"gateway"`
	LogID   api.LogID `json:"log_id"`
	// Epoch is the one that every stored position belongs to.
	Epoch  uint64 `json:"epoch"`
	LastID api.ID `json:"last_id"`
	// Saved counts the transactions that have changed the store.
	Saved uint64 `json:"saved"`

	Waiting   int64 `json:"waiting"`
	Committed int64 `json:"committed"`
	Cancelled int64 `json:"cancelled"`
	Lost      int64 `json:"lost"`
	Bytes     int64 `json:"bytes"`

	// No waiting row is below Oldest, and no committed row that has its payload is
	// below ExpireFrom. Scans start there, so as not to cross all the deleted keys.
	Oldest     api.ID    `json:"oldest"`
	OldestAt   time.Time `json:"oldest_at"`
	ExpireFrom uint64    `json:"expire_from"`

	Disorder Disorder `json:"disorder,omitzero"`
}

func (s *summary) count(r *row, sign int64) {
	s.Bytes += sign * r.size()
	switch r.State {
	case Waiting:
		s.Waiting += sign
	case Committed:
		s.Committed += sign
	case Cancelled:
		s.Cancelled += sign
	case Lost:
		s.Lost += sign
	}
}

// row is a transfer as it is stored. The zero row stands for none.
type row struct {
	Transfer
	digest digest
	// payloadBytes is zero once the payload has been dropped.
	payloadBytes int
	exposure     exposure
}

// barred reports whether the row only holds a reference that was cancelled before any Put came.
func (r *row) barred() bool { return r.digest == digest{} }

// exposure is whether a transfer may have reached the cluster.
type exposure byte

const (
	// unsent has no attempt that has committed, or ever will.
	unsent exposure = iota
	// claimed is stored before a transfer can leave. The sender later says which of the
	// other two it is, and after a crash it counts as sent.
	claimed
	sent
)

// rowOverhead is about what the store holds for a transfer beside its payload and
// the two copies of its reference.
const rowOverhead = 128

func (r *row) size() int64 { return int64(rowOverhead + 2*len(r.Reference) + r.payloadBytes) }

// index returns the key that lists the row by its state, if there is one.
func (r *row) index() (key, value []byte) {
	switch r.State {
	case Waiting:
		return waiting.key(r.ID[:]), nil
	case Lost:
		return lost.key(r.ID[:]), nil
	case Committed:
		return positions.key(positionBytes(r.Position)), r.ID[:]
	}
	return nil, nil
}

// A stored row is, with numbers big-endian and times in Unix milliseconds:
//
//	state(1) exposure(1) payloadBytes(4) acceptedAt(8) committedAt(8) position(8) epoch(8) digest(16) reference
const rowHeadBytes = 54

var (
	stateCodes  = map[State]byte{Waiting: 1, Committed: 2, Cancelled: 3, Lost: 4}
	codedStates = map[byte]State{1: Waiting, 2: Committed, 3: Cancelled, 4: Lost}
)

func (r *row) encode() []byte {
	data := make([]byte, rowHeadBytes, rowHeadBytes+len(r.Reference))
	data[0], data[1] = stateCodes[r.State], byte(r.exposure)
	binary.BigEndian.PutUint32(data[2:], uint32(r.payloadBytes))
	binary.BigEndian.PutUint64(data[6:], uint64(r.AcceptedAt.UnixMilli()))
	if r.State == Committed {
		binary.BigEndian.PutUint64(data[14:], uint64(r.CommittedAt.UnixMilli()))
		binary.BigEndian.PutUint64(data[22:], r.Position)
		binary.BigEndian.PutUint64(data[30:], r.Epoch)
	}
	copy(data[38:], r.digest[:])
	return append(data, r.Reference...)
}

func decodeRow(id api.ID, data []byte) (row, error) {
	if len(data) <= rowHeadBytes || codedStates[data[0]] == "" {
		return row{}, fmt.Errorf("transfer %s is missing or damaged", id)
	}
	timeAt := func(offset int) time.Time { return time.UnixMilli(int64(binary.BigEndian.Uint64(data[offset:]))).UTC() }
	r := row{
		Transfer:     Transfer{Reference: string(data[rowHeadBytes:]), ID: id, State: codedStates[data[0]], AcceptedAt: timeAt(6)},
		digest:       digest(data[38:]),
		payloadBytes: int(binary.BigEndian.Uint32(data[2:])),
		exposure:     exposure(data[1]),
	}
	if r.State == Committed {
		r.CommittedAt, r.Position, r.Epoch = timeAt(14), binary.BigEndian.Uint64(data[22:]), binary.BigEndian.Uint64(data[30:])
	}
	return r, nil
}

// in returns the row in another state than Committed.
func (r row) in(state State) row {
	r.State, r.Position, r.Epoch, r.CommittedAt = state, 0, 0, time.Time{}
	return r
}
