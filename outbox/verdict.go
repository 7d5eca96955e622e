package outbox

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// lookupsAtOnce bounds the questions that one job has open with the log.
const lookupsAtOnce = 16

// errNewEpoch means that an answer came from another epoch than the store's.
var errNewEpoch = errors.New("the log is in another epoch")

func endsEpoch(err error) bool {
	return errors.Is(err, errNewEpoch) || errors.As(err, new(*client.EpochError))
}

// verdict is what the log has said of a row's ID. It has no state if that settles nothing.
type verdict struct {
	key             rowKey
	state           State
	position, epoch uint64
	// uncompared means that the record is trimmed, and the row had no payload to compare it with.
	uncompared bool
	// final means that TooOld needs no void in this epoch.
	final bool
	// first means that this outbox's own write is what has committed.
	first bool
}

// takenRow is a row that the sender has taken, to send its transfer or its void.
type takenRow struct {
	client.Entry
	row row
	// dropped means that it needs no further attempt.
	dropped bool
	// noted means that its verdict is on the way to the store.
	noted atomic.Bool
}

func entriesOf(takenRows []*takenRow) []*client.Entry {
	entries := make([]*client.Entry, len(takenRows))
	for i, c := range takenRows {
		entries[i] = &c.Entry
	}
	return entries
}

func (c *takenRow) verdict() verdict {
	v := verdict{key: c.row.key, position: c.Result.Position, epoch: c.Epoch}
	switch {
	case c.Voided():
		v.state = Cancelled
	case c.Committed():
		v.state, v.first = Committed, !c.Result.Duplicate
	case c.Result.Reason == api.Conflict:
		v.state = Conflict
	case c.Result.Reason == api.TooOld:
		v = verdict{key: c.row.key, state: TooOld, final: len(c.Legs) == 0} // or else another leg's ID may be the one
	case c.Result.Reason == api.Expired:
		v.state = Expired
	case c.Result.Reason == api.Late && c.Result.Outcome == api.Invalid:
		v.state = Cancelling
	}
	return v
}

// lookUp asks the log about a stored row's ID.
func (s *sender) lookUp(ctx context.Context, r *row) (verdict, error) {
	record, err := s.fetch(ctx, r.logID())
	return s.verdictOf(ctx, r, &record, err, func() ([]byte, error) {
		var payload []byte
		err := s.store.do(func(t *tx) {
			if _, stored := t.locate(r.key); stored != nil && stored.payloadBytes() > 0 {
				payload, _ = t.read(stored.row())
			}
		})
		if err != nil {
			return nil, err
		}
		return payload, nil
	})
}

// verdictOf takes the end of a lookup. It calls for the row's payload only if the log has trimmed its own.
func (s *sender) verdictOf(ctx context.Context, r *row, record *logged, err error, payload func() ([]byte, error)) (verdict, error) {
	v := verdict{key: r.key, state: Committed, position: record.Position, epoch: record.Epoch}
	switch {
	case endsEpoch(err):
		return verdict{}, err
	case client.HasReason(err, api.NotFound):
		return verdict{}, nil
	case client.HasReason(err, api.TooOld):
		v = verdict{key: r.key, state: TooOld, final: true}
	case err != nil:
		return verdict{}, err
	case record.Void:
		v.state = Cancelled
	case r.digest == digest{}, record.Trimmed && r.key.inherited(): // no other folder gave a payload that ID
	case record.Trimmed:
		return s.compare(ctx, r, v, payload)
	case record.digest != r.digest:
		v.state = Conflict
	}
	return v, nil
}

// compare repeats a write whose ID the log holds, since only that tells whether a trimmed record had the same payload.
func (s *sender) compare(ctx context.Context, r *row, found verdict, payload func() ([]byte, error)) (verdict, error) {
	c := takenRow{row: *r, Entry: client.Entry{ID: r.logID(), SkipIfTooLarge: true}}
	bytes, err := payload()
	if bytes == nil {
		found.uncompared = true
		return found, err
	}
	c.Payload, c.Legs = content{bytes, r.digest}.unpack()
	if err = s.gateway.Write(ctx, &c.Entry); c.verdict().state != "" {
		return c.verdict(), nil
	}
	return verdict{}, err
}

// settle stores verdicts. It leaves out those of another epoch, because positions of two epochs cannot be compared.
func (s *sender) settle(ctx context.Context, verdicts []verdict) error {
	defer pause.Wake(s.voidsChanged)
	if slices.ContainsFunc(verdicts, func(v verdict) bool { return v.state == Cancelling }) {
		defer pause.Wake(s.newVoid)
	}
	var absent rowKey
	for len(verdicts) > 0 {
		var (
			mismatch error
			earlier  row
		)
		rest := verdicts
		err := s.store.do(func(t *tx) {
			for inTurn := (rowKey{}); len(rest) > 0; rest = rest[1:] {
				v := rest[0]
				switch _, stored := t.locate(v.key); {
				case (v.position != 0 || v.state == Expired) && v.epoch != t.Epoch:
					mismatch = errNewEpoch
				case stored != nil && stored.state().Pending():
					if v.state == Committed && s.ordered() && !stored.repays() {
						if earlier = t.waitingBefore(v.key, inTurn); earlier.State == none {
							inTurn = v.key
						} else if earlier.key != absent {
							t.postDrafts()
							return
						}
					}
					t.settle(stored.row(), v)
				}
			}
			t.postDrafts()
		})
		if err != nil {
			return err
		}
		if s.health.noteCommit(); mismatch != nil {
			return mismatch
		}
		if verdicts = rest; len(verdicts) > 0 {
			if absent, err = s.settleEarlier(ctx, earlier); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitingBefore returns the first of this outbox's own rows that waits below a key, if any. None waits through clear.
func (t *tx) waitingBefore(key, clear rowKey) row {
	if key.number() == clear.number()+1 {
		return row{}
	}
	for _, r := range t.search(clear, 1, func(c *chunk) bool { return c.Waiting > 0 && !later(c.First, key) },
		func(r record) bool { return r.state() == Waiting && !r.adopted() }) {
		if later(key, r.key) {
			return r
		}
	}
	return row{}
}

// settleEarlier looks up a waiting row, since a later one is known to be paid and its own answer may have been lost.
// So after a restore, a payment that follows an unpaid transfer is one that had passed it already. It returns the
// row's key if the log lacks it. What this outbox has sent commits as a prefix, so the log then lacks the rest too.
func (s *sender) settleEarlier(ctx context.Context, r row) (absent rowKey, err error) {
	v, err := s.lookUp(ctx, &r)
	if v.position == 0 {
		return r.key, err
	}
	return rowKey{}, s.settle(ctx, []verdict{v})
}

func (t *tx) settle(r row, v verdict) {
	switch paid := v.state == Committed || v.state == Conflict; {
	case paid && r.wasCancelled:
		t.draft(t.store.overtaken, "Reference %q is paid at position %d in epoch %d.", r.Reference, v.position, v.epoch)
	case paid && r.turnedDown && r.overdue:
		t.draft(t.store.reversed, "Reference %q had expired, and is paid at position %d in epoch %d.", r.Reference, v.position, v.epoch)
	case paid && r.turnedDown:
		t.draft(t.store.reversed, "Reference %q was too old, and is paid at position %d in epoch %d.", r.Reference, v.position, v.epoch)
	case v.state == Committed && r.wasPaid && !r.adopted:
		t.noteResent(r, v.position)
	case v.state == Cancelled && r.owed():
		t.draft(t.store.reversed, "Reference %q was paid, and is cancelled at position %d in epoch %d.", r.Reference, v.position, v.epoch)
	}
	t.step(r, v.event())
	t.Binding.Fixed = true
}

// revise gives rows the event that judge finds for each, which may ask the log.
func (s *sender) revise(ctx context.Context, source func(t *tx, after rowKey) []row, judge func(context.Context, row) (event, error)) error {
	for after := (rowKey{}); ; {
		var old []row
		if err := s.store.do(func(t *tx) { old = source(t, after) }); err != nil || len(old) == 0 {
			return err
		}
		next := make([]event, len(old))
		lookups, ctx := errgroup.WithContext(ctx)
		lookups.SetLimit(lookupsAtOnce)
		for i := range next {
			lookups.Go(func() (err error) {
				if err = ctx.Err(); err == nil {
					next[i], err = judge(ctx, old[i])
				}
				return err
			})
		}
		if err := lookups.Wait(); err != nil {
			return err
		}
		err := s.store.do(func(t *tx) {
			for i := range old {
				if _, stored := t.locate(old[i].key); stored != nil && next[i].kind != onNothing {
					if stored.row() != old[i] { // a caller has changed it meanwhile, so it is judged again
						return
					}
					t.step(old[i], next[i])
				}
				after = old[i].key
			}
		})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(next, func(e event) bool { return e.kind == onUndone }) {
			s.revive()
			pause.Wake(s.newVoid)
		}
	}
}
