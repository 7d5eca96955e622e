package outbox

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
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
		v.state = Committed
	case c.Result.Reason == api.Conflict:
		v.state = Conflict
	case c.Result.Reason == api.TooOld:
		v = verdict{key: c.row.key, state: TooOld, final: true}
	}
	return v
}

// lookUp asks the log about a stored row's ID.
func (s *sender) lookUp(ctx context.Context, r *row) (verdict, error) {
	return s.lookUpWith(ctx, r, func() ([]byte, error) {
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

// lookUpWith calls for the row's payload only if the log has trimmed its own.
func (s *sender) lookUpWith(ctx context.Context, r *row, payload func() ([]byte, error)) (verdict, error) {
	record, err := s.gateway.Lookup(ctx, r.logID())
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
	case digestOf(record.Payload) != r.digest:
		v.state = Conflict
	}
	return v, nil
}

// compare repeats a write whose ID the log holds, since only that tells whether a trimmed record had the same payload.
func (s *sender) compare(ctx context.Context, r *row, found verdict, payload func() ([]byte, error)) (_ verdict, err error) {
	c := takenRow{row: *r, Entry: client.Entry{ID: r.logID(), SkipIfTooLarge: true}}
	if c.Payload, err = payload(); c.Payload == nil {
		found.uncompared = true
		return found, err
	}
	if err = s.gateway.Write(ctx, &c.Entry); c.verdict().state != "" {
		return c.verdict(), nil
	}
	return verdict{}, err
}

// settle stores verdicts. It leaves out those of another epoch, because positions of two epochs cannot be compared.
func (s *sender) settle(verdicts []verdict) error {
	var mismatch error
	err := s.store.do(func(t *tx) {
		for _, v := range verdicts {
			switch _, stored := t.locate(v.key); {
			case v.position != 0 && v.epoch != t.Epoch:
				mismatch = errNewEpoch
			case stored != nil && stored.state().Pending():
				t.settle(stored.row(), v)
			}
		}
		t.postDrafts()
	})
	if err != nil {
		return err
	}
	s.health.noteCommit()
	return mismatch
}

func (t *tx) settle(r row, v verdict) {
	switch paid := v.state == Committed || v.state == Conflict; {
	case paid && r.wasCancelled:
		t.draft(t.store.overtaken, "Reference %q is paid at position %d in epoch %d.", r.Reference, v.position, v.epoch)
	case paid && r.turnedDown:
		t.draft(t.store.reversed, "Reference %q was too old, and is paid at position %d in epoch %d.", r.Reference, v.position, v.epoch)
	case v.state == Committed && r.wasPaid:
		t.noteResent(r, v.position)
	case v.state == Cancelled && r.wasPaid && r.State == Waiting:
		t.draft(t.store.reversed, "Reference %q was paid, and is cancelled at position %d in epoch %d.", r.Reference, v.position, v.epoch)
	}
	t.replace(r, r.judged(v, t.now))
	t.Binding.Fixed = true
}

// judged returns what any verdict of the log makes of a row, which may be no row.
func (r row) judged(v verdict, now time.Time) row {
	if v.position != 0 {
		r.turnedDown, r.wasPaid = false, false
	}
	r.unaccepted = r.unaccepted && v.state != Committed && v.state != Conflict
	switch {
	case r.unaccepted: // callers see it as TooOld, but it is no problem of this outbox's
		r.turnedDown, v.state = v.position == 0, Cancelled
	case v.state == Committed && r.digest == digest{}: // another outbox has paid it, and answers for it after a restore
		return row{}
	case v.state == TooOld && r.State == Cancelling && r.promised: // it had never left, and now it cannot commit
		return r.in(Cancelled)
	case v.state == Cancelled && (r.wasTooOld || r.State == TooOld) && !r.key.inherited(): // it may have been paid before its void
		r.wasCancelled = true
		return r.in(TooOld)
	}
	return r.with(v, now)
}

// revise replaces rows with what judge makes of each, which may ask the log. Nothing is being sent meanwhile.
func (s *sender) revise(ctx context.Context, source func(t *tx, after rowKey) []row, judge func(context.Context, row) (row, error)) error {
	for after := (rowKey{}); ; {
		var old []row
		if err := s.store.do(func(t *tx) { old = source(t, after) }); err != nil || len(old) == 0 {
			return err
		}
		next := slices.Clone(old)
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
				if _, stored := t.locate(old[i].key); stored != nil && next[i] != old[i] {
					if stored.row() != old[i] { // a caller has changed it meanwhile, so it is judged again
						return
					}
					t.replace(old[i], next[i])
				}
				after = old[i].key
			}
		})
		if err != nil {
			return err
		}
	}
}
