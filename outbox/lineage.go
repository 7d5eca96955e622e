package outbox

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// An old copy of a folder lacks the references that were put after it was made, and would pay
// them again. So an outbox's IDs end in a tag, and each start asks the log for a later ID with it.
// An empty folder where a disk failed to mount knows nothing of the one that it hides but its
// path. So the IDs name that too, and not the host, which a container may change at each start.

// An ID ends in two bytes for the folder's present path, these two, and three for the folder.
const (
	outboxTag = "\x0b\x0c"
	tagAt     = len(api.ID{}) - 5
	placeAt   = tagAt - 2
)

// Others may write in the gateway's name. The search ends after so many of their later IDs.
const (
	othersToPass        = 16
	othersToPassInACopy = 1024
)

// lineage is what the store knows of being a copy.
type lineage struct {
	// Tag is the folder's. It changes once it has shown up a copy, which then goes its own way.
	Tag uint32 `json:"tag"`
	// Place stands for the folder's path at the last start.
	Place uint16 `json:"place,omitempty"`
	// Warned means that it has been shown up, and so someone has chosen to go on with it.
	Warned bool `json:"warned,omitempty"`
	// Born is the birth time of a file, which copying does not preserve.
	Born time.Time `json:"born"`
	// Unchecked was the last ID at a start since which the log has not been asked. Until it has, nothing is sent.
	Unchecked api.ID `json:"unchecked,omitzero"`
	// Copied means that the files have been copied since then, and Converted that they come from release 0.2.0.
	Copied    bool `json:"copied,omitempty"`
	Converted bool `json:"converted,omitempty"`
	// DoubtThrough is the last transfer that may have been sent, whatever its row says.
	DoubtThrough api.ID `json:"doubt_through,omitzero"`
	// LacksRenewals means that some of those may have committed under a renewed ID, whatever their rows say.
	LacksRenewals bool `json:"lacks_renewals,omitempty"`
}

// beforeAll is the lowest UUIDv7.
var beforeAll = api.ID{6: 0x70, 8: 0x80}

func placeOf(path string) (uint16, error) {
	path, err := filepath.Abs(path)
	return uint16(crc32.ChecksumIEEE([]byte(path))), err
}

func (t *tx) noteStart(born time.Time, place uint16) {
	l := &t.Lineage
	if l.Place = place; l.Tag == 0 {
		t.newTag()
	} else if !born.Equal(l.Born) {
		l.Copied = t.Taken > 0
		t.doubtAll()
	}
	if l.Born = born.UTC(); l.Unchecked == (api.ID{}) {
		l.Unchecked = cmp.Or(t.LastID, beforeAll)
	}
}

// unsure refuses to call a reference unknown while the folder may be an old copy.
func (t *tx) unsure() error {
	if t.Lineage.Copied {
		return api.Errorf(Forgot, "this folder has been copied or moved, and the log has not yet shown that it lacks no reference")
	}
	return nil
}

func (t *tx) newTag() { t.Lineage.Tag = rand.Uint32() | 1<<31 }

func (t *tx) doubtAll() { t.Lineage.DoubtThrough = t.LastID }

// nextID returns the ID for a new row.
func (t *tx) nextID() api.ID {
	id := idAfter(t.LastID)
	binary.BigEndian.PutUint32(id[len(id)-4:], t.Lineage.Tag)
	copy(id[tagAt:], outboxTag)
	binary.BigEndian.PutUint16(id[placeAt:], t.Lineage.Place)
	return id
}

// mayHide reports whether the folder started empty, and so may lie in the place of another.
func (l *lineage) mayHide() bool { return l.Unchecked == beforeAll && !l.Warned }

// mayHaveGiven reports whether an ID is from another copy of the folder, or from one that it
// hides. A copy of a folder from before there were tags cannot know its own.
func (l *lineage) mayHaveGiven(id api.ID) bool {
	sameTag := binary.BigEndian.Uint32(id[len(id)-4:])<<8 == l.Tag<<8
	samePlace := binary.BigEndian.Uint16(id[placeAt:]) == l.Place
	return bytes.HasPrefix(id[tagAt:], []byte(outboxTag)) && (l.Converted || sameTag || samePlace && l.mayHide())
}

// checkLineage returns nil once the log has been asked whether the folder is an old copy.
func (s *sender) checkLineage(ctx context.Context) error {
	l := s.store.summary().Lineage
	if l.Unchecked == (api.ID{}) {
		return nil
	}
	var known uint64
	if err := s.store.do(func(t *tx) { known = t.newestCommit().Position }); err != nil {
		return err
	}
	proof, err := s.findLater(ctx, &l, known+1)
	if client.HasReason(err, api.RetiredKey) || client.HasReason(err, api.BadSignature) {
		return nil // nothing can commit under this key, and its writes tell the cluster what waits
	} else if err != nil {
		return err
	}
	return s.store.do(func(t *tx) {
		if proof != nil {
			t.post(outdated, "This folder is an old copy, or a new one in the place of another: at position %d the log holds its later transfer %s. It knows none that was accepted between %s and this start.",
				proof.Position, proof.ID, l.Unchecked)
			if later(l.Unchecked, t.Lineage.DoubtThrough) { // those taken since then have surely not left
				t.Lineage.DoubtThrough = l.Unchecked
			}
			t.Lineage.LacksRenewals, t.Lineage.Warned = true, true
			t.newTag()
		}
		t.Lineage.Unchecked, t.Lineage.Copied, t.Lineage.Converted = api.ID{}, false, false
	})
}

func (s *sender) findLater(ctx context.Context, l *lineage, from uint64) (*api.Record, error) {
	tries := othersToPass
	if l.Copied {
		tries = othersToPassInACopy
	}
	for tries > 0 {
		record, err := s.gateway.FindLater(ctx, l.Unchecked, from)
		switch {
		case client.HasReason(err, api.NotFound), client.HasReason(err, api.UnknownGateway):
			return nil, nil
		case client.HasReason(err, api.UpgradeNeeded):
			s.cfg.Log.Warn("the cluster cannot tell whether this folder is an old copy until it is upgraded")
			return nil, nil
		case err != nil && !l.Copied && s.blocksLookups(ctx, err):
			s.cfg.Log.Warn("something keeps lookups from the cluster, so the outbox cannot check its folder or drop old payloads", "error", err)
			return nil, nil
		case err != nil:
			return nil, err
		case !l.mayHaveGiven(record.ID):
			tries--
		default: // a copy made before the original had asked may hold that transfer too
			var held bool
			if err := s.store.do(func(t *tx) { _, r := t.locate(record.ID); held = r != nil }); err != nil || !held {
				return &record, err
			}
		}
		from = record.Position + 1
	}
	if l.mayHide() {
		return s.findNewest(ctx, l, from)
	}
	return nil, nil
}

// findNewest closes in on the gateway's newest ID by halving the span of dates. The oldest say
// little of a hidden folder: they may be from before it was moved here, or before there were tags.
func (s *sender) findNewest(ctx context.Context, l *lineage, from uint64) (*api.Record, error) {
	const dateBytes = 6 // a UUIDv7 begins with its milliseconds
	for low, high := uint64(0), uint64(1)<<(8*dateBytes); low < high; {
		middle, after := (low+high)/2, beforeAll
		copy(after[:dateBytes], binary.BigEndian.AppendUint64(nil, middle<<16))
		record, err := s.gateway.FindLater(ctx, after, from)
		switch {
		case client.HasReason(err, api.NotFound):
			high = middle
		case err != nil:
			return nil, err
		case l.mayHaveGiven(record.ID):
			return &record, nil
		default:
			low, from = binary.BigEndian.Uint64(record.ID[:])>>16+1, record.Position+1
		}
	}
	return nil, nil
}

// blocksLookups reports that a lookup has not reached a validator, though other requests do.
func (s *sender) blocksLookups(ctx context.Context, err error) bool {
	if errors.As(err, new(*api.Error)) || errors.As(err, new(*client.EpochError)) {
		return false
	}
	if _, err := s.client.Info(ctx); err != nil {
		return false
	}
	_, err = s.gateway.Lookup(ctx, s.store.summary().LastID) // in case an outage has just ended
	return err != nil && ctx.Err() == nil && !errors.As(err, new(*api.Error)) && !errors.As(err, new(*client.EpochError))
}
