package outbox

import "github.com/weirlog/weir/api"

// Only the log can confirm some cancellations, since a snapshot's original may have sent a transfer.
// Until the log has answered, such a transfer is withdrawn. It still waits, but is not sent.

// withdrawals is a stretch of IDs that takes in every withdrawn row. It is zero if there is none.
type withdrawals struct {
	First api.ID `json:"first"`
	Last  api.ID `json:"last"`
}

// unvouch comes before the notice that it is for. Repeats from before one that already stands are still repeats.
func (t *tx) unvouch(through api.ID) {
	l := &t.Lineage
	if l.Unvouched = through; !t.store.notices.holdsSending() {
		l.UnvouchedOwn = l.Unchecked
	}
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
func (s *sender) settleWithdrawals() error {
	if s.store.summary().Withdrawn.Last == (api.ID{}) {
		return nil
	}
	return s.store.repeat(func(t *tx) (more bool) {
		rows := t.nextWithdrawn()
		for _, r := range rows {
			t.settleWithdrawal(r)
		}
		return len(rows) > 0
	})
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

func (t *tx) settleWithdrawal(r row) {
	if t.mayHaveLeft(&r) == unsent {
		t.cancel(r)
		return
	}
	next := r
	if next.withdrawn = false; t.unvouched(&r) {
		if next.exposure = sent; r.State == Waiting && later(r.ID, t.Lineage.UnvouchedOwn) {
			next.State = TooOld // which is never sent, and yet does not say that it has not committed
		}
	}
	t.replace(r, next)
}
