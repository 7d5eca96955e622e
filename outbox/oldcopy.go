package outbox

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// copySearch is how far the search for a later ID has got in one epoch. It outlasts a pass.
type copySearch struct {
	epoch, from uint64
	// end, unless it is zero, is past every later ID that the log held at some moment after the start.
	end uint64
	// heldOnly means that a validator of release 0.3.0 has answered.
	heldOnly bool
}

// unlessNewest ends a notice about a folder of which the log cannot tell.
const unlessNewest = "If you know that this is the newest folder, only delete this notice. Otherwise first cancel " +
	"each waiting transfer that may be a repeat: that answers already_sent, but keeps it from being paid under a new ID. " +
	"If it then reads too_old, look for its payload in the log, since its ID may not be the one that was paid."

// checkLineage returns nil only once a validator has shown that the folder is no old copy, or a notice holds it.
func (s *sender) checkLineage(ctx context.Context) error {
	held := s.store.summary()
	if held.unsure() == nil {
		return nil
	}
	l := &held.Lineage
	if s.search.epoch != held.Epoch {
		s.search = copySearch{epoch: held.Epoch, from: l.From}
	}
	hiding, err := s.checkUnsent(ctx, l.Unchecked, l.From)
	if err != nil {
		return err
	}
	sign, err := s.findLater(ctx, l)
	if err != nil {
		return err
	}
	sign, forgot := cmp.Or(sign, hiding), false
	if sign == nil && s.search.heldOnly {
		if forgot, err = s.forgotLater(ctx, l); err != nil {
			return err
		}
	}
	return s.store.do(func(t *tx) {
		switch {
		case forgot:
			t.unvouch(s.lastAtStart)
			t.post(outdated, "The log cannot tell whether this folder is an old copy. It has forgotten a later ID of this gateway, "+
				"and a validator of release 0.3.0 does not say whose. "+unlessNewest)
		case sign == nil:
		case l.Converted || l.gave(sign.ID):
			t.noteOldCopy(sign, s.lastAtStart)
		case sign.Trimmed:
			t.unvouch(s.lastAtStart)
			t.post(outdated, "The log cannot tell whether this folder is an old copy. It has trimmed another writer's later ID %s, and "+
				"perhaps some of this folder's with it. "+unlessNewest, sign.ID)
		default:
			t.post(outdated, "This folder had never taken a transfer, and another outbox of its gateway has since sent %s, at position %d. "+
				"See whether that one's disk should be mounted here. If this is meant to be a second outbox, only delete this notice.", sign.ID, sign.Position)
		}
		t.Lineage.Unchecked, t.Lineage.Converted = api.ID{}, false
		t.raiseFloor()
	})
}

func (t *tx) noteOldCopy(sign *api.Record, lastAtStart api.ID) {
	l, verdict := &t.Lineage, "This folder is an old copy"
	if l.Converted {
		verdict += ", unless others write as its gateway"
	}
	where := fmt.Sprint("at position ", sign.Position)
	if sign.Trimmed {
		where = "in its trimmed part"
	}
	t.post(outdated, "%s: %s the log took the later transfer %s. The folder may lack any that was accepted after %s.",
		verdict, where, sign.ID, l.Unchecked)
	// A copy from before the original had asked shares some later transfers with it. Those come before all that it lacks.
	shared, id := lastAtStart, rowID(sign.ID)
	if _, r := t.locate(id); r == nil && later(shared, id) {
		shared = id
	}
	t.doubtThrough(laterOf(l.Unchecked, shared))
	l.LacksRenewals = true
	t.newTag()
}

// findLater returns the record of a later ID that is the folder's or may hide one, or nil if there is none.
func (s *sender) findLater(ctx context.Context, l *lineage) (*api.Record, error) {
	search, after := &s.search, api.OutboxSearch(l.Unchecked, l.folderBytes())
	if l.Converted {
		after = api.UnmarkedSearch(l.Unchecked)
	} else if l.Unused { // it may lie beneath the mount point of the real one
		after = api.OutboxSearch(l.Unchecked, [3]byte{})
	}
	for search.end == 0 || search.from < search.end {
		record, err := s.gateway.FindLater(ctx, after, search.from)
		switch {
		case client.HasReason(err, api.NotFound):
			search.heldOnly = search.heldOnly || skippedTrimmed(err)
			return nil, nil
		case err != nil:
			return nil, err
		case record.Trimmed, l.Converted, api.AnswersLater(after, record.ID):
			return &record, nil
		}
		// A validator of release 0.3.0 names every later ID of the gateway.
		if search.from, search.heldOnly = record.Position+1, true; search.end == 0 {
			if search.end, err = s.findEnd(ctx, after, search.from); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

// findEnd returns a position from which on the log holds no later ID. Without
// one, a search might never catch up with another writer of the gateway.
func (s *sender) findEnd(ctx context.Context, after api.ID, from uint64) (uint64, error) {
	for step := uint64(1); ; step = min(2*step, math.MaxUint32) {
		record, err := s.gateway.FindLater(ctx, after, from)
		if client.HasReason(err, api.NotFound) {
			return from, nil
		} else if err != nil {
			return 0, err
		}
		from = record.Position + step
	}
}

// checkBeforeRenewing is for a snapshot's original that has renewed what is in doubt here, and
// for a transport that has repeated a request and does not tell of proxies as HTTP does.
func (s *sender) checkBeforeRenewing(ctx context.Context) error {
	if err := s.findRenewalsInDoubt(ctx); err != nil {
		return err
	}
	var known uint64
	if err := s.store.do(func(t *tx) { known = t.newestCommit().Position }); err != nil {
		return err
	}
	_, err := s.checkUnsent(ctx, s.store.summary().LastID, known+1)
	return err
}

func seemsUnsent(r record) bool {
	return (r.state() == Waiting || r.state() == Lost) && r.exposure().uncommitted()
}

// checkUnsent doubts the transfers through an ID if the log has taken one above another that seems unsent here, as from
// a snapshot's original. It returns another writer's trimmed ID if such a transfer may lie hidden under that.
func (s *sender) checkUnsent(ctx context.Context, through api.ID, from uint64) (hiding *api.Record, err error) {
	for above := (api.ID{}); ; {
		var first []row
		err := s.store.do(func(t *tx) { first = t.unsentRows(above, through, 1) })
		if err != nil || len(first) == 0 {
			return nil, err
		}
		found, err := s.searchAbove(ctx, first[0].ID, through, from)
		switch {
		case err != nil:
			return nil, err
		case found.covered: // the transfers above that ID need the same positions searched
			continue
		case found.passed.ID == api.ID{}:
			return found.hiding, nil
		}
		// A search would stop at each of the records that have passed those transfers, which may be thousands.
		err = s.revise(ctx, func(t *tx, after api.ID) []row { return t.unsentRows(laterOf(above, after), found.passed.ID, stepRows) },
			func(ctx context.Context, rows []row) ([]row, error) {
				return rows, s.doubtIfLogged(ctx, rows, through, found.passed.Position)
			})
		if err != nil {
			return nil, err
		}
		above, from = found.passed.ID, found.next
	}
}

// overtaking is what has ended a search above an unsent transfer.
type overtaking struct {
	// covered means that the transfers through a trimmed ID of this folder are now doubted.
	covered bool
	// passed is a later transfer that is known to have left, and next is the position after it.
	passed api.Record
	next   uint64
	// hiding is another writer's trimmed ID.
	hiding *api.Record
}

// searchAbove searches from a position for an unsent transfer's ID or a later one, and doubts what that calls for.
func (s *sender) searchAbove(ctx context.Context, unsent, through api.ID, from uint64) (found overtaking, err error) {
	search := api.UnmarkedSearch(below(unsent))
	if l := &s.store.summary().Lineage; l.gave(unsent) {
		search = api.OutboxSearch(search, l.folderBytes())
	} else if fromAnOutbox(unsent) { // the folder has had more than one tag since
		search = api.OutboxSearch(search, [3]byte{})
	}
	for goOn := true; goOn && err == nil; {
		record, failure := s.gateway.FindLater(ctx, search, from)
		if client.HasReason(failure, api.NotFound) {
			break
		} else if failure != nil {
			return found, failure
		}
		err = s.store.do(func(t *tx) {
			renewed := record.ID != rowID(record.ID)
			_, r := t.locate(rowID(record.ID))
			pruned := r == nil && t.Lineage.gave(record.ID) && !later(record.ID, through)
			switch goOn, from = false, max(from, record.Position)+1; {
			case r != nil && seemsUnsent(r):
				t.doubtThrough(through)
				t.Lineage.LacksRenewals = t.Lineage.LacksRenewals || renewed
			case r != nil && !record.Trimmed:
				found.passed, found.next = api.Record{ID: r.id(), Position: record.Position}, from
			case renewed: // it hides no other
				goOn = true
			case t.unsure() != nil && (pruned || r != nil && record.Trimmed):
				// A trim leaves only the highest ID, so the original may have sent any below it.
				t.doubtThrough(record.ID)
				found.covered = true
			case r != nil:
				goOn = true
			case record.Trimmed && !t.Lineage.gave(record.ID):
				found.hiding = &record
			}
		})
	}
	return found, err
}

func (t *tx) unsentRows(above, through api.ID, limit int) []row {
	return t.search(above, limit, func(b *book) bool { return b.Waiting+b.Lost > 0 && !later(b.First, through) },
		func(r record) bool { return seemsUnsent(r) && !later(r.id(), through) && t.decode(r).exposure != sent })
}

// doubtIfLogged doubts the transfers through an ID if the log holds one of these rows, under either of its IDs.
// A search has shown that none is at or before the position searched. It fails if the log has since forgotten IDs beyond that.
func (s *sender) doubtIfLogged(ctx context.Context, rows []row, through api.ID, searched uint64) error {
	var ids []api.ID
	for _, r := range rows {
		ids = append(ids, r.ID, client.RenewedID(r.ID))
	}
	return askEach(ctx, len(ids), func(ctx context.Context, i int) error {
		_, err := s.gateway.Lookup(ctx, ids[i])
		if horizon, forgotten := horizonIn(err); forgotten && horizon <= searched || client.HasReason(err, api.NotFound) {
			return nil
		} else if err != nil {
			return err
		}
		return s.store.do(func(t *tx) {
			t.doubtThrough(through)
			t.Lineage.LacksRenewals = t.Lineage.LacksRenewals || ids[i] != rowID(ids[i])
		})
	})
}
