package outbox

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// copySearch is how far the search for a later ID has got in one epoch. It outlasts a pass.
type copySearch struct {
	epoch, from uint64
	// end, unless it is zero, is past every later ID that the log held at some moment after the start.
	end uint64
}

// checkLineage returns nil only once a validator has shown that the folder is no old copy, or a notice holds it.
func (s *sender) checkLineage(ctx context.Context) error {
	held := s.store.summary()
	if held.unsure() == nil {
		return nil
	}
	l := &held.Lineage
	var known uint64
	if err := s.store.do(func(t *tx) { known = t.newestCommit().Position }); err != nil {
		return err
	}
	if s.search.epoch != held.Epoch {
		s.search = copySearch{epoch: held.Epoch, from: known + 1}
	}
	if err := s.checkUnsent(ctx, l.Unchecked); err != nil {
		return err
	}
	sign, err := s.findLater(ctx, l)
	if err != nil {
		return err
	}
	return s.store.do(func(t *tx) {
		switch {
		case sign == nil:
		case l.Converted || l.gave(sign.ID):
			verdict := "This folder is an old copy"
			if l.Converted {
				verdict += ", unless others write as its gateway"
			}
			t.post(outdated, "%s: by position %d the log took the later transfer %s. The folder may lack any that was accepted after %s.",
				verdict, sign.Position, sign.ID, l.Unchecked)
			t.doubtThrough(l.Unchecked)
			// Those taken since then have not left, unless the copy was made before the original had asked.
			if _, r := t.locate(sign.ID); r != nil || sign.Trimmed {
				t.doubtThrough(s.lastAtStart)
			}
			t.Lineage.LacksRenewals = true
			t.newTag()
		default:
			t.post(outdated, "The log cannot tell whether this folder is an old copy. It has trimmed another writer's later ID %s, by position %d, and "+
				"perhaps some of this folder's with it. If you know that this is the newest folder, only delete this notice.", sign.ID, sign.Position)
		}
		t.Lineage.Unchecked, t.Lineage.Converted = api.ID{}, false
		t.raiseFloor()
	})
}

// lastBeside returns the highest UUIDv7 with the same first half. No ID of a folder lies between
// the two, and the ID index can rule out anything above this one without a search.
func lastBeside(id api.ID) api.ID {
	binary.BigEndian.PutUint64(id[8:], 0xbfff_ffff_ffff_ffff)
	return id
}

// findLater returns the record of a later ID that is the folder's or may hide one, or nil if there is none.
func (s *sender) findLater(ctx context.Context, l *lineage) (*api.Record, error) {
	search, after := &s.search, lastBeside(l.Unchecked)
	if l.Converted {
		after = l.Unchecked
	}
	for search.end == 0 || search.from < search.end {
		record, err := s.gateway.FindLater(ctx, after, search.from)
		switch {
		case client.HasReason(err, api.NotFound):
			return nil, nil
		case err != nil:
			return nil, err
		case record.Trimmed, l.Converted, l.gave(record.ID):
			return &record, nil
		}
		if search.from = record.Position + 1; search.end == 0 {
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

// checkUnsent doubts the transfers through an ID if the log has taken one that seems unsent here.
// A snapshot's original may have sent it, or a proxy may have repeated it and passed on a refusal.
func (s *sender) checkUnsent(ctx context.Context, through api.ID) error {
	var (
		first []row
		from  uint64
	)
	err := s.store.do(func(t *tx) {
		from = t.newestCommit().Position + 1
		first = t.search(t.Lineage.DoubtThrough, 1, func(b *book) bool { return b.Waiting > 0 },
			func(r record) bool { return r.state() == Waiting && r.exposure() == unsent })
	})
	if err != nil || len(first) == 0 || later(first[0].ID, through) {
		return err
	}
	below := first[0].ID
	binary.BigEndian.PutUint64(below[:], binary.BigEndian.Uint64(below[:])-1)
	record, err := s.gateway.FindLater(ctx, lastBeside(below), from)
	if client.HasReason(err, api.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return s.store.do(func(t *tx) {
		if _, r := t.locate(record.ID); r != nil && r.exposure() == unsent {
			t.doubtThrough(through)
		}
	})
}
