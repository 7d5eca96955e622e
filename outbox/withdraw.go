package outbox

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Only the log can confirm some cancellations: a snapshot's original may have sent a transfer since,
// and a proxy may have repeated a request and passed on the refusal of the repeat. Until the log has
// answered, such a transfer is withdrawn. It still waits, but is not sent.

// withdrawals is a stretch of IDs that takes in every withdrawn row. It is zero if there is none.
type withdrawals struct {
	First api.ID `json:"first"`
	Last  api.ID `json:"last"`
}

// unvouched reports that a standing notice says that the original of this folder may have sent a row.
func (t *tx) unvouched(r *row) bool {
	return t.store.notices.holdsSending() && !later(r.ID, t.Lineage.Unvouched)
}

// mayHaveLeft is a row's exposure, as far as cancelling goes.
func (t *tx) mayHaveLeft(r *row) exposure {
	if t.unvouched(r) {
		return sent
	}
	return r.exposure
}

// withdraw is for a moment when no pass is under way, or none can begin before the log has answered.
func (t *tx) withdraw(r row) {
	next := r
	next.withdrawn = true
	t.replace(r, next)
	if w := &t.Withdrawn; w.Last == (api.ID{}) || later(w.First, r.ID) {
		w.First = r.ID
	}
	t.Withdrawn.Last = laterOf(t.Withdrawn.Last, r.ID)
}

// settleWithdrawals is for a folder that the log has checked. It runs between passes.
func (s *sender) settleWithdrawals(ctx context.Context) error {
	for s.store.summary().Withdrawn.Last != (api.ID{}) {
		var rows []row
		if err := s.store.do(func(t *tx) { rows = t.nextWithdrawn() }); err != nil {
			return err
		}
		logged, err := s.mayBeLogged(ctx, rows)
		if err != nil {
			return err
		}
		err = s.store.do(func(t *tx) {
			for i := range rows {
				// A caller may have put it again, or pruned it, meanwhile.
				if now, _ := t.find(rows[i].Reference); now.ID == rows[i].ID && now.withdrawn {
					t.settleWithdrawal(now, logged[i])
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *tx) nextWithdrawn() []row {
	w := t.Withdrawn
	rows := t.search(below(w.First), stepRows, func(b *book) bool { return !later(b.First, w.Last) }, record.withdrawn)
	if len(rows) == 0 {
		t.Withdrawn = withdrawals{}
	} else {
		t.Withdrawn.First = rows[0].ID
	}
	return rows
}

func (s *sender) mayBeLogged(ctx context.Context, rows []row) ([]bool, error) {
	logged := make([]bool, len(rows))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupsAtOnce)
	for i := range rows {
		if rows[i].exposure != relayed {
			continue
		}
		lookups.Go(func() error {
			_, err := s.gateway.Lookup(ctx, rows[i].logID())
			if logged[i] = !client.HasReason(err, api.NotFound); !logged[i] || client.HasReason(err, api.TooOld) {
				return nil
			}
			return err
		})
	}
	return logged, lookups.Wait()
}

func (t *tx) settleWithdrawal(r row, logged bool) {
	if !logged && t.mayHaveLeft(&r).refused() {
		t.cancel(r)
		return
	}
	next := r
	if next.withdrawn = false; logged || t.unvouched(&r) {
		next.exposure = sent
	}
	t.replace(r, next)
}
