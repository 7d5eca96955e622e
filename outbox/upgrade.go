package outbox

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Before release 0.5.0 an outbox gave each transfer an ID of its own, so the log cannot recognize
// the repeat of one. Each folder therefore settles once how recent such a transfer can be.

const (
	// clocksDiffer is how far a caller's clock may have been ahead of an earlier outbox's.
	clocksDiffer = time.Minute
	// A search looks between the last searchedSpans runs of the folder's own records, in its last searchedChunks.
	searchedSpans, searchedChunks = 256, 64
)

// upgrade is what the store knows of the transfers that earlier releases have paid.
type upgrade struct {
	// Since is when this release first ran on the folder. The gateway's earlier outboxes had stopped by then.
	Since time.Time `json:"since,omitzero"`
	// A name that was created at or before Barred, and has no row, may be one of theirs.
	Barred time.Time `json:"barred,omitzero"`
	// Checked means that Barred allows for what the log holds. Until then nothing is sent.
	Checked bool `json:"checked,omitempty"`
}

func (u *upgrade) bars(name Name) bool { return !name.Created.After(u.Barred) }

func (u *upgrade) barThrough(moment time.Time) {
	if moment.After(u.Since) {
		moment = u.Since
	}
	if moment.After(u.Barred) {
		u.Barred = moment.UTC()
	}
}

// forget is for a row that the store gives up.
func (u *upgrade) forget(key rowKey) {
	if key.inherited() {
		u.barThrough(key.issued().Add(clocksDiffer))
	}
}

// issued is when an inherited row was accepted.
func (k rowKey) issued() time.Time {
	moment, _ := api.IDTime(api.ID(k))
	return moment
}

// checkUpgrade settles Barred, and holds back the transfers that were accepted before that was known.
func (s *sender) checkUpgrade(ctx context.Context) error {
	held := s.store.summary()
	if held.Upgrade.Checked {
		return nil
	}
	info, err := s.client.Info(ctx)
	barred, repeatsAfter := held.Upgrade.Since, held.LastKey
	switch {
	case err != nil:
	case info.Level >= voidLevel:
		barred = info.UpgradedAt.Time
	case info.Level == 0:
		barred, repeatsAfter, err = s.searchOldLog(ctx, held)
	}
	if err != nil {
		return err
	}
	if err := s.store.do(func(t *tx) { t.Upgrade.barThrough(barred) }); err != nil {
		return err
	}
	if barred = s.store.summary().Upgrade.Barred; held.Outdated || held.Lineage.LacksRenewals {
		if err := s.revise(ctx, unsettled(func(r record) bool { return r.key().inherited() && !r.has(renewedBit) }), s.chooseID); err != nil {
			return err
		}
	}
	mayBeRepeat := func(r record) bool {
		if r.key().inherited() {
			return held.Outdated && r.state() == TooOld || later(r.key(), repeatsAfter) && !r.has(promisedBit)
		}
		return !r.key().created().After(barred)
	}
	err = s.revise(ctx, unsettled(mayBeRepeat), func(ctx context.Context, r row) (row, error) {
		v, err := s.lookUp(ctx, &r)
		v.state = cmp.Or(v.state, TooOld)
		return r.with(v, s.store.now()), err
	})
	if err != nil {
		return err
	}
	return s.store.do(func(t *tx) { t.Upgrade.Checked, t.oldFacts = true, oldFacts{} })
}

// unsettled is a source for revise, of some of the rows that the log is not known to hold.
func unsettled(pick func(record) bool) func(*tx, rowKey) []row {
	return func(t *tx, after rowKey) []row {
		return t.search(after, stepRows, func(c *chunk) bool { return c.Waiting+c.Cancelling+c.Lost+c.TooOld > 0 },
			func(r record) bool { return r.position() == 0 && r.state() != Cancelled && pick(r) })
	}
}

// chooseID gives an inherited row the other of its first and its renewed ID, if the log may hold that one instead.
func (s *sender) chooseID(ctx context.Context, r row) (row, error) {
	if v, err := s.lookUp(ctx, &r); err != nil || v.position != 0 {
		return r, err
	}
	other := r
	other.renewed = !r.renewed
	if v, err := s.lookUp(ctx, &other); err != nil || v.state == "" {
		return r, err
	}
	return other, nil
}

// span is a run of positions that all hold this folder's transfers.
type span struct{ first, last uint64 }

// searchOldLog asks a validator of release 0.4.0, which can search for an earlier outbox's IDs. It returns the time after
// which all of those have rows here, and the key after which inherited rows may be repeats, as in an old copy.
func (s *sender) searchOldLog(ctx context.Context, held *summary) (known time.Time, repeatsAfter rowKey, err error) {
	var own []span
	u := held.Upgrade
	u.barThrough(u.Since.Add(-s.cfg.MaxAge))
	if err := s.store.do(func(t *tx) { own = t.latestSpans(&u) }); err != nil {
		return known, repeatsAfter, err
	}
	known, stranger, err := s.findStranger(ctx, u.Barred, 0, own)
	if err != nil || !stranger {
		return known, held.LastKey, err
	}
	if l := held.Lineage; l.Unchecked != (rowKey{}) {
		if l.Unused {
			l.Tag = 0
		}
		if _, stranger, err = s.findStranger(ctx, l.Unchecked.issued(), l.Tag, own); stranger {
			return u.Since, l.Unchecked, nil
		}
	}
	return u.Since, held.LastKey, err
}

// latestSpans returns those of the newest commits, and bars the time that they do not cover.
func (t *tx) latestSpans(u *upgrade) (own []span) {
	chunks := 0
	for _, c := range slices.Backward(t.chunks.list) {
		if c.Committed == 0 {
			continue
		}
		chunks++
		for _, r := range slices.Backward(slices.Collect(t.open(c).all())) {
			switch last := len(own) - 1; {
			case r.position() == 0 || !r.key().inherited():
			case len(own) > searchedSpans || chunks > searchedChunks:
				u.barThrough(r.key().issued())
				return own
			case last >= 0 && own[last].first == r.position()+1:
				own[last].first--
			default:
				own = append(own, span{r.position(), r.position()})
			}
		}
	}
	return own
}

// findStranger looks for an earlier outbox's ID that is later than a time, and has no row here. Unless
// tag is zero, only that folder's IDs count. If there is none, it returns the time after which that is sure.
func (s *sender) findStranger(ctx context.Context, after time.Time, tag uint32, own []span) (known time.Time, found bool, err error) {
	const mark = "\x0b\x0c" // which stood before the last three bytes of such an ID
	for from := uint64(1); ; {
		var question api.ID
		binary.BigEndian.PutUint64(question[:], uint64(max(after.UnixMilli(), 0))<<16|0x7fff)
		binary.BigEndian.PutUint32(question[12:], tag)
		copy(question[8:], "\xff\xff\xff"+mark)
		answer, err := s.gateway.FindLater(ctx, question, from)
		if client.HasReason(err, api.NotFound) {
			return after, false, nil
		} else if err != nil {
			return after, false, err
		}
		var stored record
		key := rowKey(withVersion(answer.ID, 7))
		if err := s.store.do(func(t *tx) { _, stored = t.locate(key) }); err != nil {
			return after, false, err
		}
		if stored == nil && string(key[11:13]) == mark {
			return after, true, nil
		}
		if answer.Trimmed && key.issued().After(after) { // it may stand for any that were earlier, and hide later ones
			after = key.issued()
			continue
		}
		from = max(from, answer.Position) + 1
		if i := slices.IndexFunc(own, func(s span) bool { return s.first <= from && from <= s.last }); i >= 0 {
			from = own[i].last + 1
		}
	}
}
