package outbox

import (
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
)

// Disorder is a stretch of an ordered outbox's transfers that the log holds in another order.
// A salvage causes one: it keeps the records after a damaged part of a backup, so those
// that were in that part can only be sent again behind them. If the log has since forgotten
// their positions, it is the stretch in which that may have happened.
type Disorder struct {
	// From is the reference of the first transfer that has been overtaken, and Through
	// that of the last one that has overtaken any.
	From    string `json:"from"`
	Through string `json:"through"`
	// Epoch is the one in which it arose, and NoticedAt is when.
	Epoch     uint64    `json:"epoch"`
	NoticedAt time.Time `json:"noticed_at"`
}

// checkOrder is for a transfer that turns out to be in the log already.
func (t *tx) checkOrder(found *row) {
	if !t.Resent.follows(found.ID) { // release 0.3.0 may have sent it unordered
		return
	}
	for _, overtaken := range t.committedPast(found.Position, api.ID{}, 1) {
		if later(found.ID, overtaken.ID) {
			t.noteDisorder(overtaken.Reference, found.Reference)
		}
	}
}

func (t *tx) noteDisorder(from, through string) {
	if t.Disorder.Epoch != t.Epoch {
		t.Disorder = Disorder{From: from, Epoch: t.Epoch, NoticedAt: t.now}
	}
	t.Disorder.Through = through
}

// resent is the stretch of transfers that the latest restore may have undone.
type resent struct {
	// Reference is that of First.
	Reference string `json:"reference"`
	First     api.ID `json:"first"`
	Last      api.ID `json:"last"`
}

// follows reports whether a transfer is in the stretch, and not its first.
func (r *resent) follows(id api.ID) bool { return later(id, r.First) && !later(id, r.Last) }

// noteResent is for a restore that has kept the log through a position, before any row is revised.
func (t *tx) noteResent(kept uint64) {
	unfinished := t.Waiting > 0 && !later(t.Oldest, t.Resent.Last)
	// One whose answer never came may have committed too.
	unanswered := t.search(api.ID{}, 1, func(b *book) bool { return b.Waiting > 0 },
		func(r record) bool { return r.state() == Waiting && t.decode(r).exposure != unsent })
	for _, first := range append(t.committedPast(kept, api.ID{}, 1), unanswered...) {
		if !unfinished || later(t.Resent.First, first.ID) {
			t.Resent.Reference, t.Resent.First = first.Reference, first.ID
		}
		t.Resent.Last, unfinished = t.LastID, true
	}
}

// doubtOrder is for a transfer whose position the log has forgotten. A salvage may
// have kept it, and lost those before it, and nothing is left to show otherwise.
func (t *tx) doubtOrder(forgotten *row) {
	if t.Resent.follows(forgotten.ID) {
		t.noteDisorder(t.Resent.Reference, forgotten.Reference)
	}
}

// problem lasts long enough for a person to hear of it.
func (d *Disorder) problem(lasts time.Duration) error {
	if d.Epoch == 0 || time.Since(d.NoticedAt) > lasts {
		return nil
	}
	return fmt.Errorf("the transfers from %q through %q may not be in the log in the order of their acceptance, "+
		"because a restore may have kept later ones and lost earlier ones; tell the log's readers", d.From, d.Through)
}
