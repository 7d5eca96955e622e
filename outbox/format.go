package outbox

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"regexp"
	"time"

	"github.com/weirlog/weir/api"
)

// formatVersion rises whenever an older program could misread the store. docs/format-outbox.md describes it.
const formatVersion = 3

// Each checkpoint begins a journal, and the files that it writes bear that journal's number.
func journalName(journal uint32) string      { return fmt.Sprintf("%08d.journal", journal) }
func catalogName(journal uint32) string      { return fmt.Sprintf("%08d.catalog", journal) }
func syncPointName(journal uint32) string    { return fmt.Sprintf("%08d.tip", journal) }
func chunkName(chunk, journal uint32) string { return fmt.Sprintf("%08d-%08d.book", chunk, journal) }

// storeFile matches the files that checkpoints make and remove. It captures the first number, and the kind.
var storeFile = regexp.MustCompile(`^(\d+)(?:-\d+)?\.(journal|catalog|cancels|tip|book|index)(\.[ab](\.tmp)?)?$`)

// catalog is the store as it stood when a journal began.
type catalog struct {
	Format int `json:"format"`
	// Secret keys the hashes of references, and salts checksums.
	Secret  [2]uint64    `json:"secret"`
	Summary summary      `json:"summary"`
	Chunks  []chunkEntry `json:"books"`
	// Indexed is how many chunks the indexes cover.
	Indexed uint32 `json:"indexed"`
}

// summary is all that is known of the store without reading a row.
type summary struct {
	facts
	// The rest follows from the changes to rows, so the journal leaves it out.
	tally
	LastKey rowKey `json:"last_id"`
	// Taken counts the rows ever added, and Frames the transactions that have changed the store.
	Taken  uint64 `json:"taken"`
	Frames uint64 `json:"frames"`
	// No waiting row is below Oldest.
	Oldest   rowKey    `json:"oldest"`
	OldestAt time.Time `json:"oldest_at"`
	// stuckAt is when the first row that is Lost or TooOld was accepted.
	stuckAt time.Time
}

// facts are what a step may set. A slice among them is replaced, never changed.
type facts struct {
	Gateway string    `json:"gateway"`
	LogID   api.LogID `json:"log_id"`
	// Epoch is the one that every stored position belongs to, unless it is in doubt.
	Epoch   uint64  `json:"epoch"`
	Binding binding `json:"binding"`
	Ages    ages    `json:"ages"`
	Upgrade upgrade `json:"upgrade"`
	// Spelling is the gateway's, as the log has told it.
	Spelling spelling `json:"spelling,omitzero"`
	// RecoverFrom, unless it is zero, is the first position that an unfinished recovery has put in doubt.
	RecoverFrom uint64 `json:"recover_from,omitempty"`
	// DoubtFrom, unless it is zero, is the first at which a commit of an earlier epoch may have yet to be looked up.
	DoubtFrom uint64 `json:"doubt_from,omitempty"`
	Resent    resent `json:"resent,omitzero"`
	// The transfers from Yielding on, unless that is zero, wait for api.TurnAll, unless they have been paid before.
	Yielding rowKey `json:"yielding,omitzero"`
	// HoldsVoids means that some voids wait for api.TurnVoids; see holdsVoid.
	HoldsVoids bool `json:"holds_voids,omitempty"`
	// ResendThrough is the last key at the latest recovery, until what that undid is back; see leftToResend.
	ResendThrough rowKey `json:"resend_through,omitzero"`
	// FineUntil is when a release that took times finer than a millisecond left the folder. Its replicas may hold such transfers.
	FineUntil time.Time `json:"fine_until,omitzero"`
	oldFacts
}

// tally counts rows by their states, and their sizes.
type tally struct {
	Waiting    int64 `json:"waiting,omitempty"`
	Committed  int64 `json:"committed,omitempty"`
	Cancelling int64 `json:"cancelling,omitempty"`
	Conflict   int64 `json:"conflict,omitempty"`
	Cancelled  int64 `json:"cancelled,omitempty"`
	Lost       int64 `json:"lost,omitempty"`
	TooOld     int64 `json:"too_old,omitempty"`
	Bytes      int64 `json:"bytes,omitempty"`
	// Unaccepted counts those of Cancelled that callers see as TooOld.
	Unaccepted int64 `json:"unaccepted,omitempty"`
	// Overdue counts those of Cancelled that callers see as Expired.
	Overdue int64 `json:"overdue,omitempty"`
}

func (t *tally) of(state State) *int64 {
	switch state {
	case Waiting:
		return &t.Waiting
	case Committed:
		return &t.Committed
	case Cancelling:
		return &t.Cancelling
	case Conflict:
		return &t.Conflict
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
		if state == Cancelled && !r.key().inherited() && r.has(unacceptedBit) {
			t.Unaccepted += sign
		} else if r.expired() {
			t.Overdue += sign
		}
	}
}

func (t *tally) subtract(part tally) {
	for _, state := range codedStates[1:] {
		*t.of(state) -= *part.of(state)
	}
	t.Bytes, t.Unaccepted, t.Overdue = t.Bytes-part.Bytes, t.Unaccepted-part.Unaccepted, t.Overdue-part.Overdue
}

func (t *tally) rows() int64 {
	return t.Waiting + t.Committed + t.Cancelling + t.Cancelled + t.Conflict + t.Lost + t.TooOld
}

// row is a transfer as it is stored. The zero row stands for none. Its ID is left zero; see transfer.
type row struct {
	Transfer
	key rowKey
	// digest is zero if the transfer was cancelled before any Put came.
	digest digest
	// payloadBytes is zero once the payload has been dropped.
	payloadBytes int
	payloadAt    place
	// renewed means that an earlier release gave it a second ID, since its first was too old for the log.
	renewed bool
	// firstLeft means that its first ID had been sent by then, so another backup may hold that.
	firstLeft bool
	// wasTooOld means that it has been given up, so that only its void may be sent.
	wasTooOld bool
	// wasCancelled means that the log has held its void, in a row that is not Cancelled.
	wasCancelled bool
	// turnedDown means that a caller has been told TooOld, although the log held no void for it.
	turnedDown bool
	// unaccepted means that it was too old when it came, or has been pruned, and has a row only for its void.
	unaccepted bool
	// wasPaid means that a restore has undone its payment.
	wasPaid bool
	// adopted means that another outbox has paid it, and this one has only told a caller so; see adoptRecord.
	adopted bool
	// claimed means that it has been put here, and that another outbox may have paid it. It is stored as finalBit, which no waiting or committed row needs.
	claimed bool
	// undoneAt is the position that a waiting row had before a restore. It is stored in the epoch's place.
	undoneAt uint64
	// promised means that an earlier release has called it cancelled, which it did only if it had never left.
	promised bool
	// unnamed means that it must not be sent under its old ID, and waits for its caller to give its time; see holdUnnamed.
	unnamed bool
	// uncompared is its verdict's. The next Put has the log compare the payloads.
	uncompared bool
	// final is its verdict's too.
	final bool
	// overdue means that a Cancelling or Cancelled row was given up for its deadline. With no position, the log has expired it.
	// revived means that a Waiting row was Lost, and so may have been paid before. Both are stored as uncomparedBit.
	overdue, revived bool
}

// place is where a payload lies.
type place struct{ journal, offset uint32 }

// rowOverhead is what a transfer counts toward the limit, beside its payload and twice its reference.
const rowOverhead = 128

func rowSize(referenceBytes, payloadBytes int) int64 {
	return int64(rowOverhead + 2*referenceBytes + payloadBytes)
}

// A record is a row's bytes, with numbers big-endian and times in Unix milliseconds.
// Only the first line, its head, ever changes. A state of zero removes the row.
//
//	key(16) state(1) flags(1) payloadBytes(4) journal(4) offset(4) acceptedAt(8) committedAt(8) position(8) epoch(8)
//	digest(16) referenceBytes(1) reference
type record []byte

const (
	headBytes   = 62
	referenceAt = headBytes + 17
	// These are the flags. Only version 2 set withdrawnBit. It had another use for the two lowest bits.
	renewedBit, withdrawnBit, firstLeftBit, wasTooOldBit, promisedBit, unnamedBit = 0x80, 0x40, 0x20, 0x10, 0x08, 0x04
	// These count only in a row that is not inherited.
	wasPaidBit, turnedDownBit, unacceptedBit, finalBit, adoptedBit, wasCancelledBit, uncomparedBit = 0x80, 0x40, 0x20, 0x08, 0x04, 0x02, 0x01
)

var codedStates = [...]State{1: Waiting, 2: Committed, 3: Cancelled, 4: Lost, 5: TooOld, 6: Cancelling, 7: Conflict}

func (r record) key() rowKey        { return rowKey(r) }
func (r record) state() State       { return codedStates[r[16]] }
func (r record) has(flag byte) bool { return r[17]&flag != 0 }
func (r record) payloadBytes() int  { return int(binary.BigEndian.Uint32(r[18:])) }
func (r record) journal() uint32    { return binary.BigEndian.Uint32(r[22:]) }
func (r record) payloadAt() place   { return place{r.journal(), binary.BigEndian.Uint32(r[26:])} }
func (r record) position() uint64   { return binary.BigEndian.Uint64(r[46:]) }
func (r record) undoneAt() uint64   { return binary.BigEndian.Uint64(r[54:]) }
func (r record) digest() digest     { return digest(r[headBytes:]) }
func (r record) size() int          { return referenceAt + int(r[referenceAt-1]) }
func (r record) reference() []byte  { return r[referenceAt:r.size()] }

func (r record) acceptedAt() time.Time { return timeIn(r[30:]) }

func timeIn(b []byte) time.Time { return time.UnixMilli(int64(binary.BigEndian.Uint64(b))).UTC() }

func bit(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func (r *row) appendHead(b []byte) []byte {
	flags := bit(r.renewed, renewedBit) | bit(r.firstLeft, firstLeftBit) | bit(r.wasTooOld, wasTooOldBit) | bit(r.promised, promisedBit) |
		bit(r.unnamed, unnamedBit) | bit(r.wasPaid, wasPaidBit) | bit(r.turnedDown, turnedDownBit) | bit(r.final || r.claimed, finalBit) |
		bit(r.unaccepted, unacceptedBit) | bit(r.wasCancelled, wasCancelledBit) | bit(r.uncompared || r.overdue || r.revived, uncomparedBit) | bit(r.adopted, adoptedBit)
	b = append(append(b, r.key[:]...), byte(r.State.code()), flags)
	for _, n := range [...]uint32{uint32(r.payloadBytes), r.payloadAt.journal, r.payloadAt.offset} {
		b = binary.BigEndian.AppendUint32(b, n)
	}
	for _, n := range [...]uint64{uint64(r.AcceptedAt.UnixMilli()), uint64(r.CommittedAt.UnixMilli()), r.Position, cmp.Or(r.Epoch, r.undoneAt)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

func (r *row) appendRecord(b []byte) []byte {
	return append(append(append(r.appendHead(b), r.digest[:]...), byte(len(r.Reference))), r.Reference...)
}

func (r record) row() row {
	decoded := row{
		Transfer:     Transfer{Name: Name{string(r.reference()), r.key().created()}, State: r.state(), AcceptedAt: r.acceptedAt()},
		key:          r.key(),
		digest:       r.digest(),
		payloadBytes: r.payloadBytes(),
		payloadAt:    r.payloadAt(),
		wasTooOld:    r.has(wasTooOldBit),
	}
	if r.key().inherited() {
		decoded.renewed, decoded.firstLeft, decoded.promised, decoded.unnamed = r.has(renewedBit), r.has(firstLeftBit), r.has(promisedBit), r.has(unnamedBit)
	} else {
		decoded.wasPaid, decoded.turnedDown, decoded.final, decoded.adopted = r.has(wasPaidBit), r.has(turnedDownBit), r.has(finalBit), r.has(adoptedBit)
		decoded.unaccepted, decoded.wasCancelled, decoded.uncompared = r.has(unacceptedBit), r.has(wasCancelledBit), r.has(uncomparedBit)
		switch decoded.State {
		case Waiting:
			decoded.claimed, decoded.final, decoded.revived, decoded.uncompared = decoded.final, false, decoded.uncompared, false
			decoded.undoneAt = r.undoneAt()
		case Committed:
			decoded.claimed, decoded.final = decoded.final, false
		case Cancelling, Cancelled:
			decoded.overdue, decoded.uncompared = decoded.uncompared, false
		default:
		}
	}
	if r.position() != 0 || (decoded.unaccepted || decoded.overdue) && decoded.State == Cancelled {
		decoded.CommittedAt, decoded.Position, decoded.Epoch = timeIn(r[38:]), r.position(), binary.BigEndian.Uint64(r[54:])
	}
	return decoded
}

// A frame's note is changes, compressed with S2. Each is one of these bytes, and what it names.
const (
	addedRecord = 'a'
	changedHead = 'c'
	newFacts    = 'f' // as JSON, to the end of the changes
)
