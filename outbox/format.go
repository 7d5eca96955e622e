package outbox

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

// formatVersion rises whenever an older program could misread the store. docs/format-outbox.md describes it.
const formatVersion = 2

// Each checkpoint begins a journal, and the files that it writes bear that journal's number.
func journalName(journal uint32) string    { return fmt.Sprintf("%08d.journal", journal) }
func catalogName(journal uint32) string    { return fmt.Sprintf("%08d.catalog", journal) }
func cancelsName(journal uint32) string    { return fmt.Sprintf("%08d.cancels", journal) }
func tipName(journal uint32) string        { return fmt.Sprintf("%08d.tip", journal) }
func bookName(book, journal uint32) string { return fmt.Sprintf("%08d-%08d.book", book, journal) }

// storeFile matches the files that checkpoints make and remove. It captures the first number, and the kind.
var storeFile = regexp.MustCompile(`^(\d+)(?:-\d+)?\.(journal|catalog|cancels|tip|book|index)(\.[ab](\.tmp)?)?$`)

// catalog is the store as it stood when a journal began.
type catalog struct {
	Format int `json:"format"`
	// Secret keys the hashes of references, and salts checksums.
	Secret  [2]uint64   `json:"secret"`
	Summary summary     `json:"summary"`
	Books   []bookEntry `json:"books"`
	// Indexed is how many books the indexes cover.
	Indexed uint32 `json:"indexed"`
}

// summary is all that is known of the store without reading a row.
type summary struct {
	facts
	// The rest follows from the changes to rows, so the journal leaves it out.
	tally
	LastID api.ID `json:"last_id"`
	// Taken counts the rows ever added, and Frames the transactions that have changed the store.
	Taken  uint64 `json:"taken"`
	Frames uint64 `json:"frames"`
	// No waiting row is below Oldest.
	Oldest   api.ID    `json:"oldest"`
	OldestAt time.Time `json:"oldest_at"`
	// stuckAt is when the first row that is Lost or TooOld was accepted.
	stuckAt time.Time
}

// facts are what a step may set. A slice among them is replaced, never changed.
type facts struct {
	Gateway string    `json:"gateway"`
	LogID   api.LogID `json:"log_id"`
	// Epoch is the one that every stored position belongs to.
	Epoch     uint64      `json:"epoch"`
	Disorder  Disorder    `json:"disorder,omitzero"`
	Resent    resent      `json:"resent,omitzero"`
	Binding   binding     `json:"binding"`
	Lineage   lineage     `json:"lineage"`
	Ages      ages        `json:"ages"`
	Withdrawn withdrawals `json:"withdrawn,omitzero"`
	Slow      slowness    `json:"slow,omitzero"`
	Pruned    pruneCut    `json:"pruned,omitzero"`
}

// tally counts rows by their states, and their sizes.
type tally struct {
	Waiting   int64 `json:"waiting,omitempty"`
	Committed int64 `json:"committed,omitempty"`
	Cancelled int64 `json:"cancelled,omitempty"`
	Lost      int64 `json:"lost,omitempty"`
	TooOld    int64 `json:"too_old,omitempty"`
	Bytes     int64 `json:"bytes,omitempty"`
}

func (t *tally) of(state State) *int64 {
	switch state {
	case Waiting:
		return &t.Waiting
	case Committed:
		return &t.Committed
	case Cancelled:
		return &t.Cancelled
	case TooOld:
		return &t.TooOld
	}
	return &t.Lost
}

func (t *tally) count(r record, sign int64) {
	if state := r.state(); state != "" {
		*t.of(state) += sign
		t.Bytes += sign * rowSize(len(r.reference()), r.payloadBytes())
	}
}

func (t *tally) subtract(part tally) {
	*t = tally{
		t.Waiting - part.Waiting, t.Committed - part.Committed, t.Cancelled - part.Cancelled,
		t.Lost - part.Lost, t.TooOld - part.TooOld, t.Bytes - part.Bytes,
	}
}

func (t *tally) rows() int64 { return t.Waiting + t.Committed + t.Cancelled + t.Lost + t.TooOld }

// row is a transfer as it is stored. The zero row stands for none.
type row struct {
	Transfer
	digest digest
	// payloadBytes is zero once the payload has been dropped.
	payloadBytes int
	payloadAt    place
	// loggedBy, if known, is a date of the log's by which it had committed. It is set when the payload expires.
	loggedBy time.Time
	exposure exposure
	// renewed means that its ID was too old for the log. See logID.
	renewed bool
	// firstLeft means that it was renewed after its first ID had been sent, which another backup may hold.
	firstLeft bool
	// withdrawn means that its cancellation awaits the log's word.
	withdrawn bool
	// wasTooOld means that a restore has shown it to have committed, after it had been TooOld.
	wasTooOld bool
}

// place is where a payload lies.
type place struct{ journal, offset uint32 }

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
	// undone has been sent, but a restore has undone that, and it has not left in the present epoch.
	undone
)

// uncommitted reports that no attempt is known or suspected to be in the log.
func (e exposure) uncommitted() bool { return e == unsent || e == undone }

// rowOverhead is what a transfer counts toward the limit, beside its payload and twice its reference.
const rowOverhead = 128

func rowSize(referenceBytes, payloadBytes int) int64 {
	return int64(rowOverhead + 2*referenceBytes + payloadBytes)
}

func (r *row) size() int64 { return rowSize(len(r.Reference), r.payloadBytes) }

// in returns the row in another state than Committed.
func (r row) in(state State) row {
	r.State, r.Position, r.Epoch, r.CommittedAt, r.loggedBy = state, 0, 0, time.Time{}, time.Time{}
	return r
}

// A record is a row's bytes, with numbers big-endian and times in Unix milliseconds.
// Only the first line, its head, ever changes. A state of zero removes the row.
//
//	id(16) state(1) exposure(1) payloadBytes(4) journal(4) offset(4) acceptedAt(8) committedAt(8) position(8) epoch(8)
//	digest(16) referenceBytes(1) reference
//
// Once the payload has expired, journal and offset may together hold loggedBy, with loggedBit set.
type record []byte

const (
	headBytes   = 62
	referenceAt = headBytes + 17
	// These share the byte of the exposure.
	renewedBit, withdrawnBit, firstLeftBit, wasTooOldBit = 0x80, 0x40, 0x20, 0x10
	// loggedBit is above any journal's number.
	loggedBit = 1 << 63
)

var codedStates = [...]State{1: Waiting, 2: Committed, 3: Cancelled, 4: Lost, 5: TooOld}

func (r record) id() api.ID   { return api.ID(r) }
func (r record) state() State { return codedStates[r[16]] }
func (r record) exposure() exposure {
	return exposure(r[17] &^ (renewedBit | withdrawnBit | firstLeftBit | wasTooOldBit))
}
func (r record) firstLeft() bool   { return r[17]&firstLeftBit != 0 }
func (r record) withdrawn() bool   { return r[17]&withdrawnBit != 0 }
func (r record) payloadBytes() int { return int(binary.BigEndian.Uint32(r[18:])) }
func (r record) journal() uint32   { return binary.BigEndian.Uint32(r[22:]) }
func (r record) position() uint64  { return binary.BigEndian.Uint64(r[46:]) }
func (r record) size() int         { return referenceAt + int(r[referenceAt-1]) }
func (r record) reference() []byte { return r[referenceAt:r.size()] }

func (r record) acceptedAt() time.Time { return r.timeAt(30) }

func (r record) timeAt(offset int) time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(r[offset:]))).UTC()
}

func (r *row) appendHead(b []byte) []byte {
	b = append(append(b, r.ID[:]...), byte(slices.Index(codedStates[:], r.State)), byte(r.exposure))
	if r.renewed {
		b[len(b)-1] |= renewedBit
	}
	if r.firstLeft {
		b[len(b)-1] |= firstLeftBit
	}
	if r.wasTooOld {
		b[len(b)-1] |= wasTooOldBit
	}
	if r.withdrawn {
		b[len(b)-1] |= withdrawnBit
	}
	b = binary.BigEndian.AppendUint32(b, uint32(r.payloadBytes))
	at := uint64(r.payloadAt.journal)<<32 | uint64(r.payloadAt.offset)
	if r.payloadBytes == 0 && r.loggedBy.UnixMilli() > 0 {
		at = loggedBit | uint64(r.loggedBy.UnixMilli())
	}
	for _, n := range [...]uint64{at, uint64(r.AcceptedAt.UnixMilli()), uint64(r.CommittedAt.UnixMilli()), r.Position, r.Epoch} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

func (r *row) appendRecord(b []byte) []byte {
	return append(append(append(r.appendHead(b), r.digest[:]...), byte(len(r.Reference))), r.Reference...)
}

func (r record) row() row {
	decoded := row{
		Transfer:     Transfer{Reference: string(r.reference()), ID: r.id(), State: r.state(), AcceptedAt: r.acceptedAt()},
		digest:       digest(r[headBytes:]),
		payloadBytes: r.payloadBytes(),
		payloadAt:    place{r.journal(), binary.BigEndian.Uint32(r[26:])},
		exposure:     r.exposure(),
		renewed:      r[17]&renewedBit != 0,
		withdrawn:    r.withdrawn(),
		firstLeft:    r.firstLeft(),
		wasTooOld:    r[17]&wasTooOldBit != 0,
	}
	if at := binary.BigEndian.Uint64(r[22:]); at&loggedBit != 0 {
		decoded.payloadAt, decoded.loggedBy = place{}, time.UnixMilli(int64(at&^loggedBit)).UTC()
	}
	if decoded.State == Committed {
		decoded.CommittedAt, decoded.Position, decoded.Epoch = r.timeAt(38), r.position(), binary.BigEndian.Uint64(r[54:])
	}
	return decoded
}

// A frame's note is changes, compressed with S2. Each is one of these bytes, and what it names.
const (
	addedRecord = 'a'
	changedHead = 'c'
	newFacts    = 'f' // as JSON, to the end of the note
)
