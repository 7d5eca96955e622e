package outbox

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/weirlog/weir/api"
)

// An old copy of a folder lacks the references that were put after it was made, and would pay
// them again. Nothing on the disk shows a snapshot, so every start is in doubt until the log has
// been asked for a later ID of the folder. Its IDs end in a tag, which tells them from others'.

// tagAt is where an ID has api.OutboxMark, and then three bytes for the folder.
const tagAt = len(api.ID{}) - 5

// lineage is what the store knows of being a copy.
type lineage struct {
	// Tag is the folder's. It changes once it has shown up a copy, which then goes its own way.
	Tag uint32 `json:"tag"`
	// Born is the birth time of a file, which copying does not preserve.
	Born time.Time `json:"born"`
	// Floor is below every ID that is yet to be given. It follows the clock while the folder is known
	// to be current, so that a start need not ask about all that others have written in an idle time.
	Floor api.ID `json:"floor,omitzero"`
	// Unchecked was the last ID or the floor at a start since which the log has not answered. Until it has, nothing is sent.
	Unchecked api.ID `json:"unchecked,omitzero"`
	// From is the first position at which the log may have a later ID. Unused means that the folder had then taken nothing.
	From   uint64 `json:"from,omitempty"`
	Unused bool   `json:"unused,omitempty"`
	// Seen is a position through which the log holds no transfer of this folder that the store does not know to have left.
	Seen uint64 `json:"seen,omitempty"`
	// Unvouched is the last transfer that may have been sent, unless a person deletes the notice.
	Unvouched api.ID `json:"unvouched,omitzero"`
	// UnvouchedOwn is the ID after which those may instead be this folder's own repeats, which no ID in the log bars.
	UnvouchedOwn api.ID `json:"unvouched_own,omitzero"`
	// Converted means that the files then came from release 0.2.0, whose IDs have no tag.
	Converted bool `json:"converted,omitempty"`
	// DoubtThrough is the last transfer that may have been sent, whatever its row says.
	DoubtThrough api.ID `json:"doubt_through,omitzero"`
	// DoubtEpoch is the one in which that was last found. What a later one's recovery has looked up holds again.
	DoubtEpoch uint64 `json:"doubt_epoch,omitempty"`
	// LacksRenewals means that some of those may have committed under a renewed ID, whatever their rows say.
	LacksRenewals bool `json:"lacks_renewals,omitempty"`
}

// beforeAll is the lowest UUIDv7.
var beforeAll = api.ID{6: 0x70, 8: 0x80}

func (t *tx) noteStart(born time.Time) {
	l := &t.Lineage
	if l.Tag == 0 {
		t.newTag()
	} else if !born.Equal(l.Born) {
		t.doubtAll()
	}
	if l.Converted { // it has no birth time from before, so it may well be a copy
		t.doubtThrough(l.Unchecked)
	}
	if l.Born = born.UTC(); l.Unchecked == (api.ID{}) {
		l.Unchecked, l.Unused, l.From = cmp.Or(t.highestID(), beforeAll), t.Taken == 0, 0
	}
	if l.From == 0 {
		l.From = max(t.newestCommit().Position, l.Seen) + 1
	}
}

// keepThrough is for a log whose later positions may now hold anything.
func (l *lineage) keepThrough(position uint64) {
	l.From, l.Seen = min(l.From, position+1), min(l.Seen, position)
}

// unsure refuses to call a reference unknown while the folder may be an old copy.
func (s *summary) unsure() error {
	if s.Lineage.Unchecked != (api.ID{}) {
		return api.Errorf(Forgot, "the outbox does not know this reference, but since its start the log has not yet shown that its folder is no old copy; ask again")
	}
	return nil
}

func (t *tx) newTag() { t.Lineage.Tag = rand.Uint32() | 1<<31 }

func (t *tx) doubtAll() { t.doubtThrough(t.LastID) }

func (t *tx) doubtThrough(id api.ID) {
	t.Lineage.DoubtThrough, t.Lineage.DoubtEpoch = laterOf(t.Lineage.DoubtThrough, id), t.Epoch
}

func (t *tx) highestID() api.ID { return laterOf(t.LastID, t.Lineage.Floor) }

func (t *tx) raiseFloor() {
	if t.unsure() == nil {
		t.Lineage.Floor = idAfter(t.highestID())
	}
}

// nextID returns the ID for a new row. Its first half is above that of every earlier one.
func (t *tx) nextID() api.ID {
	id := idAfter(t.highestID())
	binary.BigEndian.PutUint32(id[len(id)-4:], t.Lineage.Tag)
	copy(id[tagAt:], api.OutboxMark)
	return id
}

func (l *lineage) folderBytes() [3]byte {
	return [3]byte(binary.BigEndian.AppendUint32(nil, l.Tag)[1:])
}

func folderBytesOf(id api.ID) [3]byte { return [3]byte(id[len(id)-3:]) }

func fromAnOutbox(id api.ID) bool { return string(id[tagAt:][:len(api.OutboxMark)]) == api.OutboxMark }

// gave reports whether an ID bears the folder's tag.
func (l *lineage) gave(id api.ID) bool {
	return fromAnOutbox(id) && folderBytesOf(id) == l.folderBytes()
}
