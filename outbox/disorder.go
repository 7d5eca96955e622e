package outbox

import (
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
)

// Disorder is a stretch of an ordered outbox's transfers that the log holds in another order.
// A salvage causes one: it keeps the records after a damaged part of a backup, so those
// that were in that part can only be sent again behind them.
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
	for _, overtaken := range t.committedPast(found.Position, api.ID{}, 1) {
		if later(found.ID, overtaken.ID) {
			if t.Disorder.Epoch != t.Epoch {
				t.Disorder = Disorder{From: overtaken.Reference, Epoch: t.Epoch, NoticedAt: t.now}
			}
			t.Disorder.Through = found.Reference
		}
	}
}

// problem lasts long enough for a person to hear of it.
func (d *Disorder) problem(lasts time.Duration) error {
	if d.Epoch == 0 || time.Since(d.NoticedAt) > lasts {
		return nil
	}
	return fmt.Errorf("the transfers from %q through %q are not in the log in the order of their acceptance, "+
		"because a restore kept later ones and lost earlier ones; tell the log's readers", d.From, d.Through)
}
